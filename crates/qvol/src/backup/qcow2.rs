//! Reads the header and the tables of one qcow2 file, as QEMU's `docs/interop/qcow2.rst` defines them.
//!
//! QEMU opens a file together with its whole chain, which takes quadratic time, and crashes near 900 files.

use std::{
    ffi::OsString,
    fs::File,
    io::{Read, Seek, SeekFrom},
    ops::Range,
    os::unix::{ffi::OsStringExt, fs::FileExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use miniz_oxide::inflate::{TINFLStatus, decompress_to_vec_with_limit};
use ruzstd::decoding::StreamingDecoder;

const MAGIC: &[u8] = b"QFI\xfb";
const HEADER_BYTES: u64 = 104;
const VERSION_2_HEADER_BYTES: u64 = 72;
const DATA_FILE_FEATURE: u64 = 1 << 2;
/// The only type of compression besides deflate.
const ZSTD_FEATURE: u64 = 1 << 3;
const SUBCLUSTER_FEATURE: u64 = 1 << 4;
const BACKING_FORMAT_EXTENSION: u64 = 0xe279_2aca;
const BITMAPS_EXTENSION: u64 = 0x2385_2875;
const BITMAP_HEADER_BYTES: usize = 24;
const OFFSET_MASK: u64 = 0x00ff_ffff_ffff_fe00;
const COMPRESSED_FLAG: u64 = 1 << 62;
const ZERO_FLAG: u64 = 1;
const SUBCLUSTER_COUNT: u64 = 32;
/// QEMU's limit for the L1 table, which is the largest structure.
const MAX_STRUCTURE_BYTES: u64 = 32 << 20;

/// What a file holds for a range of the disk. It leaves the other ranges to its backing file.
#[derive(Clone, Copy)]
pub enum Content {
    Zero,
    Data {
        file_offset: u64,
    },
    /// The offsets are those of the whole cluster. Its data may end before `file_end`, as may the file.
    Compressed {
        file_offset: u64,
        file_end: u64,
    },
}

pub struct Qcow2File {
    pub path: PathBuf,
    pub size_bytes: u64,
    pub backing_name: Option<PathBuf>,
    pub backing_format: Vec<u8>,
    pub bitmap_names: Vec<String>,
    file: File,
    cluster_bits: u64,
    features: u64,
    l1_offset: u64,
    l1_entry_count: u64,
}

fn parse_integer(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |value, byte| value << 8 | u64::from(*byte))
}

pub fn describe_damage(path: &Path) -> String {
    format!("{} is truncated or damaged", path.display())
}

impl Qcow2File {
    /// Returns `None` if `path` is no qcow2 file.
    pub fn open(path: &Path) -> anyhow::Result<Option<Self>> {
        let context = || format!("cannot read {}", path.display());
        let (file, mut header) = (File::open(path).with_context(context)?, [0; HEADER_BYTES as _]);
        match file.read_exact_at(&mut header, 0) {
            Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => return Ok(None),
            result => result.with_context(context)?,
        }
        let get_field = |range: Range<usize>| parse_integer(&header[range]);
        let (features, header_bytes) = match get_field(4..8) {
            2 if header.starts_with(MAGIC) => (0, VERSION_2_HEADER_BYTES),
            3 if header.starts_with(MAGIC) => (get_field(72..80), get_field(100..104)),
            _ => return Ok(None),
        };
        let mut image = Self {
            path: path.to_owned(),
            size_bytes: get_field(24..32),
            backing_name: None,
            backing_format: Vec::new(),
            bitmap_names: Vec::new(),
            file,
            cluster_bits: get_field(20..24),
            features,
            l1_offset: get_field(40..48) & OFFSET_MASK,
            l1_entry_count: get_field(36..40),
        };
        ensure!(
            (9..=21).contains(&image.cluster_bits)
                && image.size_bytes <= i64::MAX as u64
                && image.size_bytes.div_ceil(image.get_table_span()) <= image.l1_entry_count,
            describe_damage(path)
        );
        let (name_offset, name_length) = (get_field(8..16), get_field(16..20));
        let mut extensions_end = 1 << image.cluster_bits;
        if name_offset != 0 && name_length != 0 {
            let name = image.read_structure(name_offset, name_length)?;
            image.backing_name = Some(OsString::from_vec(name).into());
            extensions_end = name_offset.min(extensions_end);
        }
        image.read_extensions(header_bytes..extensions_end)?;
        Ok(Some(image))
    }

    fn read_extensions(&mut self, mut range: Range<u64>) -> anyhow::Result<()> {
        while !range.is_empty() {
            let header = self.read_structure(range.start, 8)?;
            let (offset, length) = (range.start + 8, parse_integer(&header[4..]));
            match parse_integer(&header[..4]) {
                0 => break,
                BACKING_FORMAT_EXTENSION => {
                    self.backing_format = self.read_structure(offset, length)?;
                }
                BITMAPS_EXTENSION => {
                    let fields = self.read_structure(offset + 8, 16)?;
                    let (length, offset) = fields.split_at(8);
                    let directory =
                        self.read_structure(parse_integer(offset), parse_integer(length))?;
                    self.bitmap_names = parse_bitmap_names(&directory)
                        .with_context(|| describe_damage(&self.path))?;
                }
                _ => {}
            }
            range.start = offset + length.next_multiple_of(8);
        }
        Ok(())
    }

    pub fn has_data_file(&self) -> bool {
        self.features & DATA_FILE_FEATURE != 0
    }

    fn has_subclusters(&self) -> bool {
        self.features & SUBCLUSTER_FEATURE != 0
    }

    /// Returns the size of the smallest range that has a [`Content`] of its own.
    pub fn get_granularity(&self) -> u64 {
        (1 << self.cluster_bits) / if self.has_subclusters() { SUBCLUSTER_COUNT } else { 1 }
    }

    fn get_entry_bytes(&self) -> u64 {
        if self.has_subclusters() { 16 } else { 8 }
    }

    /// Returns how many bytes of the disk one L2 table maps.
    fn get_table_span(&self) -> u64 {
        (1 << (2 * self.cluster_bits)) / self.get_entry_bytes()
    }

    pub fn read_data(&self, buffer: &mut [u8], offset: u64) -> anyhow::Result<()> {
        self.file.read_exact_at(buffer, offset).with_context(|| describe_damage(&self.path))
    }

    /// Reads the disk from `offset` on, where the file has only compressed clusters.
    pub fn read_compressed(&self, buffer: &mut [u8], offset: u64) -> anyhow::Result<()> {
        let (cluster_bytes, end) = (1 << self.cluster_bits, offset + buffer.len() as u64);
        let clusters = offset - offset % cluster_bytes..end.next_multiple_of(cluster_bytes);
        let (file_bytes, mut output) = ((&self.file).seek(SeekFrom::End(0))?, Vec::new());
        self.visit_extents(clusters, |range, content| {
            if let Content::Compressed { file_offset, file_end } = content
                && range.start % cluster_bytes == 0
            {
                let length = file_end.min(file_bytes).saturating_sub(file_offset);
                let cluster = self.decompress_cluster(&self.read_structure(file_offset, length)?);
                output.extend(cluster.with_context(|| describe_damage(&self.path))?);
            }
            Ok(())
        })?;
        let mut data = output.get((offset % cluster_bytes) as usize..).unwrap_or_default();
        data.read_exact(buffer).with_context(|| describe_damage(&self.path))
    }

    /// As in QEMU, the stream need not end with the cluster.
    fn decompress_cluster(&self, input: &[u8]) -> Option<Vec<u8>> {
        let length = 1 << self.cluster_bits;
        let mut cluster = Vec::new();
        if self.features & ZSTD_FEATURE != 0 {
            StreamingDecoder::new(input)
                .ok()?
                .take(length as u64)
                .read_to_end(&mut cluster)
                .ok()?;
        } else {
            cluster = match decompress_to_vec_with_limit(input, length) {
                Err(error) if error.status == TINFLStatus::HasMoreOutput => error.output,
                result => result.ok()?,
            };
        }
        (cluster.len() == length).then_some(cluster)
    }

    fn read_structure(&self, offset: u64, length: u64) -> anyhow::Result<Vec<u8>> {
        ensure!(length <= MAX_STRUCTURE_BYTES, describe_damage(&self.path));
        let mut buffer = vec![0; length as usize];
        self.read_data(&mut buffer, offset).map(|()| buffer)
    }

    /// Visits each cluster or subcluster that the file holds in `range`, in order. `range` starts at a
    /// cluster's boundary, and ends at one or at the disk's end.
    pub fn visit_extents(
        &self,
        range: Range<u64>,
        mut visit: impl FnMut(Range<u64>, Content) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let (end, span) = (range.end.min(self.size_bytes), self.get_table_span());
        if range.start >= end {
            return Ok(());
        }
        let (cluster_bytes, entry_bytes) = (1 << self.cluster_bits, self.get_entry_bytes());
        let (first_index, granularity) = (range.start / span, self.get_granularity());
        let l1_bytes = 8 * (end.div_ceil(span) - first_index);
        let l1_entries = self.read_structure(self.l1_offset + 8 * first_index, l1_bytes)?;
        for (index, l1_entry) in (first_index..).zip(l1_entries.as_chunks().0) {
            let table_offset = u64::from_be_bytes(*l1_entry) & OFFSET_MASK;
            if table_offset == 0 {
                continue;
            }
            let start = range.start.max(index * span);
            let cluster_count = (end.min((index + 1) * span) - start).div_ceil(cluster_bytes);
            let offset = table_offset + start % span / cluster_bytes * entry_bytes;
            let entries = self.read_structure(offset, cluster_count * entry_bytes)?;
            let offsets = (start..end).step_by(cluster_bytes as usize);
            for (offset, entry) in offsets.zip(entries.chunks(entry_bytes as usize)) {
                let parts = (offset..end.min(offset + cluster_bytes)).step_by(granularity as usize);
                for (part_index, start) in (0..).zip(parts) {
                    if let Some(content) = self.parse_entry(entry, part_index) {
                        visit(start..end.min(start + granularity), content)?;
                    }
                }
            }
        }
        Ok(())
    }

    fn parse_entry(&self, entry: &[u8], subcluster_index: u64) -> Option<Content> {
        let (descriptor, bitmap) = (parse_integer(&entry[..8]), parse_integer(&entry[8..]));
        if descriptor & COMPRESSED_FLAG != 0 {
            let (fields, offset_bits) = (descriptor % COMPRESSED_FLAG, 70 - self.cluster_bits);
            let (offset, sector_count) = (fields % (1 << offset_bits), (fields >> offset_bits) + 1);
            let file_end = (offset / 512 + sector_count) * 512;
            return Some(Content::Compressed { file_offset: offset, file_end });
        }
        let offset = descriptor & OFFSET_MASK;
        let (is_zero, has_data) = match self.has_subclusters() {
            true => {
                let bits = bitmap >> subcluster_index;
                (bits >> SUBCLUSTER_COUNT & 1 != 0, bits & 1 != 0)
            }
            false => (descriptor & ZERO_FLAG != 0, offset != 0),
        };
        let file_offset = offset + subcluster_index * self.get_granularity();
        if is_zero {
            Some(Content::Zero)
        } else {
            has_data.then_some(Content::Data { file_offset })
        }
    }
}

fn parse_bitmap_names(mut directory: &[u8]) -> Option<Vec<String>> {
    let mut names = Vec::new();
    while !directory.is_empty() {
        let header = directory.get(..BITMAP_HEADER_BYTES)?;
        let start = BITMAP_HEADER_BYTES + parse_integer(&header[20..24]) as usize;
        let end = start + parse_integer(&header[18..20]) as usize;
        let name = directory.get(start..end).filter(|name| !name.is_empty())?;
        names.push(String::from_utf8_lossy(name).into_owned());
        directory = directory.get(end.next_multiple_of(8)..)?;
    }
    Some(names)
}
