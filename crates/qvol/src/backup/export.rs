//! Writes a snapshot, or its changes since an earlier one, to a qcow2 file.

use std::{
    cmp::Reverse,
    fs::{self, File},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, ensure};
use qvol_admin::{ApiError, ChangedExtent, Client, Endpoint, SnapshotReport};
use serde_json::json;

use super::{
    image::{BASE_LABEL, INCOMPLETE_LABEL, Image, PARTIAL_SUFFIX, SNAPSHOT_LABEL},
    tools::Tools,
};
use crate::commands::admin::*;

/// The largest image whose tables, with clusters of 4 KiB, stay well within QEMU's limits.
const MAX_SMALL_CLUSTER_IMAGE_BYTES: u64 = 4 << 40;
const MAX_READ_BYTES: u64 = 1 << 20;
const MAX_ZERO_BYTES: u64 = 1 << 30;
const READ_QUEUE_DEPTH: usize = 32;
/// The requests of one `qemu-io` process, which must fit in its arguments.
const BATCH_REQUEST_COUNT: usize = 2048;

pub struct Export<'a> {
    pub client: &'a Client,
    pub endpoint: Endpoint,
    pub snapshot: &'a SnapshotReport,
    pub base: Option<&'a SnapshotReport>,
}

impl Export<'_> {
    /// `path` appears only once it is whole and durable. Succeeds if it is this export already.
    pub fn write_file(&self, path: &Path, output: Output) -> anyhow::Result<()> {
        let (tools, path) = (Tools::new()?, std::path::absolute(path)?);
        let directory = path.parent().context("the path has no directory")?;
        let label = if self.snapshot.is_incomplete { INCOMPLETE_LABEL } else { SNAPSHOT_LABEL };
        if path.symlink_metadata().is_ok() {
            let labels = Image::inspect_backup(&tools, &path)
                .map(|image| (image.find_label(label), image.find_label(BASE_LABEL)));
            if labels != Some((Some(self.snapshot.id), self.base.map(|base| base.id))) {
                return Err(ApiError::refused("the file exists, and is not this export").into());
            }
            return Ok(File::open(directory)?.sync_all()?);
        }
        let file = tempfile::Builder::new().suffix(PARTIAL_SUFFIX).tempfile_in(directory)?;
        let partial_path = file.path().to_str().context("the path is not UTF-8")?;
        // The file tracks changes and holes in units of 4 KiB, as the volume does.
        let size_bytes = self.snapshot.size_bytes;
        let options = match size_bytes <= MAX_SMALL_CLUSTER_IMAGE_BYTES {
            true => "-ocluster_size=4k",
            false => "-ocluster_size=128k,extended_l2=on",
        };
        tools.run_qemu_img(&[
            &"create",
            &"-fqcow2",
            &options,
            &partial_path,
            &size_bytes.to_string(),
        ])?;
        if let Some(base) = self.base {
            let backing_name = choose_backing_name(&tools, directory, &path, base, output)?;
            self.copy_changes(&tools, base, partial_path)?;
            // QEMU takes the text before a colon for a protocol, unless it has a slash.
            let has_colon = backing_name.as_os_str().as_encoded_bytes().contains(&b':');
            let backing_name = Path::new(if has_colon { "." } else { "" }).join(backing_name);
            tools.run_qemu_img(&[
                &"rebase",
                &"-u",
                &"-fqcow2",
                &"-Fqcow2",
                &"-b",
                &backing_name,
                &partial_path,
            ])?;
            add_label(&tools, partial_path, BASE_LABEL, base)?;
        } else {
            let (objects, source) = self.build_source_options();
            let source = format!("json:{}", json!({ "driver": "raw", "file": source }));
            let mut arguments: Vec<&dyn AsRef<_>> = vec![&"-Oqcow2", &source, &partial_path];
            arguments.splice(..0, objects.iter().map(|object| object as _));
            tools.convert_image(&arguments, size_bytes)?;
        }
        add_label(&tools, partial_path, label, self.snapshot)?;
        file.as_file().sync_all()?;
        tools.check_interruption()?;
        file.persist_noclobber(&path)?;
        Ok(File::open(directory)?.sync_all()?)
    }

    fn build_source_options(&self) -> (Vec<String>, serde_json::Value) {
        let (volume, snapshot) = (self.snapshot.to_volume_selector(), self.snapshot.to_selector());
        self.endpoint.build_qemu_tool_options(&format!("{volume}/{snapshot}"))
    }

    fn copy_changes(&self, tools: &Tools, base: &SnapshotReport, path: &str) -> anyhow::Result<()> {
        let bar = create_progress_bar(self.snapshot.size_bytes, "{percent}%")?;
        let mut next_offset = Some(0);
        while let Some(offset) = next_offset {
            tools.check_interruption()?;
            let page = self.client.list_changes(self.snapshot, base, offset)?;
            let requests = Vec::from_iter(page.extents.into_iter().flat_map(split_extent));
            for batch in requests.chunks(BATCH_REQUEST_COUNT) {
                bar.set_position(batch[0].offset);
                self.copy_extents(tools, batch, path)?;
            }
            next_offset = page.next_offset;
        }
        bar.finish_and_clear();
        Ok(())
    }

    /// With the snapshot as the backing file and copy-on-read, reading an extent copies it.
    fn copy_extents(
        &self,
        tools: &Tools,
        extents: &[ChangedExtent],
        path: &str,
    ) -> anyhow::Result<()> {
        let (objects, source) = self.build_source_options();
        let file = json!({ "driver": "file", "filename": path });
        let image = json!({ "driver": "qcow2", "file": file, "backing": source });
        let mut command = Command::new("qemu-io");
        // `write_file` syncs the file once.
        command.args(objects).args(["--copy-on-read", "--cache=unsafe"]);
        for group in extents.chunks(READ_QUEUE_DEPTH) {
            command.args(group.iter().map(|&ChangedExtent { offset, length, is_zero }| {
                let verb = if is_zero { "write -z" } else { "aio_read" };
                format!("-c{verb} -q {offset} {length}")
            }));
            command.arg("-caio_flush");
        }
        let output =
            tools.run_command(command.arg("-cflush").arg(format!("json:{image}")), |_| {})?;
        // A failed `aio_read` prints its error, but does not change the exit code.
        ensure!(output.is_empty(), "qemu-io: {}", output.lines().next().unwrap_or_default());
        Ok(())
    }
}

fn split_extent(extent: ChangedExtent) -> impl Iterator<Item = ChangedExtent> {
    let max_length = if extent.is_zero { MAX_ZERO_BYTES } else { MAX_READ_BYTES };
    let end = extent.offset + extent.length;
    (extent.offset..end).step_by(max_length as usize).map(move |offset| ChangedExtent {
        offset,
        length: max_length.min(end - offset),
        ..extent
    })
}

fn add_label(
    tools: &Tools,
    path: &str,
    prefix: &str,
    snapshot: &SnapshotReport,
) -> anyhow::Result<()> {
    let name = format!("{prefix}{}", snapshot.id);
    tools
        .run_qemu_img(&[&"bitmap", &"-fqcow2", &"--add", &"-g1G", &"--disable", &path, &name])
        .map(drop)
}

/// Returns the name of the backing file for `path`, which is in `directory`. QEMU checks no labels,
/// so that name must not belong to any file but the export of `base`.
fn choose_backing_name(
    tools: &Tools,
    directory: &Path,
    path: &Path,
    base: &SnapshotReport,
    output: Output,
) -> anyhow::Result<PathBuf> {
    if let Some(name) = find_export(tools, directory, base)? {
        return Ok(name);
    }
    tools.check_interruption()?;
    let name = format!("{}.qcow2", base.name);
    let cause = format!("{} holds no export of {}", directory.display(), base.to_selector());
    let backing_path = directory.join(&name);
    if backing_path == path || backing_path.symlink_metadata().is_ok() {
        let message = format!(
            "{cause}, and {name} would be the wrong backing file. Export {} first under another \
             name, or omit --from",
            base.name
        );
        return Err(ApiError::refused(message).into());
    }
    output.print_notice(format_args!("warning: {cause}; a restore needs it there as {name}"));
    Ok(name.into())
}

/// Returns the name of the newest export of `snapshot` in `directory`.
fn find_export(
    tools: &Tools,
    directory: &Path,
    snapshot: &SnapshotReport,
) -> anyhow::Result<Option<PathBuf>> {
    let mut entries = Vec::from_iter(fs::read_dir(directory)?.flatten());
    entries.sort_by_cached_key(|entry| Reverse(entry.metadata().and_then(|it| it.modified()).ok()));
    let is_export = |entry: &&fs::DirEntry| {
        Image::inspect_backup(tools, &entry.path())
            .is_some_and(|image| image.find_label(SNAPSHOT_LABEL) == Some(snapshot.id))
    };
    Ok(entries.iter().find(is_export).map(|entry| entry.file_name().into()))
}
