//! Sparse directories that qvol 0.2.0's engine wrote, and a driver that imports them as a shard does.
//!
//! Each lost power under a random load, with large and small writes in its WAL. It has an aged replica
//! [`FIRST`] of 10 MiB with two entries in its tail, a thin replica [`SECOND`], the files of a replica
//! that was just deleted, and a replica that only the WAL knows. `blocks.txt` lists what that engine
//! then read. The data of a block is [`build_data`] of its version.

use std::{collections::BTreeMap, fs, ops::Range, os::unix::fs::FileExt, process::Command};

use qvol_core::{
    BLOCK_BYTES, BLOCK_SIZE, BlockContent, BlockRun, IMPORT_CHUNK_BYTES, ImportChunk, LogIndex,
    Query, QueryResult, ReplicaId, Storage,
};
use qvol_storage::{EngineOptions, FileId, SimulatedDisk};
use rangemap::{RangeMap, RangeSet};
use rustix::fs::{SeekFrom, seek};

use crate::{
    files::create_directory,
    harness::{FIRST, Harness, SECOND, TestDisk, build_data},
};

pub const SAMPLE_COUNT: u64 = 3;
const ALL_BLOCKS: Range<u64> = 0..1 << 20;

/// The version of each written block, and whether it holds data.
pub type Versions = RangeMap<u64, (LogIndex, bool)>;

#[derive(Clone)]
pub struct Sample {
    pub disk: SimulatedDisk,
    pub versions: BTreeMap<ReplicaId, Versions>,
}

impl Sample {
    pub fn load(index: u64) -> Self {
        let directory = create_directory();
        let archive = format!("{}/tests/data/aged/aged-{index}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let mut command = Command::new("tar");
        assert!(
            command.args(["-xzf", &archive]).current_dir(&directory).status().unwrap().success()
        );
        let mut disk = SimulatedDisk::new(index, <_>::default());
        for entry in fs::read_dir(&directory).unwrap().map(Result::unwrap) {
            let Ok(id) = entry.file_name().to_str().unwrap().parse() else { continue };
            let (file, mut page) = (fs::File::open(entry.path()).unwrap(), [0; BLOCK_SIZE]);
            let mut offset = 0;
            while let Ok(start) = seek(&file, SeekFrom::Data(offset)) {
                let length = file.read_at(&mut page, start).unwrap();
                if page[..length].iter().any(|byte| *byte != 0) {
                    disk.overwrite_bytes(id, start, &page[..length]);
                }
                offset = start + BLOCK_BYTES;
            }
            disk.overwrite_bytes(id, file.metadata().unwrap().len(), &[]);
        }
        let mut versions = BTreeMap::<_, Versions>::new();
        for line in fs::read_to_string(directory.path().join("blocks.txt")).unwrap().lines() {
            let fields = Vec::from_iter(line.split(' ').map(|field| field.parse().unwrap()));
            let [id, start, count, version, kind]: [u64; 5] = fields.try_into().unwrap();
            versions
                .entry(ReplicaId(id))
                .or_default()
                .insert(start..start + count, (version, kind == 1));
        }
        Self { disk, versions }
    }

    pub fn open(&self) -> Harness {
        Harness::open(self.disk.clone(), EngineOptions::for_simulation())
    }

    /// Returns a block of [`FIRST`] from `start` on that only a sparse file has, with that file.
    pub fn find_sparse_block(&self, start: u64) -> (u64, FileId) {
        let mut harness = self.open();
        harness.checkpoint();
        let files = FileId::list_replica_files(FIRST).map(|file| (file, self.disk.read_file(file)));
        let locate = |block: u64| {
            let &(version, _) = self.versions[&FIRST].get(&block).filter(|it| it.1)?;
            let bytes = build_data(block..block + 1, version).bytes;
            let has_block =
                |it: &&(_, Vec<u8>)| it.1[block as usize * BLOCK_SIZE..].starts_with(&bytes);
            let is_imported = !harness.locate_block(FIRST, block).data.is_empty();
            Some((block, files[1..].iter().find(has_block).filter(|_| !is_imported)?.0))
        };
        (start..).find_map(locate).unwrap()
    }
}

pub fn list_sparse_files(disk: &SimulatedDisk) -> Vec<FileId> {
    let files = disk.list_file_lengths().into_iter().map(|(file, _)| file);
    files.filter(|file| !file.is_mapped()).collect()
}

fn build_scan(blocks: Range<u64>, excluded_versions: RangeSet<LogIndex>, max_bytes: u32) -> Query {
    Query::Changes { blocks, excluded_versions, max_bytes, omits_data: false }
}

impl<D: TestDisk> Harness<D> {
    /// Returns the blocks that are not in `excluded_versions`, as a resync would get them.
    pub fn scan_all(&mut self, id: ReplicaId, excluded_versions: &RangeSet<u64>) -> Vec<BlockRun> {
        let (mut blocks, mut all_runs) = (ALL_BLOCKS, Vec::new());
        while !blocks.is_empty() {
            let result = self.run_query(
                id,
                build_scan(blocks.clone(), excluded_versions.clone(), IMPORT_CHUNK_BYTES),
            );
            let Ok(QueryResult::Changes { runs, next_block }) = result else {
                panic!("{result:?}")
            };
            all_runs.extend(runs);
            blocks.start = next_block;
        }
        all_runs
    }

    #[track_caller]
    pub fn assert_versions(&mut self, expected: &BTreeMap<ReplicaId, Versions>) {
        assert_eq!(self.damaged, []);
        assert!(self.list_replicas().iter().eq(expected.keys()));
        for (id, versions) in expected {
            assert_eq!(verify_runs(&self.scan_all(*id, &RangeSet::new())), *versions, "of {id}");
        }
    }

    pub fn import_all(&mut self) {
        let mut driver = Driver::default();
        for _ in 0..100_000 {
            if !driver.advance(self) {
                return self.checkpoint();
            }
            self.run_step();
        }
        panic!(
            "the import is stuck at {:?}",
            [FIRST, SECOND].map(|id| self.get_import_progress(id))
        );
    }
}

/// Asserts that each of `runs` has the data of its version. Returns their versions.
#[track_caller]
pub fn verify_runs(runs: &[BlockRun]) -> Versions {
    let mut versions = Versions::new();
    for run in runs.iter().filter(|run| run.version > 0) {
        let is_data = run.content != BlockContent::Zero;
        let is_intact =
            || run.content == BlockContent::Data(build_data(run.get_blocks(), run.version));
        assert!(!is_data || is_intact(), "wrong data in {run:?}");
        versions.insert(run.get_blocks(), (run.version, is_data));
    }
    versions
}

/// Imports one chunk after the other, and never blocks.
#[derive(Default)]
pub enum Driver {
    #[default]
    Idle,
    Reading(ReplicaId, u64),
    Staging(ImportChunk),
}

impl Driver {
    const TOKEN: u64 = 7;

    /// Returns whether anything is left to import.
    pub fn advance(&mut self, harness: &mut Harness<impl TestDisk>) -> bool {
        match self {
            Self::Idle => {
                let mut ids = harness.list_replicas().into_iter();
                let next = ids.find_map(|id| Some((id, harness.get_import_progress(id)?)));
                let Some((id, progress)) = next else { return false };
                if progress.max_chunk_bytes > 0 && harness.has_credit() {
                    *self = Self::Reading(id, progress.blocks.start);
                    harness.start_query(
                        Self::TOKEN,
                        id,
                        build_scan(progress.blocks, <_>::default(), progress.max_chunk_bytes),
                    );
                }
            }
            Self::Reading(id, start) => {
                if let Some((_, result)) = harness.results.pop_if(|it| it.0 == Self::TOKEN) {
                    let Ok(QueryResult::Changes { runs, next_block }) = result else {
                        panic!("{result:?}")
                    };
                    *self = Self::Staging(ImportChunk::new(*id, *start..next_block, runs));
                }
            }
            Self::Staging(chunk) => {
                if chunk.stage_data(&mut harness.engine) {
                    _ = harness.import_blocks(
                        chunk.replica,
                        chunk.blocks.clone(),
                        chunk.runs.clone(),
                    );
                    harness.request_sync();
                    *self = Self::Idle;
                }
            }
        }
        true
    }
}
