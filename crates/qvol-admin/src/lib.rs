//! The admin HTTP API, Prometheus metrics, status page, and the API's client.
//!
//! Every report is merged from the hosts' own answers, so it needs no coordination store.
//! `docs/api.md` describes the API.
#![forbid(unsafe_code)]

mod api;
mod authorization;
mod capacity;
mod certificates;
mod client;
mod clones;
mod cluster;
mod command_service;
mod commands;
mod diagnosis;
mod disk_copies;
mod disks;
mod error;
mod frontends;
mod host_samples;
mod images;
mod imports;
mod intents;
mod latency;
mod listener;
mod liveness;
mod maintenance;
mod metrics;
mod mixed_versions;
mod moves;
mod name_mask;
mod names;
mod page;
mod paths;
mod peer_check;
mod policy;
mod problem_groups;
mod quota;
mod recovery;
mod report;
mod risks;
mod selection;
mod server;
mod service;
mod snapshot_commands;
mod snapshots;
mod split_groups;
mod survey;
mod surveyed_volume;
mod tenant_access;
mod tenant_locks;
mod tenant_quotas;
mod tenants;
mod uri;
mod usage;
mod volume_lookup;
mod voter_watch;
mod writer_commands;
mod writer_reports;

pub use authorization::AUDIT_LOG_TARGET;
pub use capacity::{CapacityReport, DiskAddress, MoveReport, RebalanceReport, SpaceReport};
pub use certificates::{CertificateReport, ConnectedClient};
pub use client::Client;
pub use clones::{CloneReport, CloneRequest};
pub use commands::{CommandReport, CommandRequest, RequestedAction, VolumeVersion};
pub use diagnosis::{diagnose_drain, diagnose_volume};
pub use disks::{AddDiskRequest, DiskFillReport, DiskState, HostDiskReport};
pub use error::*;
pub use images::{
    ImageCopyReport, ImageReport, ImageSubject, PublicationReport, PublicationRequest,
};
pub use imports::ImportReport;
pub use policy::{HostVersion, UpgradeReport};
pub use problem_groups::{ProblemGroup, group_problems};
pub use recovery::{AbandonmentPlan, CopyReport, RecoveryPlan, RecoveryReport};
pub use report::*;
pub use server::{FutureListener, Seed, ServerOptions, serve};
pub use snapshot_commands::has_unfinished_import;
pub use snapshots::{ChangePage, ChangedExtent, RevertRequest, SnapshotReport, SnapshotRequest};
pub use tenants::{QuotaRequest, TenantReport};
pub use uri::{Bus, Endpoint, GuestDisk, GuestExport, format_disk_serial, format_guest_id};
pub use usage::*;
pub use writer_commands::{HandoverReport, MigrationPlan};
