//! Reads the disk that an export and its backing files hold, and verifies its checksum.
//!
//! The checksum is the sum of a hash of the disk's size, and of each nonzero block with its offset. So it
//! does not depend on how the files divide the disk, and an incremental export can update its base's.

use std::{borrow::Cow, num::Wrapping, ops::Range, path::Path};

use anyhow::{Context, bail, ensure};
use rangemap::RangeMap;
use twox_hash::XxHash3_64;

use super::{
    image::check_tables,
    labels::Labels,
    qcow2::{Content, Qcow2File},
    tools::Tools,
};
use crate::commands::admin::create_progress_bar;

/// Each file takes a descriptor.
pub const MAX_FILE_COUNT: usize = 2000;
pub const BLOCK_BYTES: usize = 4096;
/// The part of the disk whose map is in memory. A multiple of every cluster size.
const WINDOW_BYTES: u64 = 1 << 30;
pub const MAX_READ_BYTES: usize = 1 << 20;

/// How a file stores a range of the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Encoding {
    /// `shift` is the offset in the file, less that in the disk.
    Plain {
        shift: u64,
    },
    Compressed,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Source {
    file_index: usize,
    encoding: Encoding,
}

pub struct Chain<'a> {
    tools: &'a Tools,
    /// Newest first.
    files: Vec<Qcow2File>,
    /// Those of the newest file.
    pub labels: Labels,
    window_index: Option<u64>,
    window: RangeMap<u64, Source>,
}

impl<'a> Chain<'a> {
    /// Unless `is_trusted`, each backing file must be a regular file in the directory of `file`, and the
    /// export of the snapshot that its overlay was exported from.
    pub fn open(tools: &'a Tools, file: Qcow2File, is_trusted: bool) -> anyhow::Result<Self> {
        crate::runtime::raise_open_files_limit(0)?;
        let labels = Labels::parse(&file)?.unwrap_or_default();
        let (mut files, mut next_file) = (Vec::<Qcow2File>::new(), Some(file));
        while let Some(file) = next_file {
            tools.check_interruption()?;
            ensure!(files.len() < MAX_FILE_COUNT, "the chain has over {MAX_FILE_COUNT} files");
            ensure!(
                !file.has_data_file() && file.get_granularity() >= BLOCK_BYTES as u64,
                describe_conversion(&file)
            );
            next_file = open_backing_file(&file, is_trusted)?;
            if labels.checksum.is_none() {
                // Only a checksum can tell a flattened file from one that has lost its backing file.
                let has_base = Labels::parse(&file)?.is_some_and(|labels| labels.base.is_some());
                ensure!(
                    is_trusted || next_file.is_some() || !has_base,
                    "{} is an incremental backup without a backing file. If you have flattened it, \
                     pass --trust-references",
                    file.path.display()
                );
                check_tables(tools, &file.path, "qcow2", file.backing_name.is_some())?;
            }
            files.push(file);
        }
        Ok(Self { tools, files, labels, window_index: None, window: RangeMap::new() })
    }

    pub fn get_size(&self) -> u64 {
        self.files[0].size_bytes
    }

    pub fn count_files(&self) -> usize {
        self.files.len()
    }

    /// Passes each run of nonzero blocks to `on_data`, with its offset. Returns the checksum, and fails
    /// if the export has recorded another.
    pub fn read_disk(
        &mut self,
        mut on_data: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<u64> {
        let bar = create_progress_bar(self.get_size(), "{percent}%")?;
        let sum = self.read_range(0..self.get_size(), |offset, data| {
            bar.set_position(offset);
            on_data(offset, data)
        });
        bar.finish_and_clear();
        let checksum = (sum? + hash_size(self.get_size())).0;
        ensure!(
            self.labels.checksum.is_none_or(|expected| expected == checksum),
            "the data of {} does not match its checksum: {} has been damaged or modified",
            self.files[0].path.display(),
            if self.files.len() == 1 { "the file" } else { "the file or one of its backing files" }
        );
        Ok(checksum)
    }

    /// Returns the checksum of the disk that `overlay` makes of this one, which has `checksum`.
    pub fn update_checksum(&mut self, checksum: u64, overlay: &Qcow2File) -> anyhow::Result<u64> {
        ensure!(overlay.size_bytes >= self.get_size(), "the snapshot is smaller than its base");
        let mut sum = Wrapping(checksum) - hash_size(self.get_size());
        for start in (0..overlay.size_bytes).step_by(WINDOW_BYTES as usize) {
            for (range, encoding) in list_runs(overlay, start..start + WINDOW_BYTES)? {
                sum -= self.read_range(range.clone(), |_, _| Ok(()))?;
                if let Some(encoding) = encoding {
                    sum += read_run(self.tools, overlay, range, encoding, &mut |_, _| Ok(()))?;
                }
            }
        }
        Ok((sum + hash_size(overlay.size_bytes)).0)
    }

    /// Visits the parts of `range` that are not holes. Ascending ranges are the fastest.
    pub fn visit_allocated(
        &mut self,
        range: Range<u64>,
        mut visit: impl FnMut(Range<u64>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.visit_sources(range, |range, _, _| visit(range))
    }

    /// Returns the sum of the blocks' hashes.
    fn read_range(
        &mut self,
        range: Range<u64>,
        mut on_data: impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Wrapping<u64>> {
        let (tools, mut sum) = (self.tools, Wrapping(0));
        self.visit_sources(range, |range, file, encoding| {
            read_run(tools, file, range, encoding, &mut on_data).map(|part| sum += part)
        })?;
        Ok(sum)
    }

    fn visit_sources(
        &mut self,
        range: Range<u64>,
        mut visit: impl FnMut(Range<u64>, &Qcow2File, Encoding) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        for index in range.start / WINDOW_BYTES..range.end.div_ceil(WINDOW_BYTES) {
            if self.window_index != Some(index) {
                self.window = self.map_window(index * WINDOW_BYTES..(index + 1) * WINDOW_BYTES)?;
                self.window_index = Some(index);
            }
            for (run, source) in self.window.overlapping(&range) {
                let part = run.start.max(range.start)..run.end.min(range.end);
                visit(part, &self.files[source.file_index], source.encoding)?;
            }
        }
        Ok(())
    }

    fn map_window(&self, window: Range<u64>) -> anyhow::Result<RangeMap<u64, Source>> {
        self.tools.check_interruption()?;
        let mut map = RangeMap::new();
        for (file_index, file) in self.files.iter().enumerate().rev() {
            map.remove(file.size_bytes..u64::MAX);
            for (range, encoding) in list_runs(file, window.clone())? {
                match encoding {
                    Some(encoding) => map.insert(range, Source { file_index, encoding }),
                    None => map.remove(range),
                }
            }
        }
        Ok(map)
    }
}

fn describe_conversion(file: &Qcow2File) -> String {
    format!(
        "{} is damaged, or no longer in the format of an export. If you have converted it, make a copy \
         without qvol's labels with `qemu-img convert`, and import that",
        file.path.display()
    )
}

/// Returns the ranges that `file` holds, each with its encoding, or with none for zeroes.
fn list_runs(
    file: &Qcow2File,
    window: Range<u64>,
) -> anyhow::Result<Vec<(Range<u64>, Option<Encoding>)>> {
    let mut runs: Vec<(Range<u64>, _)> = Vec::new();
    file.visit_extents(window, |range, content| {
        let encoding = match content {
            Content::Zero => None,
            Content::Data { file_offset } => {
                Some(Encoding::Plain { shift: file_offset.wrapping_sub(range.start) })
            }
            Content::Compressed { .. } => Some(Encoding::Compressed),
        };
        match runs.last_mut() {
            Some((last, last_encoding))
                if (last.end, *last_encoding) == (range.start, encoding) =>
            {
                last.end = range.end;
            }
            _ => runs.push((range, encoding)),
        }
        Ok(())
    })?;
    Ok(runs)
}

/// Returns the sum of the blocks' hashes. `range` starts at a block's boundary.
fn read_run(
    tools: &Tools,
    file: &Qcow2File,
    range: Range<u64>,
    encoding: Encoding,
    on_data: &mut impl FnMut(u64, &[u8]) -> anyhow::Result<()>,
) -> anyhow::Result<Wrapping<u64>> {
    let (mut sum, mut buffer) = (Wrapping(0), Vec::new());
    for offset in range.clone().step_by(MAX_READ_BYTES) {
        tools.check_interruption()?;
        let length = (range.end - offset).min(MAX_READ_BYTES as u64) as usize;
        buffer.resize(length, 0);
        match encoding {
            Encoding::Plain { shift } => file.read_data(&mut buffer, offset.wrapping_add(shift))?,
            Encoding::Compressed => file.read_compressed(&mut buffer, offset)?,
        }
        sum += hash_blocks(offset, &buffer);
        let blocks = Vec::from_iter(buffer.chunks(BLOCK_BYTES).map(is_zero));
        let mut start = 0;
        for run in blocks.chunk_by(|left, right| left == right) {
            let end = length.min(start + run.len() * BLOCK_BYTES);
            if !run[0] {
                on_data(offset + start as u64, &buffer[start..end])?;
            }
            start = end;
        }
    }
    Ok(sum)
}

fn is_zero(block: &[u8]) -> bool {
    *block == [0; BLOCK_BYTES][..block.len()]
}

/// Returns the part of the checksum for `data`, which starts at a block's boundary.
pub fn hash_blocks(offset: u64, data: &[u8]) -> Wrapping<u64> {
    let blocks = (offset..).step_by(BLOCK_BYTES).zip(data.chunks(BLOCK_BYTES));
    let hashes = blocks.filter(|(_, block)| !is_zero(block)).map(|(seed, block)| {
        // The padding keeps the hash of a disk's last, partial block when the disk grows.
        let mut block = Cow::from(block);
        if block.len() < BLOCK_BYTES {
            block.to_mut().resize(BLOCK_BYTES, 0);
        }
        Wrapping(XxHash3_64::oneshot_with_seed(seed, &block))
    });
    hashes.sum()
}

pub fn hash_size(size_bytes: u64) -> Wrapping<u64> {
    Wrapping(XxHash3_64::oneshot(&size_bytes.to_le_bytes()))
}

fn open_backing_file(file: &Qcow2File, is_trusted: bool) -> anyhow::Result<Option<Qcow2File>> {
    let Some(name) = &file.backing_name else { return Ok(None) };
    let (directory, overlay) = (file.path.parent().unwrap_or(Path::new("")), file.path.display());
    // Without `.` components, which would add up over the chain.
    let path = std::path::absolute(directory.join(name))?;
    if is_trusted {
        let backing = Qcow2File::open(&path)?;
        return backing.map(Some).with_context(|| describe_conversion(file));
    }
    let base = Labels::parse(file)?.and_then(|labels| labels.base);
    let base = base.with_context(|| super::image::describe_reference(&file.path, name))?;
    // QEMU takes the text before a colon for a protocol, unless it has a slash.
    let first_component = name.iter().next().unwrap_or_default();
    let is_sibling = !first_component.as_encoded_bytes().contains(&b':')
        && path.parent().map(Path::canonicalize).and_then(Result::ok)
            == Some(directory.canonicalize()?)
        && path.symlink_metadata().is_ok_and(|metadata| metadata.is_file());
    if is_sibling
        && file.backing_format == b"qcow2"
        && let Some(backing) = Qcow2File::open(&path)?
        && Labels::parse(&backing)?.is_some_and(|labels| labels.snapshot == Some(base))
    {
        return Ok(Some(backing));
    }
    bail!(
        "{overlay} is an incremental backup, and its backing file {name:?} is not the export of \
         snapshot {base} in the same directory. Put that export there, or name it with `qemu-img \
         rebase -u -F qcow2 -b BASE FILE`. An import of a chain that you have merged or linked needs \
         --trust-references"
    )
}
