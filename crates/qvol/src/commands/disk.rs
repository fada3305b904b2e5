//! `qvol disk`: lists and changes the disks of running hosts.

use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use qvol_admin::{AddDiskRequest, Client, DiskState, HostDiskReport};

use super::admin::*;
use crate::{config::Config, credentials::connect_client};

const OPEN_TIMEOUT: Duration = Duration::from_secs(30);
/// A drain that moves nothing for this long says what it may be waiting for.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct DiskArgs {
    #[command(subcommand)]
    command: DiskCommand,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum DiskCommand {
    /// List the disks of all hosts
    List,
    /// Keep replicas in an empty directory, or on a formatted device, of a running host
    Add {
        host: String,
        /// An absolute path on that host
        path: String,
    },
    /// Move every replica off a disk, which may have failed, and admit no new one there
    Drain {
        host: String,
        slot: u8,
        /// End the drain. Replicas that have moved, or are moving, do not return
        #[arg(long)]
        cancel: bool,
        /// Return once the host has recorded the drain
        #[arg(long, conflicts_with = "cancel")]
        no_wait: bool,
    },
    /// Close and forget a disk that holds no replica. This deletes no file
    Remove {
        host: String,
        slot: u8,
        /// Give up its retained replicas that do not answer. Each may have the only intact copy of a block
        #[arg(long)]
        discard_last_copies: bool,
    },
}

impl DiskArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let (client, output) = (connect_client(config)?, self.output);
        match self.command {
            DiskCommand::List => output.print_report(&client.list_disks()?, |it| format_disks(it)),
            DiskCommand::Add { host, path } => {
                let slot = client.add_disk(&host, &AddDiskRequest { path: path.clone() })?;
                output.print_report(&wait_until_open(&client, &host, slot)?, |_| {
                    format!("{path} is disk {slot} of {host}.")
                })
            }
            DiskCommand::Drain { host, slot, cancel, no_wait } => {
                client.set_disk_draining(&host, slot, !cancel)?;
                let (disk, effect) = match (cancel, no_wait) {
                    (true, _) => (find_disk(&client, &host, slot)?, "admits replicas again"),
                    (_, true) => {
                        (find_disk(&client, &host, slot)?, "is draining; see `qvol disk list`")
                    }
                    _ => (wait_for_drain(&client, output, &host, slot)?, "is drained"),
                };
                output.print_report(&disk, |_| format!("disk {slot} of {host} {effect}"))
            }
            DiskCommand::Remove { host, slot, discard_last_copies } => {
                client.remove_disk(&host, slot, discard_last_copies)?;
                let report = serde_json::json!({ "host": host, "slot": slot, "state": "removed" });
                output.print_report(&report, |_| format!("disk {slot} of {host} is removed"))
            }
        }
    }
}

fn find_disk(client: &Client, host: &str, slot: u8) -> anyhow::Result<HostDiskReport> {
    let disk = client.list_disks()?.into_iter().find(|it| it.host == host && it.slot == slot);
    disk.with_context(|| format!("{host} has no disk {slot}; see `qvol disk list`"))
}

fn wait_until_open(client: &Client, host: &str, slot: u8) -> anyhow::Result<HostDiskReport> {
    let deadline = Instant::now() + OPEN_TIMEOUT;
    poll_until(|| {
        let disk = find_disk(client, host, slot)?;
        if !matches!(disk.state, DiskState::Opening | DiskState::Unreachable) {
            return Ok(Some(disk));
        }
        if Instant::now() > deadline {
            let cause = disk.error.unwrap_or_else(|| "see `qvol status`".into());
            bail!("disk {slot} of {host} was added, but is not open yet: {cause}");
        }
        Ok(None)
    })
}

fn wait_for_drain(
    client: &Client,
    output: Output,
    host: &str,
    slot: u8,
) -> anyhow::Result<HostDiskReport> {
    output.print_notice(format_args!(
        "Draining disk {slot} of {host}. Interrupting this command does not end the drain; --cancel does."
    ));
    let bar = create_progress_bar(0, "{pos}/{len} replicas")?;
    let (mut last_count, mut notice_time) = (0, None);
    let disk = poll_until(|| {
        let disk = find_disk(client, host, slot)?;
        let has_answered = disk.state != DiskState::Unreachable;
        ensure!(
            disk.is_draining || !has_answered,
            "the drain of disk {slot} of {host} was cancelled"
        );
        let count = disk.replica_count as u64;
        if std::mem::replace(&mut last_count, count) != count {
            notice_time = Some(Instant::now() + PROGRESS_TIMEOUT);
        } else if notice_time.take_if(|time| *time < Instant::now()).is_some() {
            print_warning(
                "No replica has left in a minute. `qvol status` lists the resyncs; without any, check \
                 that the volumes have a majority, and that another disk has space.",
            );
        }
        let total_count = bar.length().unwrap_or(0).max(count);
        bar.set_length(total_count);
        bar.set_position(total_count - count);
        Ok((count == 0 && has_answered).then_some(disk))
    });
    bar.finish_and_clear();
    disk
}

/// Returns the disk of `host` that has copied replicas, which must be unique unless `slot` names it.
pub(super) fn find_copied_disk(
    client: &Client,
    host: &str,
    slot: Option<u8>,
) -> anyhow::Result<HostDiskReport> {
    let mut disks = client.list_disks()?;
    disks.retain(|it| {
        it.host == host && it.copied_replica_count > 0 && slot.is_none_or(|slot| slot == it.slot)
    });
    let slots = Vec::from_iter(disks.iter().map(|disk| disk.slot.to_string()));
    ensure!(
        slots.len() < 2,
        "the disks {} of {host} were copied; pass --slot for each that is exact",
        join_names(&slots)
    );
    disks.pop().with_context(|| {
        format!(
            "no replica on {host} waits for this; a disk that is known to lack writes cannot be \
             declared exact, see `qvol status`"
        )
    })
}

fn format_disks(disks: &[HostDiskReport]) -> String {
    let rows = disks.iter().map(|disk| {
        [
            disk.host.clone(),
            disk.slot.to_string(),
            format_variant(disk.state),
            disk.replica_count.to_string(),
            format_optional(disk.free_bytes, format_size),
            format_optional(disk.capacity_bytes, format_size),
            format_optional(disk.path.clone(), |path| path),
        ]
    });
    format_table(["HOST", "SLOT", "STATE", "REPLICAS", "FREE", "CAPACITY", "PATH"], rows)
}
