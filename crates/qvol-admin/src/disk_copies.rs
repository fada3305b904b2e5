//! Data directories that may be old backups: what status says, and the operator's declaration.

use qvol_core::{Call, HostCall, HostStatus, MarkerState, ReplicaCondition};

use crate::{
    cluster::{BROADCAST_TIMEOUT, Cluster},
    maintenance::find_host,
    *,
};

pub fn describe_disk(status: &HostStatus) -> DiskReport {
    let copied = status.replicas.iter().filter(|r| r.condition == ReplicaCondition::Copied);
    DiskReport {
        is_available: status.has_all_disks(),
        boot_number: status.boot_number,
        marker: status.marker,
        is_pinned: status.is_pinned,
        copied_replica_count: copied.count(),
    }
}

/// Returns the kind, cause and action of each problem with the disk of the host `name`.
pub fn diagnose_disk(name: &str, disk: &DiskReport) -> Vec<(ProblemKind, String, String)> {
    let copied = (disk.copied_replica_count > 0).then(|| {
        (
            ProblemKind::DiskCopied,
            format!(
                "its data directory was copied without a clean stop, or its marker in \
                 `state_directory` is gone, so {} replicas do not vote",
                disk.copied_replica_count
            ),
            format!(
                "wait for their replacement; if the directory is the original, or the node never ran \
                 after the copy began, run `qvol host declare-exact {name}`"
            ),
        )
    });
    let unwritable = (disk.marker == MarkerState::Unwritable).then(|| {
        (
            ProblemKind::MarkerUnwritable,
            "it cannot save its marker, so its replicas answer nothing".to_owned(),
            "see its log, and make `state_directory` writable".to_owned(),
        )
    });
    copied.into_iter().chain(unwritable).collect()
}

pub async fn declare_copy_exact(
    cluster: &Cluster,
    name: &str,
    request: ExactCopyRequest,
) -> ApiResult<()> {
    let node = find_host(&cluster.get_catalog().await?, name)?;
    tracing::info!(host = name, "admin request: declare the copy exact");
    let ExactCopyRequest { boot_number, slot } = request;
    let call = match slot {
        Some(slot) => HostCall::DeclareDiskExact { slot: qvol_core::Slot(slot), boot_number },
        None => HostCall::DeclareCopyExact { boot_number },
    };
    let result = cluster.call(Call::Host(node, call), BROADCAST_TIMEOUT).await;
    result.map(drop).map_err(|error| ApiError::from_call(&format!("change {name}"), &error))
}
