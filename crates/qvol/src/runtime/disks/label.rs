//! The file that says which disk a data directory is, wherever it is mounted.

use std::{io, path::Path};

use qvol_core::Slot;
use qvol_storage::DeviceRecord;
use qvol_transport::credentials::Identity;
use serde::{Deserialize, Serialize};

use crate::runtime::{
    disk::CLUSTER_FILE,
    disk_files::{DiskFile, is_formatted_device},
};

const LABEL_FILE: DiskFile = DiskFile { name: "disk-label", record: DeviceRecord::Label };
/// Of the label and of the table. Version 2 has the disks' ids and the table's generation.
///
/// A release reads the fields that it knows of any version, and writes its own. So a host can roll back,
/// and a later release sees which fields were dropped. Any other change raises the directory's version.
pub const DISK_RECORD_VERSION: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Label {
    /// See [`DISK_RECORD_VERSION`]. Version 1 records none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub format_version: Option<u32>,
    pub host: String,
    /// `None` from the format until a node opens the disk.
    pub slot: Option<Slot>,
    /// See [`qvol_core::HostInfo::generation`].
    #[serde(default)]
    pub generation: u32,
    /// Tells the disks apart that have had one slot. `None` until a node opens the disk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id: Option<LabelId>,
}

/// Random.
pub type LabelId = u64;

#[derive(Clone, Debug, PartialEq)]
pub enum DirectoryContent {
    /// No node has used the directory, or its disk is not mounted.
    Unused,
    /// `qvol format --device` has formatted it, and no node has used it.
    NewDevice,
    /// It is from a release that had one disk, or its label is damaged.
    Unlabeled,
    Labeled(Label),
}

impl DirectoryContent {
    pub fn read(directory: &Path) -> io::Result<Self> {
        let bytes = match LABEL_FILE.read(directory) {
            // Opening the disk reports these with the next step.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound
                        | io::ErrorKind::NotADirectory
                        | io::ErrorKind::PermissionDenied
                ) =>
            {
                Vec::new()
            }
            // A bad sector in the label must not cost the disk.
            Err(_) if CLUSTER_FILE.read(directory).is_ok() => Vec::new(),
            result => result?,
        };
        Ok(match serde_json::from_slice(&bytes) {
            Ok(label) => Self::Labeled(label),
            Err(_) if CLUSTER_FILE.exists(directory) => Self::Unlabeled,
            Err(_) if is_formatted_device(directory) => Self::NewDevice,
            Err(_) => Self::Unused,
        })
    }

    /// Fails if the disk predates the removal of its host: the cluster has since forgotten the
    /// deletions that its replicas missed. `default` is the generation of a disk without a label.
    pub fn check_generation(
        &self,
        directory: &Path,
        identity: &Identity,
        default: u32,
    ) -> anyhow::Result<()> {
        let generation = match self {
            Self::Labeled(label) => label.generation,
            Self::Unlabeled => default,
            Self::Unused | Self::NewDevice => identity.generation,
        };
        anyhow::ensure!(
            generation >= identity.generation,
            "host {} was removed, and can join again only with empty disks; empty {}",
            identity.name,
            directory.display()
        );
        Ok(())
    }

    /// Returns the label, unless the disk is from another host or from before a removal of this one.
    pub fn get_own_label(&self, identity: &Identity) -> Option<&Label> {
        let Self::Labeled(label) = self else { return None };
        ((&label.host, label.generation) == (&identity.name, identity.generation)).then_some(label)
    }

    pub fn get_slot(&self) -> Option<Slot> {
        match self {
            Self::Labeled(label) => label.slot,
            Self::Unused | Self::NewDevice | Self::Unlabeled => None,
        }
    }
}

impl Label {
    pub fn write(&self, directory: &Path) -> anyhow::Result<()> {
        let label = Self { format_version: Some(DISK_RECORD_VERSION), ..self.clone() };
        LABEL_FILE.write(directory, &(serde_json::to_string(&label)? + "\n"))
    }
}
