//! `qvol image`.

use std::time::{Duration, Instant};

use anyhow::bail;
use qvol_admin::{
    ApiError, Client, ErrorKind, HostState, ImageReport, ImageSubject, PublicationReport,
    PublicationRequest,
};

use super::{
    admin::*,
    snapshot::{SnapshotPath, parse_path},
};
use crate::{backup::tools::Tools, config::Config, credentials::connect_client};

/// A publication that has copied nothing for this long fails.
const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct ImageArgs {
    #[command(subcommand)]
    command: ImageCommand,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Subcommand)]
enum ImageCommand {
    /// Copy a snapshot's image to hosts ahead of its clones, and wait until they have it
    Publish {
        #[arg(value_name = "VOLUME/SNAPSHOT", value_parser = parse_path)]
        snapshot: SnapshotPath,
        /// How many hosts must hold it; `all` is every reachable host that is not draining
        #[arg(long, value_name = "N|all", default_value = "3", value_parser = parse_host_count)]
        hosts: HostCount,
    },
    /// Publish a snapshot's image, and let every tenant list and clone it
    Share {
        #[arg(value_name = "VOLUME/SNAPSHOT", value_parser = parse_path)]
        snapshot: SnapshotPath,
    },
    /// Stop sharing an image. Its clones keep their data
    Unshare {
        /// With SNAPSHOT:ID, VOLUME may be down or deleted
        #[arg(value_name = "VOLUME/SNAPSHOT", value_parser = parse_path)]
        snapshot: SnapshotPath,
    },
    /// List images, with their copies and the replicas of their clones
    List,
    /// Free an image that no clone needs now, which otherwise happens within a day
    Delete {
        /// VOLUME/SNAPSHOT, or the image's id
        image: String,
    },
}

#[derive(Clone, Copy)]
enum HostCount {
    All,
    Exactly(usize),
}

fn parse_host_count(text: &str) -> Result<HostCount, &'static str> {
    match text.parse() {
        Ok(count @ 1..) => Ok(HostCount::Exactly(count)),
        _ if text == "all" => Ok(HostCount::All),
        _ => Err("expected a positive number, or `all`"),
    }
}

impl ImageArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        let (client, output) = (connect_client(config)?, self.output);
        match self.command {
            ImageCommand::Publish { snapshot, hosts } => {
                let host_count = match hosts {
                    HostCount::Exactly(count) => count,
                    HostCount::All => count_usable_hosts(&client)?,
                };
                let report = publish_image(&client, &snapshot, host_count, output)?;
                output.print_report(&report, |PublicationReport { subject, hosts, .. }| {
                    let path = format_path(subject);
                    format!("{path} (image {}) is on {}", subject.id, join_names(hosts))
                })
            }
            ImageCommand::Share { snapshot } => {
                let report = publish_image(&client, &snapshot, qvol_core::REPLICA_COUNT, output)?;
                let (volume, snapshot) = report.subject.to_selectors();
                let subject = client.set_image_shared(&volume, &snapshot, true)?;
                output.print_report(&subject, |it| {
                    format!("every tenant can clone {}", format_path(it))
                })
            }
            ImageCommand::Unshare { snapshot: (volume, snapshot) } => {
                let subject = client.set_image_shared(&volume, &snapshot, false)?;
                output.print_report(&subject, |it| format!("{} is not shared", format_path(it)))
            }
            ImageCommand::List => {
                output.print_report(&client.list_images()?, |images| format_images(images))
            }
            ImageCommand::Delete { image } => {
                let subject = select_image(client.list_images()?, &image)?;
                let effect = format!("deleted the image of {}", format_path(&subject));
                output.print_broadcast(&client.delete_image(subject.id)?, &effect)
            }
        }
    }
}

fn count_usable_hosts(client: &Client) -> anyhow::Result<usize> {
    Ok(client
        .list_hosts()?
        .iter()
        .filter(|host| host.state != HostState::Unreachable && !host.is_draining)
        .count())
}

fn publish_image(
    client: &Client,
    (volume, snapshot): &SnapshotPath,
    host_count: usize,
    output: Output,
) -> anyhow::Result<PublicationReport> {
    let request = PublicationRequest { host_count: Some(host_count) };
    let report = client.publish_image(volume, snapshot, request)?;
    let (volume, snapshot) = report.subject.to_selectors();
    wait_for_publication(
        client,
        report,
        || client.publish_image(&volume, &snapshot, request),
        output,
    )
}

/// Repeats `advance` until its report is complete, and shows the progress. A signal cancels that.
pub fn wait_for_publication(
    client: &Client,
    mut report: PublicationReport,
    advance: impl Fn() -> Result<PublicationReport, ApiError>,
    output: Output,
) -> anyhow::Result<PublicationReport> {
    if report.is_complete {
        return Ok(report);
    }
    let (tools, subject) = (Tools::new()?, report.subject.clone());
    output.print_notice(format_args!("copying the image of {}", format_path(&subject)));
    let bar = create_progress_bar(subject.size_bytes, "{percent}%")?;
    let bar = if output.json { indicatif::ProgressBar::hidden() } else { bar };
    let (mut progressed_at, mut last_error) = (Instant::now(), None);
    while !report.is_complete {
        bar.set_position(report.copied_bytes);
        if let Err(error) = tools.check_interruption() {
            client.cancel_publication(subject.id)?;
            return Err(error.context("cancelled the publication"));
        }
        if progressed_at.elapsed() > STALL_TIMEOUT {
            return Err(last_error
                .unwrap_or_else(|| ApiError {
                    kind: ErrorKind::Unavailable,
                    message: format!(
                        "the copies have not advanced for {STALL_TIMEOUT:?}, and {} \
                     hosts have the image; see `qvol status`, and repeat the command to resume",
                        report.hosts.len()
                    ),
                    outcome: None,
                })
                .into());
        }
        match advance() {
            Ok(next) => {
                if next.copied_bytes != report.copied_bytes {
                    progressed_at = Instant::now();
                }
                (report, last_error) = (next, None);
            }
            // The node that was asked may have stopped, and any other resumes.
            Err(error) if error.kind == ErrorKind::Unavailable => {
                last_error = Some(error);
                std::thread::sleep(RETRY_DELAY);
            }
            Err(error) => {
                if error.kind == ErrorKind::NotFound {
                    // The partial copies would otherwise notice the deletion a minute later.
                    _ = client.cancel_publication(subject.id);
                }
                return Err(error.into());
            }
        }
    }
    bar.finish_and_clear();
    tools.restore_signals()?;
    Ok(report)
}

fn select_image(images: Vec<ImageReport>, text: &str) -> anyhow::Result<ImageSubject> {
    let path =
        text.contains('/').then(|| parse_path(text)).transpose().map_err(ApiError::invalid)?;
    let is_selected = |it: &ImageSubject| match &path {
        Some((volume, snapshot)) => {
            (&volume.name, &snapshot.name) == (&it.volume, &it.snapshot)
                && volume.id.is_none_or(|id| id == it.volume_id)
                && snapshot.id.is_none_or(|id| id == it.snapshot_id)
        }
        None => text.parse() == Ok(it.id),
    };
    match &Vec::from_iter(images.into_iter().map(|it| it.subject).filter(is_selected))[..] {
        [subject] => Ok(subject.clone()),
        [] => bail!(ApiError {
            kind: ErrorKind::NotFound,
            message: format!("no image {text:.200?}; see `qvol image list`"),
            outcome: None
        }),
        _ => bail!(ApiError::refused(format!("several images are of {text}; pass the image's id"))),
    }
}

pub fn format_path(subject: &ImageSubject) -> String {
    format!("{}/{}", subject.volume, subject.snapshot)
}

fn format_images(images: &[ImageReport]) -> String {
    let rows =
        images.iter().map(|ImageReport { subject, data_bytes, copies, is_shared, .. }| {
            let whole_count = copies.iter().filter(|copy| copy.is_whole).count();
            let corrupt_count = copies.iter().filter(|copy| copy.corrupt_block_count > 0).count();
            let mut copy_counts = whole_count.to_string();
            for (count, label) in
                [(copies.len() - whole_count, "partial"), (corrupt_count, "in repair")]
            {
                if count > 0 {
                    copy_counts += &format!(", {count} {label}");
                }
            }
            [
                format!("{}:{}", format_path(subject), subject.snapshot_id),
                subject.id.to_string(),
                format_size(subject.size_bytes),
                format_optional(*data_bytes, format_size),
                copy_counts,
                copies.iter().map(|copy| copy.replica_count).sum::<usize>().to_string(),
                if *is_shared { "yes" } else { "no" }.to_owned(),
            ]
        });
    format_table(["SNAPSHOT", "IMAGE", "SIZE", "DATA", "COPIES", "REPLICAS", "SHARED"], rows)
}
