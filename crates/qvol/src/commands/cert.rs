//! `qvol cert`: issues client certificates and rotates the CA.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use clap::{Subcommand, ValueEnum};
use qvol_transport::credentials::{Authority, Identity, Role};
use rustls::pki_types::{CertificateDer, pem::PemObject};

use super::{
    print_text,
    rotation::{RotationArgs, open_client_authority},
};
use crate::config::Config;

#[derive(Subcommand)]
pub enum CertCommand {
    /// Issue or renew a client's certificate; `qvol invite` issues a host's
    Issue {
        role: ClientRole,
        /// Who or what uses the certificate
        name: String,
        /// Where to write the key, the certificate and the CA certificate
        #[arg(long, value_name = "DIR")]
        output_directory: PathBuf,
    },
    /// Replace the CA in three steps, each of which says what to do next
    RotateCa(RotationArgs),
}

#[derive(Clone, Copy, ValueEnum)]
pub enum ClientRole {
    /// For `qvol volume`, `qvol host` and `qvol status`
    Admin,
    /// For Prometheus, and for the commands that change nothing
    Monitor,
    /// For `qvol attach`
    Frontend,
    /// For QEMU and libnbd over TCP
    NbdClient,
}

impl CertCommand {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        match self {
            Self::Issue { role, name, output_directory } => {
                let role = match role {
                    ClientRole::Admin => Role::Admin,
                    ClientRole::Monitor => Role::Monitor,
                    ClientRole::Frontend => Role::Frontend,
                    ClientRole::NbdClient => Role::NbdClient,
                };
                open_client_authority(config)?.issue(role, &name, &[], &output_directory)?;
                print_text(format!(
                    "Wrote the {role} certificate to {}.",
                    output_directory.display()
                ))
            }
            Self::RotateCa(arguments) => arguments.run(config),
        }
    }
}

pub fn open_authority(config: &Config) -> anyhow::Result<Authority> {
    Authority::open(&config.get_ca_directory())
        .context("the CA is not usable here; run this where `qvol init` ran, as the same user")
}

/// Returns whom the certificate at `path` names, even if it has expired.
pub fn read_identity(path: &Path) -> anyhow::Result<Identity> {
    CertificateDer::from_pem_file(path)
        .map_err(|error| error.to_string())
        .and_then(|certificate| Identity::from_certificate(&certificate))
        .map_err(|reason| anyhow!("{} is invalid: {reason}", path.display()))
}
