//! What an image file says about itself, and which other files it may make an import read.

use std::{
    fs::File,
    io::{Read, Seek, SeekFrom},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use qvol_core::SnapshotId;
use serde_json::Value;

use super::tools::Tools;

/// An export records its snapshot and its base in the names of two empty qcow2 bitmaps.
pub const SNAPSHOT_LABEL: &str = "qvol-snapshot-";
pub const BASE_LABEL: &str = "qvol-base-";
/// Replaces [`SNAPSHOT_LABEL`] for an incomplete snapshot, which has the id of the original volume's
/// snapshot, but may lack its writes.
pub const INCOMPLETE_LABEL: &str = "qvol-incomplete-";
/// Of the file that an export is still writing.
pub const PARTIAL_SUFFIX: &str = ".qvol-partial";
const MAX_CHAIN_LENGTH: usize = 1000;
/// The most that QEMU reads to probe a format.
const PROBE_BYTES: u64 = 2048;
/// `qemu-img check` has found no error, has found only leaked clusters, or has no check for the format.
const USABLE_CHECK_CODES: [i32; 3] = [0, 3, 63];
const QCOW_MAGIC: &[u8] = b"QFI\xfb";

pub struct Image {
    /// Absolute, so that QEMU takes no part of it for a protocol or an option.
    pub path: PathBuf,
    pub format: String,
    pub size_bytes: u64,
    info: Value,
}

/// Whether `qemu-img info` may open other files, under names from this one. `format` is `None` if
/// QEMU probes it.
fn has_external_data(header: &[u8], format: Option<&str>) -> bool {
    let may_be = |name| format.is_none_or(|format| format == name);
    let has_data_file = header.starts_with(QCOW_MAGIC)
        && header.get(7).is_some_and(|version| *version >= 3)
        && header.get(79).is_some_and(|incompatible_features| incompatible_features & 4 != 0);
    // A sparse VMDK file without capacity is, like a text file, only a list of other files.
    let is_descriptor = match header.strip_prefix(b"KDMV") {
        Some(fields) => fields.get(8..16).is_none_or(|capacity| capacity == [0; 8]),
        None if format.is_some() => true,
        None => (header.split(|byte| *byte == b'\n'))
            .find(|line| !line.starts_with(b"#") && !line.trim_ascii().is_empty())
            .is_some_and(|line| line.starts_with(b"version=")),
    };
    (may_be("qcow2") && has_data_file) || (may_be("vmdk") && is_descriptor)
}

impl Image {
    /// Opens no other file unless `is_trusted`.
    pub fn inspect(
        tools: &Tools,
        path: &Path,
        format: Option<&str>,
        is_trusted: bool,
    ) -> anyhow::Result<Self> {
        let path = std::path::absolute(path)?;
        let name = path.display();
        ensure!(
            !path.as_os_str().as_encoded_bytes().ends_with(PARTIAL_SUFFIX.as_bytes()),
            "{name} is the remainder of an interrupted export"
        );
        let mut header = Vec::new();
        (File::open(&path).and_then(|file| file.take(PROBE_BYTES).read_to_end(&mut header)))
            .with_context(|| format!("cannot read {name}"))?;
        ensure!(
            is_trusted || !has_external_data(&header, format),
            "{name} keeps its data in other files, which could be any on this machine. Pass \
             --trust-references if you trust its author, or --format raw if it is a raw disk"
        );
        let mut command = std::process::Command::new("qemu-img");
        command.args(["info", "--output=json"]).args(format.map(|it| format!("-f{it}"))).arg(&path);
        let info: Value = serde_json::from_str(&tools.run_command(&mut command, |_| {})?)?;
        let format = info["format"].as_str().context("qemu-img reported no format")?.to_owned();
        let size_bytes = info["virtual-size"].as_u64().context("qemu-img reported no size")?;
        Ok(Self { path, format, size_bytes, info })
    }

    /// Returns `None` unless `path` is a regular qcow2 file.
    pub fn inspect_backup(tools: &Tools, path: &Path) -> Option<Self> {
        let mut magic = [0; QCOW_MAGIC.len()];
        path.is_file().then(|| File::open(path))?.ok()?.read_exact(&mut magic).ok()?;
        (magic == QCOW_MAGIC).then(|| Self::inspect(tools, path, Some("qcow2"), false).ok())?
    }

    pub fn find_label(&self, prefix: &str) -> Option<SnapshotId> {
        let bitmaps = self.info["format-specific"]["data"]["bitmaps"].as_array()?;
        bitmaps
            .iter()
            .find_map(|bitmap| bitmap["name"].as_str()?.strip_prefix(prefix)?.parse().ok())
    }

    /// Fails unless each backing file is in this file's directory, and is the export of the snapshot
    /// that its overlay was exported from, and each file passes [`Self::check_structure`].
    pub fn check_chain(&self, tools: &Tools) -> anyhow::Result<()> {
        let mut chain = Vec::new();
        while let Some(image) = chain.last().unwrap_or(self).find_backing_file(tools)? {
            let name = self.path.display();
            ensure!(
                chain.len() < MAX_CHAIN_LENGTH,
                "{name} has over {MAX_CHAIN_LENGTH} backing files"
            );
            chain.push(image);
        }
        chain.iter().chain([self]).try_for_each(|image| image.check_structure(tools))
    }

    /// Fails if the file lacks data that its tables list, which QEMU would read as zeroes.
    /// Opens the backing files.
    pub fn check_structure(&self, tools: &Tools) -> anyhow::Result<()> {
        let (name, format) = (self.path.display(), format!("-f{}", self.format));
        let message = format!("{name} is truncated or damaged; see `qemu-img check`");
        let mut command = std::process::Command::new("qemu-img");
        command.args(["check", "-q", &format]).arg(&self.path);
        let result = tools.run_command_with_codes(&mut command, &USABLE_CHECK_CODES, |_| {});
        tools.check_interruption()?;
        result.with_context(|| message.clone())?;
        // QEMU does not compare the tables of these formats with the file's length.
        if matches!(&*self.format, "vdi" | "qcow") {
            let map = tools.run_qemu_img(&[&"map", &"--output=json", &format, &self.path])?;
            let extents: Vec<Value> = serde_json::from_str(&map)?;
            let get_end = |it: &Value| Some(it["offset"].as_u64()? + it["length"].as_u64()?);
            let file_bytes = File::open(&self.path)?.seek(SeekFrom::End(0))?;
            ensure!(extents.iter().filter_map(get_end).all(|end| end <= file_bytes), message);
        }
        Ok(())
    }

    fn find_backing_file(&self, tools: &Tools) -> anyhow::Result<Option<Self>> {
        let name = self.path.display();
        let backing_name = &self.info["backing-filename"];
        let Some(base) = self.find_label(BASE_LABEL) else {
            ensure!(
                backing_name.is_null(),
                "{name} names the backing file {backing_name}, which could be any on this machine. \
                 Pass --trust-references if you trust its author, or --format raw if it is a raw disk"
            );
            return Ok(None);
        };
        let is_sibling = |path: &&Path| {
            let resolve_directory = |path: &Path| path.parent()?.canonicalize().ok();
            path.is_absolute() && resolve_directory(path) == resolve_directory(&self.path)
        };
        let backing = (self.info["full-backing-filename"].as_str().map(Path::new))
            .filter(|path| is_sibling(path) && self.info["backing-filename-format"] == "qcow2")
            .and_then(|path| Self::inspect_backup(tools, path))
            .filter(|image| image.find_label(SNAPSHOT_LABEL) == Some(base));
        tools.check_interruption()?;
        backing.map(Some).with_context(|| {
            format!(
                "{name} is an incremental backup, and its backing file {backing_name} is not the \
                 export of snapshot {base} in the same directory. Put that export there, or name it \
                 with `qemu-img rebase -u -F qcow2 -b BASE FILE`. If you have changed the chain \
                 yourself, pass --trust-references"
            )
        })
    }
}
