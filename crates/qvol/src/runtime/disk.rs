//! Opens and formats a node's data directory.

use std::fs;

use anyhow::{Context, bail, ensure};
use qvol_core::ClusterId;
use qvol_storage::{Engine, FileDisk, OpenError};
use qvol_transport::durable_files;

use crate::{config::NodeConfig, files};

/// Names the cluster whose replicas the directory holds.
pub const CLUSTER_FILE: &str = "cluster-id";

/// Locks and recovers the data directory. With `may_format`, an empty one is formatted first.
pub fn open_storage(
    config: &NodeConfig,
    cluster: ClusterId,
    may_format: bool,
) -> anyhow::Result<Engine<FileDisk>> {
    let directory = &config.data_directory;
    let cluster_path = directory.join(CLUSTER_FILE);
    // A file that does not parse is damaged, which is no reason to keep the replicas from serving.
    let recorded_cluster: Option<ClusterId> =
        fs::read_to_string(&cluster_path).ok().and_then(|text| text.trim().parse().ok());
    if let Some(recorded_cluster) = recorded_cluster {
        ensure!(
            recorded_cluster == cluster,
            "{} names the cluster {recorded_cluster}, but the certificate is for {cluster}; check \
             `data_directory` and the credentials",
            cluster_path.display()
        );
    }
    if may_format {
        durable_files::create_directory(directory, 0o700)
            .with_context(|| format!("cannot create the data directory {}", directory.display()))?;
    }
    let disk = match FileDisk::open(directory, config.get_disk_options(may_format)) {
        Err(error) if matches!(error, OpenError::NotFormatted(_)) || !directory.exists() => bail!(
            "the data directory {} is missing or not formatted; check that its disk is mounted, or, \
             if the disk is new or was wiped, run `qvol format`",
            directory.display()
        ),
        result => result?,
    };
    let engine = Engine::open(disk, config.get_engine_options())?;
    if recorded_cluster.is_none()
        && let Err(error) =
            files::write_atomically(&cluster_path, &format!("{cluster}\n"), files::PUBLIC_MODE)
    {
        tracing::warn!("{error:#}");
    }
    Ok(engine)
}

/// Formats an empty data directory for the service's user, and only checks one that holds data.
pub fn format_if_empty(config: &NodeConfig, cluster: ClusterId) -> anyhow::Result<()> {
    // Its lock keeps a restarting service out until the files are the service's.
    let _engine = open_storage(config, cluster, true)?;
    files::chown_to_service_user(&config.data_directory)
}
