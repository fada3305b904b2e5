//! Writes a snapshot, or its changes since an earlier one, to a qcow2 file.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::ErrorKind,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use qvol_admin::{ApiError, ChangedExtent, Client, Endpoint, SnapshotReport};
use serde_json::json;
use tempfile::NamedTempFile;

use super::{
    chain::{Chain, MAX_FILE_COUNT},
    image::check_tables,
    labels::{Labels, PARTIAL_SUFFIX, hash_file_name, is_partial_path},
    qcow2::Qcow2File,
    snapshot_checksum::compute_snapshot_checksum,
    tools::Tools,
};
use crate::commands::admin::*;

/// The largest image whose tables, with clusters of 4 KiB, stay well within QEMU's limits.
const MAX_SMALL_CLUSTER_IMAGE_BYTES: u64 = 4 << 40;
const MAX_READ_BYTES: u64 = 1 << 20;
const READ_QUEUE_DEPTH: usize = 32;
/// The requests of one `qemu-io` process, which must fit in its arguments.
const BATCH_REQUEST_COUNT: usize = 2048;

pub struct Export<'a> {
    pub client: &'a Client,
    pub endpoint: Endpoint,
    pub snapshot: &'a SnapshotReport,
    pub base: Option<&'a SnapshotReport>,
}

/// An export whose data has been read, and is that of its snapshot.
struct VerifiedExport<'a> {
    name: OsString,
    chain: Chain<'a>,
    checksum: u64,
}

impl Export<'_> {
    /// `path` appears only once it is whole and durable, and an import accepts it. Succeeds if it is this
    /// export already.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let (tools, path) = (Tools::new()?, std::path::absolute(path)?);
        let directory = path.parent().context("the path has no directory")?;
        if is_partial_path(&path)
            || super::import::get_named_format(&path).is_some_and(|it| it != "qcow2")
        {
            return Err(
                ApiError::invalid("the suffix does not fit a qcow2 file; use .qcow2").into()
            );
        }
        let (id, is_incomplete) = (self.snapshot.id, self.snapshot.is_incomplete);
        let labels = Labels {
            snapshot: (!is_incomplete).then_some(id),
            incomplete_snapshot: is_incomplete.then_some(id),
            base: self.base.map(|base| base.id),
            ..Labels::default()
        };
        let refuse = |error| match tools.check_interruption() {
            Ok(()) => ApiError::refused(format!("{error:#}")).into(),
            Err(interruption) => interruption,
        };
        if path.symlink_metadata().is_ok() {
            self.check_existing_file(&tools, &path, labels).map_err(refuse)?;
            return Ok(File::open(directory)?.sync_all()?);
        }
        let base_export = self.base.map(|base| self.find_export(&tools, directory, base));
        let base_export = base_export.transpose().map_err(refuse)?;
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
        let open_partial = || Qcow2File::open(file.path())?.context("qemu-img wrote no qcow2 file");
        let (checksum, backing_name) = if let Some((base, mut base_export)) =
            self.base.zip(base_export)
        {
            self.copy_changes(&tools, base, &mut base_export.chain, partial_path)?;
            // QEMU takes the text before a colon for a protocol, unless it has a slash.
            let has_colon = base_export.name.as_encoded_bytes().contains(&b':');
            let backing_name = Path::new(if has_colon { "." } else { "" }).join(base_export.name);
            tools.run_qemu_img(&[
                &"rebase",
                &"-u",
                &"-fqcow2",
                &"-Fqcow2",
                &"-b",
                &backing_name,
                &partial_path,
            ])?;
            let checksum =
                base_export.chain.update_checksum(base_export.checksum, &open_partial()?)?;
            (checksum, Some(backing_name))
        } else {
            let (objects, source) = self.build_source_name(self.snapshot);
            let convert_image = || {
                let mut arguments: Vec<&dyn AsRef<_>> = vec![&"-Oqcow2", &source, &partial_path];
                arguments.splice(..0, objects.iter().map(|object| object as _));
                tools.convert_image(&arguments, size_bytes)
            };
            let compute_checksum =
                || self.compute_checksum(&tools, self.snapshot, ProgressBar::hidden());
            (tools.run_concurrently(convert_image, compute_checksum)?, None)
        };
        let name_hash = path.file_name().map(hash_file_name);
        let labels = Labels { checksum: Some(checksum), name_hash, ..labels };
        for name in labels.list_bitmap_names() {
            let options = ["bitmap", "-fqcow2", "--add", "-g1G", "--disable", partial_path, &name];
            tools.run_command(Command::new("qemu-img").args(options), |_| {})?;
        }
        file.as_file().sync_all()?;
        (self.check_written_file(&tools, open_partial()?, labels, backing_name))
            .context("the written file fails its verification")?;
        tools.check_interruption()?;
        persist_file(file, &path)?;
        Ok(File::open(directory)?.sync_all()?)
    }

    fn check_existing_file(
        &self,
        tools: &Tools,
        path: &Path,
        labels: Labels,
    ) -> anyhow::Result<()> {
        let is_expected = |actual| Labels { checksum: None, name_hash: None, ..actual } == labels;
        let file = open_export(&path.canonicalize()?, is_expected);
        let file = file.context("the file exists, and is not this export")?;
        let result = self.verify_export(tools, file, self.snapshot);
        result.map(drop).context("the file exists, and cannot be restored; delete or rename it")
    }

    /// Returns the intact export of `base` in `directory` that has its original name, or else the only one.
    fn find_export<'a>(
        &self,
        tools: &'a Tools,
        directory: &Path,
        base: &SnapshotReport,
    ) -> anyhow::Result<VerifiedExport<'a>> {
        let is_base = |labels: Labels| labels.snapshot == Some(base.id);
        let mut candidates = Vec::new();
        for entry in fs::read_dir(directory)? {
            let path = entry?.path();
            let Some(file) = open_export(&path, is_base) else { continue };
            let name_hash = Labels::parse(&file)?.and_then(|labels| labels.name_hash);
            candidates.push((name_hash != path.file_name().map(hash_file_name), path));
        }
        candidates.sort();
        let (mut found, mut last_error) = (None::<VerifiedExport>, None);
        for (is_renamed, path) in candidates {
            let Some(file) = open_export(&path, is_base) else { continue };
            match (self.verify_export(tools, file, base), &found) {
                (Ok(export), None) => found = Some(export),
                // Either could be a temporary copy.
                (Ok(export), Some(other)) => bail!(
                    "{:?} and {:?} are both exports of {}; move one to another directory",
                    export.name,
                    other.name,
                    base.name
                ),
                (Err(error), _) => last_error = Some(error),
            }
            if found.is_some() && !is_renamed {
                break;
            }
        }
        let Some(export) = found else {
            let cause = last_error.map_or(String::new(), |error| format!(" ({error:#})"));
            bail!(
                "{} holds no intact export of {}{cause}. Omit --from, or first export {} there",
                directory.display(),
                base.to_selector(),
                base.name
            );
        };
        ensure!(
            export.chain.count_files() < MAX_FILE_COUNT,
            "the chain of {:?} has {MAX_FILE_COUNT} files, which is the limit; omit --from",
            export.name
        );
        Ok(export)
    }

    /// Reads `file` as an import does.
    fn verify_export<'a>(
        &self,
        tools: &'a Tools,
        file: Qcow2File,
        snapshot: &SnapshotReport,
    ) -> anyhow::Result<VerifiedExport<'a>> {
        let path = file.path.clone();
        let mut chain = Chain::open(tools, file, false)?;
        let checksum = chain.read_disk(|_, _| Ok(()))?;
        // Each recovery gives an incomplete snapshot the same id, but its own content.
        if chain.labels.checksum.is_none() || snapshot.is_incomplete {
            let bar = create_progress_bar(snapshot.size_bytes, "{percent}%")?;
            let expected = self.compute_checksum(tools, snapshot, bar)?;
            ensure!(checksum == expected, "{} differs from its snapshot", path.display());
        }
        Ok(VerifiedExport { name: path.file_name().unwrap_or_default().into(), chain, checksum })
    }

    fn compute_checksum(
        &self,
        tools: &Tools,
        snapshot: &SnapshotReport,
        bar: ProgressBar,
    ) -> anyhow::Result<u64> {
        let (mut arguments, source) = self.build_source_name(snapshot);
        arguments.push(source);
        compute_snapshot_checksum(tools, &arguments, snapshot.size_bytes, bar)
    }

    /// `qemu-img` writes tables and labels when it closes a file, and exits with 0 even if that fails.
    /// The data of an incremental export needs no comparison, because `qemu-io` flushes it.
    fn check_written_file(
        &self,
        tools: &Tools,
        file: Qcow2File,
        labels: Labels,
        backing_name: Option<PathBuf>,
    ) -> anyhow::Result<()> {
        ensure!(
            Labels::parse(&file)? == Some(labels) && file.backing_name == backing_name,
            "its header is incomplete"
        );
        let (path, has_base) = (file.path.clone(), backing_name.is_some());
        let read_data = || match has_base {
            true => Ok(()),
            false => Chain::open(tools, file, false)?.read_disk(|_, _| Ok(())).map(drop),
        };
        tools.run_concurrently(|| check_tables(tools, &path, "qcow2", has_base), read_data)
    }

    fn build_source_options(&self, snapshot: &SnapshotReport) -> (Vec<String>, serde_json::Value) {
        let (volume, snapshot) = (snapshot.to_volume_selector(), snapshot.to_selector());
        self.endpoint.build_qemu_tool_options(&format!("{volume}/{snapshot}"))
    }

    fn build_source_name(&self, snapshot: &SnapshotReport) -> (Vec<String>, String) {
        let (objects, source) = self.build_source_options(snapshot);
        (objects, format!("json:{}", json!({ "driver": "raw", "file": source })))
    }

    fn copy_changes(
        &self,
        tools: &Tools,
        base: &SnapshotReport,
        base_chain: &mut Chain,
        path: &str,
    ) -> anyhow::Result<()> {
        let bar = create_progress_bar(self.snapshot.size_bytes, "{percent}%")?;
        let mut batch = Vec::new();
        let mut add_request = |request: ChangedExtent| {
            if batch.len() == BATCH_REQUEST_COUNT {
                bar.set_position(request.offset);
                self.copy_extents(tools, &std::mem::take(&mut batch), path)?;
            }
            batch.push(request);
            Ok(())
        };
        let mut next_offset = Some(0);
        while let Some(offset) = next_offset {
            tools.check_interruption()?;
            let page = self.client.list_changes(self.snapshot, base, offset)?;
            for extent @ ChangedExtent { offset, length, is_zero } in page.extents {
                let end = offset + length;
                if is_zero {
                    // The trim of a hole would only add tables.
                    base_chain.visit_allocated(offset..end, |part| {
                        let length = part.end - part.start;
                        add_request(ChangedExtent { offset: part.start, length, ..extent })
                    })?;
                } else {
                    (offset..end).step_by(MAX_READ_BYTES as usize).try_for_each(|offset| {
                        let length = MAX_READ_BYTES.min(end - offset);
                        add_request(ChangedExtent { offset, length, ..extent })
                    })?;
                }
            }
            next_offset = page.next_offset;
        }
        bar.finish_and_clear();
        self.copy_extents(tools, &batch, path)
    }

    /// With the snapshot as the backing file and copy-on-read, reading an extent copies it.
    fn copy_extents(
        &self,
        tools: &Tools,
        extents: &[ChangedExtent],
        path: &str,
    ) -> anyhow::Result<()> {
        let (objects, source) = self.build_source_options(self.snapshot);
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

/// Returns `None` unless `path` is a regular file, and a finished export with the expected labels.
fn open_export(path: &Path, is_expected: impl Fn(Labels) -> bool) -> Option<Qcow2File> {
    let is_candidate = !is_partial_path(path) && path.symlink_metadata().ok()?.is_file();
    let file = is_candidate.then(|| Qcow2File::open(path))?.ok()??;
    is_expected(Labels::parse(&file).ok()??).then_some(file)
}

/// Replaces no file. Without `RENAME_NOREPLACE` and hard links, as on exFAT over FUSE, that is not atomic.
fn persist_file(file: NamedTempFile, path: &Path) -> anyhow::Result<()> {
    let Err(failure) = file.persist_noclobber(path) else { return Ok(()) };
    if !path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound) {
        return Err(failure.into());
    }
    Ok(failure.file.persist(path).map(drop)?)
}
