//! `qvol init`: creates a cluster's CA, its admin certificate and its config.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use toml_edit::{Array, DocumentMut, value};

use super::print_text;
use crate::{
    config::{self, Config, DEFAULT_PEER_PORT},
    credentials::create_authority,
    files::{PRIVATE_MODE, PUBLIC_MODE, read_text, write_atomically},
};

pub const TEMPLATE: &str = include_str!("../config/template.toml");

#[derive(clap::Args)]
pub struct InitArgs {
    /// Where to write qvol.toml and the credentials [default: that of --config, or /etc/qvol]
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
    /// A few of the hosts, through which new nodes find the others [default: this machine]
    #[arg(long, value_delimiter = ',', value_name = "HOST[:PORT],...")]
    seeds: Vec<String>,
    /// The etcd client URLs [default: a SQLite file, which only one machine can use]
    #[arg(long, value_delimiter = ',', value_name = "URL,...")]
    etcd: Vec<String>,
    /// The CA of etcd's server certificates
    #[arg(long, value_name = "FILE", requires = "etcd")]
    etcd_ca_file: Option<PathBuf>,
    /// The client certificate for etcd
    #[arg(long, value_name = "FILE", requires = "etcd")]
    etcd_certificate_file: Option<PathBuf>,
    /// The key of the client certificate for etcd
    #[arg(long, value_name = "FILE", requires = "etcd")]
    etcd_key_file: Option<PathBuf>,
}

impl InitArgs {
    pub fn run(self, config_path: Option<&Path>) -> anyhow::Result<()> {
        let path = config::get_install_path(self.directory.as_deref(), config_path);
        ensure!(
            !path.exists(),
            "{} already exists; add hosts to that cluster with `qvol invite`, or pass another --dir",
            path.display()
        );
        let text = self.build_config_text()?;
        let config = Config::parse(&text, &path)?;
        let etcd_files = [self.etcd_ca_file, self.etcd_certificate_file, self.etcd_key_file];
        let texts = etcd_files.iter().flatten().map(|path| read_text(path));
        let texts = texts.collect::<anyhow::Result<Vec<_>>>()?;
        crate::store_files::check_texts(&texts)?;
        for (text, destination) in texts.iter().zip(config.store.list_tls_files()) {
            write_atomically(destination, text, PRIVATE_MODE)?;
        }
        create_authority(&config)?;
        write_atomically(&path, &text, PUBLIC_MODE)?;
        print_text(format!("Created {}.", path.display()))?;
        print_text(format!(
            "Back up the CA in {}, and keep it private.",
            config.get_ca_directory().display()
        ))?;
        print_text("Add each host with: qvol invite HOST --rack RACK | ssh HOST sudo qvol join")
    }

    fn build_config_text(&self) -> anyhow::Result<String> {
        let host_name = [rustix::system::uname().nodename().to_string_lossy().into_owned()];
        let seeds = if self.seeds.is_empty() { &host_name[..] } else { &self.seeds };
        let seeds = seeds.iter().map(|seed| match config::split_address(seed) {
            Ok(_) => seed.clone(),
            Err(_) => format!("{seed}:{DEFAULT_PEER_PORT}"),
        });
        let mut document: DocumentMut = TEMPLATE.parse()?;
        document["seeds"] = value(seeds.collect::<Array>());
        let store = &mut document["store"];
        if self.etcd.is_empty() {
            store["kind"] = value("sqlite");
            store["path"] = value("/var/lib/qvol-store/catalog.db");
        } else {
            store["kind"] = value("etcd");
            store["endpoints"] = value(self.etcd.iter().collect::<Array>());
        }
        for (key, source, file_name) in [
            ("ca_file", &self.etcd_ca_file, "ca-cert.pem"),
            ("certificate_file", &self.etcd_certificate_file, "cert.pem"),
            ("key_file", &self.etcd_key_file, "key.pem"),
        ] {
            if source.is_some() {
                store[key] = value(format!("credentials/etcd/{file_name}"));
            }
        }
        Ok(document.to_string())
    }
}
