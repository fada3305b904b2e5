//! `qvol invite` and `qvol join`: carry the config and a new certificate from the CA to a host.

use std::{
    collections::BTreeMap,
    io::{self, IsTerminal, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use qvol_transport::credentials::{
    CA_CERTIFICATE_FILE, CERTIFICATE_FILE, Credentials, KEY_FILE, Role, install_key_pair,
    is_outdated,
};
use serde::{Deserialize, Serialize};
use toml_edit::{DocumentMut, Item, Table, value};

use super::{format::FormatArgs, print_text};
use crate::{
    config::{self, Config},
    credentials::{connect_client, open_authority, read_identity},
    files::{self, PRIVATE_MODE, PUBLIC_MODE},
    runtime::disk,
    store_files,
};

const FORMAT_VERSION: u32 = 1;
const MAX_INVITATION_BYTES: u64 = 16 << 20;
/// A new cluster has no node that could answer.
const GENERATION_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);
const CREDENTIAL_FILES: [&str; 3] = [CA_CERTIFICATE_FILE, KEY_FILE, CERTIFICATE_FILE];

/// Contains private keys.
#[derive(Deserialize, Serialize)]
struct Invitation {
    format_version: u32,
    config: String,
    /// By file name.
    credentials: BTreeMap<String, String>,
    /// In the order of [`config::StoreConfig::list_tls_files`].
    store_tls_files: Vec<String>,
}

#[derive(clap::Args)]
pub struct InviteArgs {
    /// The node's name, which stays the same for as long as it holds replicas
    name: String,
    /// Record this rack label for the host in the config
    #[arg(long)]
    rack: Option<String>,
    /// Record the DNS name or IP address at which other hosts reach it, if that is not NAME
    #[arg(long, value_name = "HOST")]
    advertise_host: Option<String>,
}

impl InviteArgs {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        ensure!(
            !io::stdout().is_terminal(),
            "an invitation contains a private key; pipe it to `qvol join` on the host, as in \
             `qvol invite HOST | ssh HOST sudo qvol join`"
        );
        qvol_core::validate_name(&self.name).map_err(anyhow::Error::msg)?;
        let mut authority = open_authority(config)?;
        authority.set_generation(query_generation(config, &self.name).unwrap_or(0));
        let text = self.record_host(&config.path)?;
        let config = Config::parse(&text, &config.path)?;
        let directory = tempfile::tempdir()?;
        let host_names = config.get_node(&self.name).list_host_names();
        authority.issue(Role::Host, &self.name, &host_names, directory.path())?;
        let read_credential = |name: &str| {
            anyhow::Ok((name.to_owned(), files::read_text(&directory.path().join(name))?))
        };
        let store_tls_files = config.store.list_tls_files().into_iter().map(files::read_text);
        let invitation = Invitation {
            format_version: FORMAT_VERSION,
            config: text,
            credentials: CREDENTIAL_FILES
                .map(read_credential)
                .into_iter()
                .collect::<Result<_, _>>()?,
            store_tls_files: store_tls_files.collect::<Result<_, _>>()?,
        };
        print_text(serde_json::to_string(&invitation)?)
    }

    /// Writes the host's options to its `[hosts.NAME]` table, and returns the config's text.
    fn record_host(&self, path: &Path) -> anyhow::Result<String> {
        // Invitations run in parallel, and each rewrites the file.
        let directory_lock = std::fs::File::open(path.parent().unwrap_or(path))?;
        directory_lock.lock()?;
        let original_text = files::read_text(path)?;
        if self.rack.is_none() && self.advertise_host.is_none() {
            return Ok(original_text);
        }
        let mut document: DocumentMut = original_text.parse()?;
        let mut new_table = Table::new();
        new_table.set_implicit(true);
        let hosts = document.entry("hosts").or_insert(Item::Table(new_table.clone()));
        let host = hosts[&self.name].or_insert(Item::Table(new_table));
        for (key, text) in [("rack", &self.rack), ("advertise_host", &self.advertise_host)] {
            if let Some(text) = text {
                host[key] = value(text);
            }
        }
        let text = document.to_string();
        Config::parse(&text, path)?;
        files::write_atomically(path, &text, PUBLIC_MODE)?;
        Ok(text)
    }
}

/// Returns how often the host `name` has been removed, if a node answers. With a lower number, the
/// hosts refuse the certificate, and so does the `join` of a host that has the right one.
fn query_generation(config: &Config, name: &str) -> Option<u32> {
    let client = connect_client(config).ok()?;
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || _ = sender.send(client.get_policy()));
    let policy = receiver.recv_timeout(GENERATION_TIMEOUT).ok()?.ok()?;
    Some(policy.get_host(qvol_core::NodeId::from_name(name)).min_generation)
}

#[derive(clap::Args)]
pub struct JoinArgs {
    /// Where to install qvol.toml and the credentials [default: that of --config, or /etc/qvol]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    #[command(flatten)]
    format: FormatArgs,
}

impl JoinArgs {
    pub fn run(self, config_path: Option<&Path>) -> anyhow::Result<()> {
        let invitation = read_invitation()
            .context("standard input is not an invitation; pipe `qvol invite NAME` into this")?;
        let path = config::get_install_path(self.directory.as_deref(), config_path);
        let config = Config::parse(&invitation.config, &path)?;
        let staging_directory = tempfile::tempdir()?;
        invitation.write_credentials(staging_directory.path())?;
        let identity = Credentials::load(staging_directory.path())?.get_identity();
        let store_files = store_files::plan_installation(&config, &invitation.store_tls_files)?;

        let host_directory = config.get_credentials_directory(Role::Host);
        let certificate_path = host_directory.join(CERTIFICATE_FILE);
        if certificate_path.exists() {
            // Only the first join formats: later, an empty directory may be a failed mount.
            let installed = read_identity(&certificate_path)?;
            ensure!(
                installed == identity,
                "this machine is already {installed}, and the invitation is for {identity}; to \
                 change that, drain the node, then delete {} and empty its data directory",
                host_directory.display()
            );
            ensure!(
                !is_outdated(staging_directory.path(), &host_directory)?,
                "the invitation predates this host's last step of a CA rotation, and could cut the host off; invite it \
                 from the current credentials/ca, or delete {} to return to the older CA",
                host_directory.join(CA_CERTIFICATE_FILE).display()
            );
        } else {
            let host = config.get_node(&identity.name);
            let paths = host.list_data_directories();
            paths.iter().try_for_each(|path| disk::check_generation(path, &identity))?;
            paths.iter().try_for_each(|path| self.format.check_first_mount(path))?;
            for path in &paths {
                disk::format_if_empty(&host.for_disk(path, Some(paths.len())), &identity)?;
            }
        }

        for (path, pem) in store_files {
            files::write_atomically(path, &pem, PRIVATE_MODE)?;
            files::chown_to_service_user(path)?;
        }
        // The machine with the CA holds the original, which may be newer than the invitation's copy.
        if !(config.get_ca_directory().exists() && path.exists()) {
            files::write_atomically(&path, &invitation.config, PUBLIC_MODE)?;
        }
        invitation.write_credentials(&host_directory)?;
        files::chown_to_service_user(&host_directory)?;
        print_text(format!("This machine is {identity}."))?;
        print_text("Start its node with: systemctl enable --now qvol")
    }
}

impl Invitation {
    fn write_credentials(&self, directory: &Path) -> anyhow::Result<()> {
        let [bundle, key, certificate] = CREDENTIAL_FILES
            .map(|name| self.credentials.get(name).with_context(|| format!("{name} is missing")));
        files::write_atomically(&directory.join(CA_CERTIFICATE_FILE), bundle?, PUBLIC_MODE)?;
        Ok(install_key_pair(directory, (KEY_FILE, key?), (CERTIFICATE_FILE, certificate?))?)
    }
}

fn read_invitation() -> anyhow::Result<Invitation> {
    ensure!(!io::stdin().is_terminal(), "it is a terminal");
    let invitation: Invitation =
        serde_json::from_reader(io::stdin().lock().take(MAX_INVITATION_BYTES))?;
    ensure!(
        invitation.format_version == FORMAT_VERSION,
        "its format version is {}, and this qvol reads version {FORMAT_VERSION}",
        invitation.format_version
    );
    Ok(invitation)
}
