//! Why the engine started a request.

use std::ops::Range;

use qvol_core::{Priority, ReplicaId};

use super::{archive::ARCHIVE_ID, map::MissingPage, run::Address, staging::UnsyncedWrite};
use crate::{
    DiskError, FileId, Request,
    flow::{IoClass, StagedWrite},
    io::{ReadSubject, RequestPurpose},
    wal::WalWrite,
};

/// The requests that a part of the engine wants started.
pub type Requests = Vec<(Purpose, Request)>;

pub enum Purpose {
    /// With the addresses that a write beside the WAL covers.
    Wal(WalWrite, Range<Address>),
    Stage(StagingIo),
    Query(QueryIo, Priority),
    Checkpoint(CheckpointIo),
    Space(SpaceIo),
    /// Frees a part of a sparse file.
    Reclaim,
    /// Wakes the event loop.
    Timer,
}

pub enum StagingIo {
    /// `unsynced_file` is set if the write is not durable. `failure_count` is that at its start.
    Write { write: StagedWrite, unsynced_file: Option<FileId>, failure_count: u64 },
    /// With the writes that it covers.
    Sync(Vec<UnsyncedWrite>),
}

pub enum QueryIo {
    Page { page: MissingPage, revision: u64 },
    Data { query_key: usize, replica: ReplicaId, run_indexes: Range<usize> },
}

pub enum CheckpointIo {
    /// `is_garbage` says that no replica depends on the page.
    Page {
        page: MissingPage,
        is_garbage: bool,
    },
    DataWrite(Range<Address>),
    /// Any other write, or a sync.
    Write,
}

pub enum SpaceIo {
    Measure,
    ReadGroup(u64),
    /// Makes room in the file `space` for this many groups.
    ExtendBitmaps(u64),
    Grow {
        regions: Range<u64>,
    },
    Punch {
        region_count: u64,
    },
}

impl Purpose {
    /// Whether the request's `error` may have dropped the device's cache, which all files share.
    pub fn may_have_dropped_cache(&self, error: &DiskError) -> bool {
        match self {
            Self::Query(..)
            | Self::Timer
            | Self::Space(SpaceIo::Measure | SpaceIo::ReadGroup(_)) => false,
            Self::Space(_) | Self::Reclaim => error.may_be_failed_flush(false),
            Self::Wal(..) | Self::Stage(_) | Self::Checkpoint(_) => error.may_be_failed_flush(true),
        }
    }
}

impl RequestPurpose for Purpose {
    fn get_io_class(&self) -> IoClass {
        match self {
            Self::Wal(write, _) => write.get_io_class(),
            Self::Stage(StagingIo::Write { write, .. }) => write.class,
            Self::Stage(StagingIo::Sync(_)) => IoClass::Staged,
            Self::Query(_, priority) => (*priority).into(),
            Self::Checkpoint(_) | Self::Space(_) | Self::Reclaim | Self::Timer => {
                IoClass::WriteBack
            }
        }
    }

    fn get_read_subject(&self, _file: FileId) -> ReadSubject {
        let (replica, is_metadata) = match self {
            Self::Query(QueryIo::Data { replica, .. }, _) => (Some(*replica), false),
            Self::Query(QueryIo::Page { page, .. }, _)
            | Self::Checkpoint(CheckpointIo::Page { page, is_garbage: false }) => {
                (Some(page.subtree.replica).filter(|id| *id != ARCHIVE_ID), true)
            }
            _ => (None, true),
        };
        let is_write_back = matches!(self, Self::Checkpoint(_) | Self::Space(_));
        ReadSubject { replica, is_metadata, is_write_back }
    }
}
