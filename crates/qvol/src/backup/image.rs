//! Checks an image that is no export, and so has no checksum, before QEMU reads it.

use std::{
    fs::File,
    io::{Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, bail, ensure};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{
    chain::Chain,
    labels::Labels,
    qcow2::{Content, Qcow2File, describe_damage},
    tools::Tools,
};

/// `qemu-img check` has found nothing, or has no check for the format.
const USABLE_CHECK_CODES: [i32; 2] = [0, 63];
const SECTOR_BYTES: u64 = 512;
const VHD_FOOTER_BYTES: usize = 512;
const VHD_MAGIC: &[u8] = b"conectix";
const VHD_FIXED_TYPE: u8 = 2;
const VHD_DYNAMIC_TYPE: u8 = 3;
/// The `parentCID` of a VMDK file that is no delta.
const VMDK_NO_PARENT: u64 = 0xffff_ffff;
const VMDK_SPARSE_MAGIC: &[u8] = b"KDMV";
/// QEMU reads no more of a descriptor.
const MAX_VMDK_DESCRIPTOR_BYTES: u64 = 1 << 20;

pub struct Image {
    /// Absolute, so that QEMU takes no part of it for a protocol or an option.
    pub path: PathBuf,
    pub format: String,
    pub size_bytes: u64,
    info: Value,
}

/// An entry of `qemu-img map`.
#[derive(Deserialize)]
struct MappedExtent {
    start: u64,
    length: u64,
    depth: u32,
    offset: Option<u64>,
}

pub fn describe_reference(path: &Path, backing_name: &Path) -> String {
    format!(
        "{} names the backing file {backing_name:?}, which could be any on this machine. Pass \
         --trust-references if you trust its author",
        path.display()
    )
}

/// Whether `qemu-img info` may open other files, under names from this one.
fn has_external_data(path: &Path, format: &str) -> anyhow::Result<bool> {
    let mut header = Vec::new();
    (File::open(path).and_then(|file| file.take(20).read_to_end(&mut header)))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(match format {
        "qcow2" => Qcow2File::open(path)?.is_some_and(|file| file.has_data_file()),
        // A sparse VMDK file without capacity is, like a text file, only a list of other files.
        "vmdk" => {
            !header.starts_with(VMDK_SPARSE_MAGIC) || header.get(12..).is_none_or(|it| it == [0; 8])
        }
        _ => false,
    })
}

/// Runs `qemu-img check` on this file alone. Leaked clusters fail it, because a lost table leaves those.
pub fn check_tables(
    tools: &Tools,
    path: &Path,
    format: &str,
    has_backing_file: bool,
) -> anyhow::Result<()> {
    let mut command = Command::new("qemu-img");
    command.args(["check", "-q", "-f", format]);
    if has_backing_file {
        let file = describe_file(path)?;
        command.arg(format!("json:{}", json!({ "file": file, "backing": null })));
    } else {
        command.arg(path);
    }
    let result = tools.run_command_with_codes(&mut command, &USABLE_CHECK_CODES, |_| {});
    tools.check_interruption()?;
    result.map(drop).with_context(|| format!("{}; see `qemu-img check`", describe_damage(path)))
}

/// Returns QEMU's options for the file or block device at `path`.
fn describe_file(path: &Path) -> anyhow::Result<Value> {
    Ok(json!({ "filename": path.to_str().context("the path is not UTF-8")? }))
}

fn get_file_size(path: &Path) -> anyhow::Result<u64> {
    // The metadata of a block device has no size.
    (File::open(path).and_then(|mut file| file.seek(SeekFrom::End(0))))
        .with_context(|| format!("cannot read {}", path.display()))
}

/// Returns the text that is embedded in a sparse VMDK file, or else that of the file itself.
fn read_vmdk_descriptor(path: &Path) -> anyhow::Result<String> {
    let (mut file, mut header, mut text) = (File::open(path)?, [0; 44], Vec::new());
    file.read_exact_at(&mut header, 0).with_context(|| describe_damage(path))?;
    let mut length = MAX_VMDK_DESCRIPTOR_BYTES;
    if header.starts_with(VMDK_SPARSE_MAGIC) {
        let get_bytes = |start: usize| {
            let sector_count = u64::from_le_bytes(header[start..start + 8].try_into()?);
            anyhow::Ok(sector_count.saturating_mul(SECTOR_BYTES))
        };
        file.seek(SeekFrom::Start(get_bytes(28)?)).with_context(|| describe_damage(path))?;
        length = length.min(get_bytes(36)?);
    }
    file.take(length).read_to_end(&mut text)?;
    // The padding can hold the remainder of an older descriptor.
    text.truncate(text.iter().position(|byte| *byte == 0).unwrap_or(text.len()));
    Ok(String::from_utf8_lossy(&text).into_owned())
}

impl Image {
    /// Opens no other file unless `is_trusted`, and otherwise checks the backing files too.
    pub fn open(
        tools: &Tools,
        path: &Path,
        format: &str,
        is_trusted: bool,
    ) -> anyhow::Result<Self> {
        ensure!(
            is_trusted || !has_external_data(path, format)?,
            "{} is damaged, or keeps its data in other files, which could be any on this machine. \
             Pass --trust-references if you trust its author",
            path.display()
        );
        let mut command = Command::new("qemu-img");
        command.args(["info", "--output=json", "-f", format]);
        command.args(is_trusted.then_some("--backing-chain")).arg(path);
        let infos = match serde_json::from_str(&tools.run_command(&mut command, |_| {})?)? {
            Value::Array(infos) => infos,
            info => vec![info],
        };
        let mut images = infos.into_iter().map(Self::parse_info);
        let image = images.next().context("qemu-img reported no file")??;
        let image = Self { path: path.to_owned(), ..image };
        if let Some(name) = image.get_backing_name().filter(|_| !is_trusted) {
            bail!(describe_reference(path, name));
        }
        image.check_structure(tools)?;
        for backing in images {
            let backing = backing?;
            // It is a URL.
            if !backing.path.exists() {
                continue;
            }
            if backing.format == "qcow2"
                && let Some(file) = Qcow2File::open(&backing.path)?
                && Labels::parse(&file)?.is_some_and(|labels| labels.checksum.is_some())
            {
                Chain::open(tools, file, true)?.read_disk(|_, _| Ok(()))?;
                break;
            }
            backing.check_structure(tools)?;
        }
        Ok(image)
    }

    fn parse_info(info: Value) -> anyhow::Result<Self> {
        let path = info["filename"].as_str().context("qemu-img reported no name")?.into();
        let format = info["format"].as_str().context("qemu-img reported no format")?.to_owned();
        let size_bytes = info["virtual-size"].as_u64().context("qemu-img reported no size")?;
        Ok(Self { path, format, size_bytes, info })
    }

    fn get_backing_name(&self) -> Option<&Path> {
        self.info["backing-filename"].as_str().map(Path::new)
    }

    /// Fails if the file lacks data that QEMU would read as zeroes.
    fn check_structure(&self, tools: &Tools) -> anyhow::Result<()> {
        let has_backing_file = self.get_backing_name().is_some();
        match &*self.format {
            "raw" => return Ok(()),
            "vpc" => self.check_vhd_footer()?,
            "qcow" => self.check_qcow_tables().with_context(|| describe_damage(&self.path))?,
            "qcow2" => self.check_compressed_clusters(tools)?,
            "vmdk" if !has_backing_file => {
                ensure!(!self.has_vmdk_parent()?, self.describe_missing_parent());
            }
            _ => {}
        }
        check_tables(tools, &self.path, &self.format, has_backing_file)?;
        self.check_file_sizes(tools)
    }

    fn describe_missing_parent(&self) -> String {
        format!(
            "{} holds only the changes to a parent that QEMU cannot find. Merge the two with the \
             hypervisor that wrote them",
            self.path.display()
        )
    }

    /// VirtualBox never sets `parentCID`. It names the parent only in a key that QEMU ignores.
    fn has_vmdk_parent(&self) -> anyhow::Result<bool> {
        let parent_id = self.info["format-specific"]["data"]["parent-cid"].as_u64();
        let descriptor = read_vmdk_descriptor(&self.path)?;
        let mut pairs = descriptor.lines().filter_map(|line| line.split_once('='));
        let has_parent_uuid = pairs.any(|(key, value)| {
            key.trim() == "ddb.uuid.parent"
                && value.chars().any(|it| it.is_ascii_hexdigit() && it != '0')
        });
        Ok(has_parent_uuid || parent_id.is_some_and(|id| id != VMDK_NO_PARENT))
    }

    /// QEMU reads a differencing VHD as a dynamic one, and prefers a footer at the file's start, which in
    /// a fixed VHD is the guest's data.
    fn check_vhd_footer(&self) -> anyhow::Result<()> {
        let file = File::open(&self.path)?;
        let read_type = |offset| {
            let mut footer = [0; VHD_FOOTER_BYTES];
            file.read_exact_at(&mut footer, offset)?;
            anyhow::Ok(footer.starts_with(VHD_MAGIC).then_some(footer[63]))
        };
        let footer_offset = get_file_size(&self.path)?.saturating_sub(VHD_FOOTER_BYTES as u64);
        match (read_type(0)?, read_type(footer_offset)?) {
            (None, Some(VHD_FIXED_TYPE)) | (Some(VHD_DYNAMIC_TYPE), Some(VHD_DYNAMIC_TYPE)) => {
                Ok(())
            }
            (Some(first), Some(last)) if first == last => bail!(self.describe_missing_parent()),
            _ => bail!(describe_damage(&self.path)),
        }
    }

    /// QEMU has no check for qcow's version 1, and reads a table beyond the file's end as empty.
    fn check_qcow_tables(&self) -> anyhow::Result<()> {
        let (file, mut header) = (File::open(&self.path)?, [0; 48]);
        file.read_exact_at(&mut header, 0)?;
        // `qemu-img info` has validated both.
        let (cluster_bits, l2_bits) = (header[32], header[33]);
        let l1_offset = u64::from_be_bytes(header[40..].try_into()?);
        let file_bytes = get_file_size(&self.path)?;
        for index in 0..self.size_bytes.div_ceil(1 << (cluster_bits + l2_bits)) {
            let mut entry = [0; 8];
            file.read_exact_at(&mut entry, l1_offset + 8 * index)?;
            let offset = u64::from_be_bytes(entry);
            let is_present = offset == 0 || offset.saturating_add(8 << l2_bits) <= file_bytes;
            ensure!(is_present, "it lacks the table at offset {offset}");
        }
        Ok(())
    }

    /// `qemu-img map` has no offsets for them, and a truncated one can still decompress.
    fn check_compressed_clusters(&self, tools: &Tools) -> anyhow::Result<()> {
        let file = Qcow2File::open(&self.path)?.with_context(|| describe_damage(&self.path))?;
        let (file_bytes, mut last_clusters) = (get_file_size(&self.path)?, Vec::new());
        file.visit_extents(0..file.size_bytes, |range, content| {
            if let Content::Compressed { file_end, .. } = content
                && file_end > file_bytes
            {
                let is_in_last_sector = file_end - file_bytes < SECTOR_BYTES;
                let is_plausible = (last_clusters.len() as u64) < SECTOR_BYTES;
                ensure!(is_in_last_sector && is_plausible, describe_damage(&self.path));
                last_clusters.push(range);
            }
            Ok(())
        })?;
        if last_clusters.is_empty() {
            return Ok(());
        }
        let result = self.compare_with_padded_file(tools, file_bytes, &last_clusters);
        result.with_context(|| describe_damage(&self.path))
    }

    /// The tables give a compressed cluster's length only in sectors, and a whole file may end within
    /// one. QEMU reads the rest as zeroes, so the clusters are whole if other padding changes nothing.
    fn compare_with_padded_file(
        &self,
        tools: &Tools,
        file_bytes: u64,
        ranges: &[Range<u64>],
    ) -> anyhow::Result<()> {
        let overlay = tempfile::NamedTempFile::new()?;
        let overlay = overlay.path();
        tools.run_qemu_img(&[&"create", &"-fqcow2", &"-Fraw", &"-b", &self.path, &overlay])?;
        let padding_bytes = SECTOR_BYTES - file_bytes % SECTOR_BYTES;
        let write = format!("-cwrite -P 0xff {file_bytes} {padding_bytes}");
        tools
            .run_command(Command::new("qemu-io").args(["-fqcow2", &write]).arg(overlay), |_| {})?;
        let files = [
            describe_file(&self.path)?,
            json!({ "driver": "qcow2", "file": describe_file(overlay)? }),
        ];
        for Range { start, end } in ranges {
            let [original, padded] = files.each_ref().map(|file| {
                let disk = json!({ "driver": "qcow2", "file": file, "backing": null });
                let part =
                    json!({ "driver": "raw", "offset": start, "size": end - start, "file": disk });
                format!("json:{part}")
            });
            tools.run_qemu_img(&[&"compare", &original, &padded])?;
        }
        Ok(())
    }

    /// Returns the files that hold the data, each with the offset in the disk at which its part ends.
    fn list_data_files(&self) -> Vec<(u64, &Path)> {
        let details = &self.info["format-specific"]["data"];
        let Some(extents) = details["extents"].as_array().filter(|extents| {
            extents.iter().any(|extent| extent["filename"] != self.info["filename"])
        }) else {
            return vec![(u64::MAX, details["data-file"].as_str().map_or(&self.path, Path::new))];
        };
        let files = extents.iter().scan(0, |end, extent| {
            *end += extent["virtual-size"].as_u64()?;
            Some((*end, Path::new(extent["filename"].as_str()?)))
        });
        files.collect()
    }

    /// `qemu-img check` accepts a file that ends within its last cluster, and for some formats any file.
    fn check_file_sizes(&self, tools: &Tools) -> anyhow::Result<()> {
        let map =
            tools.run_qemu_img(&[&"map", &"--output=json", &"-f", &self.format, &self.path])?;
        let files = self.list_data_files();
        let mut required_sizes = vec![0; files.len()];
        for MappedExtent { start, length, depth, offset } in serde_json::from_str::<Vec<_>>(&map)? {
            let index = files.partition_point(|(end, _)| *end <= start);
            if let (0, Some(offset), Some(size)) = (depth, offset, required_sizes.get_mut(index)) {
                *size = offset.saturating_add(length.min(files[index].0 - start)).max(*size);
            }
        }
        for ((_, path), required_size) in files.into_iter().zip(required_sizes) {
            ensure!(required_size <= get_file_size(path)?, describe_damage(path));
        }
        Ok(())
    }
}
