//! `qvol pin` and `qvol unpin`: whether the node's files can be deleted or moved.

use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use qvol_storage::{MAPPED_DIRECTORY, is_block_device, pin_files, unpin_files};
use qvol_transport::credentials::{Credentials, Identity, Role};

use super::print_text;
use crate::{config::Config, runtime::disks::DiskSet};

/// A new or upgraded disk waits for up to this long before it serves.
const WATCH_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct PinArgs {
    /// Keep running, and pin each disk as soon as the node has created its files
    #[arg(long)]
    watch: bool,
    #[command(flatten)]
    host: HostArgs,
}

#[derive(clap::Args)]
struct HostArgs {
    /// The directory of the host certificate, which names the node [default: credentials/host]
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct UnpinArgs {
    /// Only this data directory, such as that of a removed disk
    #[arg(value_name = "DIR")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    host: HostArgs,
}

impl PinArgs {
    pub fn pin_disks(self, config: &Config) -> anyhow::Result<()> {
        let identity = self.host.load_identity(config)?;
        if !self.watch {
            return run_on_each(&list_data_directories(config, &identity), pin_disk);
        }
        // Each directory has a thread, since it can hang. Dropping its sender ends the thread.
        let mut senders = BTreeMap::new();
        // A reload of the node can add a disk, and does not restart this process.
        let (mut text, mut reloaded) = (String::new(), None);
        loop {
            if let Some(current) = fs::read_to_string(&config.path).ok().filter(|it| *it != text) {
                reloaded = Config::parse(&current, &config.path).ok().or(reloaded);
                text = current;
            }
            let directories = list_data_directories(reloaded.as_ref().unwrap_or(config), &identity);
            senders.retain(|directory, _| directories.contains(directory));
            for directory in directories {
                senders.entry(directory.clone()).or_insert_with(|| {
                    let (sender, receiver) = mpsc::channel();
                    thread::spawn(move || retry_pinning(&directory, &receiver));
                    sender
                });
            }
            thread::sleep(WATCH_INTERVAL);
        }
    }
}

impl HostArgs {
    fn load_identity(&self, config: &Config) -> anyhow::Result<Identity> {
        let credentials = match &self.credentials {
            Some(directory) => Credentials::load(directory)?,
            None => config.load_credentials(Role::Host)?,
        };
        Ok(credentials.get_identity())
    }
}

/// The node's user can write the table of the added disks. That only lets it have a directory pinned
/// that holds all the files of a disk, see [`pin_files`].
fn list_data_directories(config: &Config, identity: &Identity) -> Vec<PathBuf> {
    DiskSet::load(config.get_node(&identity.name), identity, false).list_paths().into()
}

fn pin_disk(directory: &Path) -> anyhow::Result<()> {
    let path = directory.display();
    if is_block_device(directory) {
        return print_text(format!("{path} is a device, which needs no pinning."));
    }
    let is_pinned = pin_files(directory).with_context(|| {
        format!("cannot pin {path}, which takes root, and a file system such as XFS or ext4")
    })?;
    ensure!(is_pinned, "no node has opened {path} yet; check that its disk is mounted");
    print_text(format!("{path} is pinned until `qvol unpin`."))
}

/// Runs until `directory` is pinned, or `cancellation` is disconnected. Prints each new error.
fn retry_pinning(directory: &Path, cancellation: &Receiver<()>) {
    let mut last_message = String::new();
    loop {
        // `qvol format` has yet to change the owner, which a pinned directory refuses.
        let is_roots = directory.join(MAPPED_DIRECTORY).metadata().is_ok_and(|it| it.uid() == 0);
        let message = match is_roots {
            true => format!("{} belongs to root; run `qvol format`", directory.display()),
            false => match pin_disk(directory) {
                Ok(()) => return,
                Err(error) => format!("{error:#}"),
            },
        };
        if message != last_message {
            eprintln!("{message}");
            last_message = message;
        }
        if cancellation.recv_timeout(WATCH_INTERVAL) != Err(RecvTimeoutError::Timeout) {
            return;
        }
    }
}

impl UnpinArgs {
    pub fn unpin_disks(self, config: &Config) -> anyhow::Result<()> {
        let directories = match self.directory {
            Some(directory) => vec![directory],
            None => list_data_directories(config, &self.host.load_identity(config)?),
        };
        run_on_each(&directories, |directory| {
            if is_block_device(directory) {
                return print_text(format!(
                    "{} is a device, and is not pinned.",
                    directory.display()
                ));
            }
            unpin_files(directory)?;
            print_text(format!(
                "{} can be moved or deleted until its node starts.",
                directory.display()
            ))
        })
    }
}

/// Returns the first error. A disk that fails or hangs does not keep `action` from the others.
fn run_on_each(
    directories: &[PathBuf],
    action: impl Fn(&Path) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(directories.iter().map(|it| scope.spawn(|| action(it))));
        threads.into_iter().try_for_each(|it| it.join().expect("`action` does not panic"))
    })
}
