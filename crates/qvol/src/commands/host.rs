//! `qvol host`: maintenance.

use anyhow::{Context, bail, ensure};
use qvol_admin::{
    Client, ExactCopyRequest, HostReport, HostSelection, ProblemKind, ResyncLimitsRequest,
    StopVerdict, diagnose_drain,
};
use qvol_catalog::IntentKind;

use super::admin::*;
use crate::{config::Config, credentials::connect_client};

/// The host's report in the store can be outdated, or lost with the store.
const UNVERIFIED_DRAIN_EFFECT: &str = "is drained, and is a member of no volume. It could not list its \
    replicas, so keep its disk if it may hold a diverged one (runbook: QvolReplicaDiverged)";

#[derive(clap::Args)]
pub struct HostArgs {
    #[command(subcommand)]
    command: HostCommand,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum HostCommand {
    /// List the hosts by rack
    List,
    /// Move every replica off a host, and admit no new one there
    Drain {
        name: String,
        /// End the drain. Replicas that have moved stay where they are
        #[arg(long)]
        cancel: bool,
        /// Return once the drain is recorded
        #[arg(long, conflicts_with = "cancel")]
        no_wait: bool,
    },
    /// Forget a host that is ok to stop, and revoke its certificates
    ///
    /// This cannot be undone. The name can join again, with empty disks.
    Remove {
        name: String,
        /// Give up its replicas that do not answer, even one that may have the only intact copy of a block
        #[arg(long)]
        discard_last_copies: bool,
    },
    /// Let the replicas of a copied data directory vote again
    ///
    /// Only for a copy that began after the node had stopped, and after which the original was never
    /// used. Declaring an older backup exact loses acknowledged writes.
    DeclareExact {
        name: String,
        /// The disk, if several of the host's were copied
        #[arg(long)]
        slot: Option<u8>,
    },
    /// Exit with 0 if every volume keeps a majority of complete replicas without these hosts
    #[command(arg_required_else_help = true)]
    OkToStop(Selection),
    /// Show or change the resync limits of running hosts (default: all), without the store
    ResyncLimits(ResyncLimitsArgs),
}

#[derive(clap::Args)]
struct Selection {
    #[arg(value_name = "HOST", value_delimiter = ',')]
    nodes: Vec<String>,
    /// Select every host of this rack
    #[arg(long)]
    rack: Option<String>,
}

impl From<Selection> for HostSelection {
    fn from(selection: Selection) -> Self {
        Self { nodes: selection.nodes, rack: selection.rack }
    }
}

#[derive(clap::Args)]
struct ResyncLimitsArgs {
    #[command(flatten)]
    hosts: Selection,
    /// Resyncs that run at once on each host
    #[arg(long, value_name = "COUNT")]
    concurrency: Option<u32>,
    /// Bytes a second while guest latency is normal, such as 500MiB
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    max_rate: Option<u64>,
    /// Bytes a second below which the rate never backs off
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    min_rate: Option<u64>,
    /// Return to the limits in the config
    #[arg(long, conflicts_with_all = ["concurrency", "max_rate", "min_rate"])]
    reset: bool,
}

impl HostArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let (client, output) = (connect_client(config)?, self.output);
        match self.command {
            HostCommand::List => {
                output.print_report(&client.list_hosts()?, |hosts| format_hosts(hosts))
            }
            HostCommand::Drain { name, cancel, no_wait } => {
                client.set_draining(&name, !cancel)?;
                let (host, effect) = match (cancel, no_wait) {
                    (true, _) => {
                        (find_host(&client.list_hosts()?, &name)?, "admits replicas again")
                    }
                    (_, true) => (
                        find_host(&client.list_hosts()?, &name)?,
                        "is draining; see `qvol host list`",
                    ),
                    _ => match wait_for_drain(&client, output, &name)? {
                        host if host.has_listed_replicas() => {
                            (host, "is drained and holds no replica")
                        }
                        host => (host, UNVERIFIED_DRAIN_EFFECT),
                    },
                };
                output.print_report(&host, |_| format!("{name} {effect}"))
            }
            HostCommand::Remove { name, discard_last_copies } => {
                client.remove_host(&name, discard_last_copies)?;
                if config.seeds.contains(&config.get_node(&name).get_peer_address(&name)) {
                    print_warning(format_args!(
                        "{name} is in `seeds`. Replace it there with another host, in the config of every machine."
                    ));
                }
                output.print_report(&serde_json::json!({ "name": name }), |_| {
                    format!("{name} is removed, and its certificates are revoked")
                })
            }
            HostCommand::DeclareExact { name, slot } => {
                let host = find_host(&client.list_hosts()?, &name)?;
                ensure!(host.disk.is_some(), "{name} does not answer; start its node");
                let disk = super::disk::find_copied_disk(&client, &name, slot)?;
                let request =
                    ExactCopyRequest { boot_number: disk.boot_number, slot: Some(disk.slot) };
                client.declare_copy_exact(&name, request)?;
                output.print_report(&find_host(&client.list_hosts()?, &name)?, |_| {
                    format!("{} replicas on {name} vote again", disk.copied_replica_count)
                })
            }
            HostCommand::OkToStop(selection) => {
                let verdict = client.check_stop(&selection.into())?;
                output.print_report(&verdict, format_verdict)?;
                ensure!(
                    verdict.is_ok,
                    "not ok to stop {}; wait until those volumes are healthy, or stop fewer hosts",
                    join_names(&verdict.nodes)
                );
                Ok(())
            }
            HostCommand::ResyncLimits(arguments) => arguments.run(&client, output),
        }
    }
}

impl ResyncLimitsArgs {
    fn run(self, client: &Client, output: Output) -> anyhow::Result<()> {
        if self.reset || self.concurrency.is_some() || self.max_rate.or(self.min_rate).is_some() {
            let report = client.set_resync_limits(&ResyncLimitsRequest {
                hosts: self.hosts.into(),
                reset: self.reset,
                concurrency: self.concurrency,
                max_bytes_per_second: self.max_rate,
                min_bytes_per_second: self.min_rate,
            })?;
            return output.print_broadcast(&report, "resync limits changed");
        }
        let Selection { nodes, rack } = self.hosts;
        let mut hosts = client.list_hosts()?;
        if !nodes.is_empty() || rack.is_some() {
            hosts.retain(|host| nodes.contains(&host.name) || rack.as_ref() == Some(&host.rack));
            ensure!(!hosts.is_empty(), "no such host or rack; see `qvol host list`");
        }
        output.print_report(&hosts, |hosts| {
            let rows = hosts.iter().map(|host| {
                let limits = host.resync_limits;
                let format_rate =
                    |rate: Option<u64>| format_optional(rate, |r| format_size(r) + "/s");
                [
                    host.name.clone(),
                    format_optional(limits, |limits| limits.concurrency.to_string()),
                    format_rate(limits.map(|limits| limits.min_bytes_per_second)),
                    format_rate(limits.map(|limits| limits.max_bytes_per_second)),
                ]
            });
            format_table(["HOST", "CONCURRENCY", "MIN RATE", "MAX RATE"], rows)
        })
    }
}

fn find_host(hosts: &[HostReport], name: &str) -> anyhow::Result<HostReport> {
    let host = hosts.iter().find(|host| host.name == name).cloned();
    host.with_context(|| format!("no host {name:?}; see `qvol host list`"))
}

/// Consecutive surveys that must show a drain as blocked. A host that pauses for a second misses one.
const MIN_BLOCKED_SURVEY_COUNT: u32 = 3;

fn wait_for_drain(client: &Client, output: Output, name: &str) -> anyhow::Result<HostReport> {
    output.print_notice(format_args!(
        "Draining {name}. Interrupting this command does not end the drain; --cancel does."
    ));
    let bar = create_progress_bar(0, "{pos}/{len} replicas")?;

    let mut blocked_count = 0;
    let host = poll_until(|| {
        let hosts = client.list_hosts()?;
        let host = find_host(&hosts, name)?;
        let blocker =
            diagnose_drain(&host, &hosts).filter(|it| it.kind == ProblemKind::DrainBlocked);
        blocked_count = if blocker.is_some() { blocked_count + 1 } else { 0 };
        if let Some(problem) = blocker.filter(|_| blocked_count >= MIN_BLOCKED_SURVEY_COUNT) {
            bail!("{name} cannot finish {}; {}", problem.cause, problem.action);
        }
        ensure!(host.is_draining || host.replica_count == 0, "the drain of {name} was cancelled");
        if host.replica_count == 0 && !host.has_listed_replicas() {
            let mut intents = client.list_intents()?.into_iter();
            let drain = intents.find(|it| it.kind == IntentKind::Drain && it.name == name);
            let diverged = drain.map(|drain| drain.diverged_volumes).unwrap_or_default();
            ensure!(
                diverged.is_empty(),
                "{name} last reported diverged replicas of {}, perhaps with writes that those volumes lack; \
                 keep its disk (runbook: QvolReplicaDiverged)",
                join_names(&diverged)
            );
        }
        let total_count = bar.length().unwrap_or(0).max(host.replica_count as u64);
        bar.set_length(total_count);
        bar.set_position(total_count - host.replica_count as u64);
        Ok((host.replica_count == 0).then_some(host))
    });
    bar.finish_and_clear();
    host
}

fn format_hosts(hosts: &[HostReport]) -> String {
    let rows = hosts.iter().map(|host| {
        [
            host.name.clone(),
            if host.rack.is_empty() { "-".into() } else { host.rack.clone() },
            format_variant(host.state),
            host.replica_count.to_string(),
            host.controller_count.to_string(),
            format_optional(host.free_bytes, format_size),
            format_optional(host.capacity_bytes, format_size),
            format_optional(host.uptime_seconds, format_age),
            host.peer_address.clone(),
            if host.release.is_empty() { "-".into() } else { host.release.clone() },
        ]
    });
    let header = [
        "NAME",
        "RACK",
        "STATE",
        "REPLICAS",
        "CONTROLLERS",
        "FREE",
        "CAPACITY",
        "UPTIME",
        "ADDRESS",
        "RELEASE",
    ];
    format_table(header, rows)
}

fn format_verdict(verdict: &StopVerdict) -> String {
    if !verdict.is_ok {
        let rows = verdict.blockers.iter().map(|item| [item.volume.clone(), item.cause.clone()]);
        return format_table(["VOLUME", "WHY IT NEEDS THESE HOSTS"], rows);
    }
    let mut text = format!("ok to stop {}\n", join_names(&verdict.nodes));
    if !verdict.diverged_volumes.is_empty() {
        let names = join_names(&verdict.diverged_volumes);
        text += &format!("Keep the disks, which have diverged replicas of: {names}\n");
    }
    if !verdict.attached_volumes.is_empty() {
        let names = join_names(&verdict.attached_volumes);
        text += &format!("Clients connected there pause until their node returns: {names}");
    }
    text
}
