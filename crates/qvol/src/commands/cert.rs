//! `qvol cert`: issues client certificates and rotates the CA.

use std::path::PathBuf;

use clap::{Subcommand, ValueEnum};
use qvol_transport::credentials::Role;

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
