//! `qvol cert`: issues client certificates and rotates the CA.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, anyhow, ensure};
use clap::{Subcommand, ValueEnum};
use qvol_transport::credentials::{Authority, CA_CERTIFICATE_FILE, CA_KEY_FILE, Identity, Role};
use rustls::pki_types::{CertificateDer, pem::PemObject};

use super::print_text;
use crate::{
    config::Config,
    files::{self, PUBLIC_MODE},
};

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
    /// Replace the CA in three steps; reissue every certificate after each of them
    RotateCa { step: RotationStep },
}

#[derive(Clone, Copy, ValueEnum)]
pub enum ClientRole {
    /// For `qvol volume`, `qvol host` and `qvol status`
    Admin,
    /// For `qvol attach`
    Frontend,
    /// For QEMU and libnbd over TCP
    NbdClient,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum RotationStep {
    /// Create the new CA and trust both
    Prepare,
    /// Sign with the new CA
    Activate,
    /// Stop trusting the old CA
    Finish,
}

impl CertCommand {
    pub fn run(self, config: &Config) -> anyhow::Result<()> {
        match self {
            Self::Issue { role, name, output_directory } => {
                let role = match role {
                    ClientRole::Admin => Role::Admin,
                    ClientRole::Frontend => Role::Frontend,
                    ClientRole::NbdClient => Role::NbdClient,
                };
                open_authority(config)?.issue(role, &name, &[], &output_directory)?;
                print_text(format!(
                    "Wrote the {role} certificate to {}.",
                    output_directory.display()
                ))?;
            }
            Self::RotateCa { step } => {
                rotate_authority(config, step)?;
                super::init::create_authority(config)?;
                print_text(
                    "Done. Now repeat `qvol invite | qvol join` for every host, and `qvol cert \
                     issue` for every client.",
                )?;
            }
        }
        Ok(())
    }
}

fn rotate_authority(config: &Config, step: RotationStep) -> anyhow::Result<()> {
    const END_OF_CERTIFICATE: &str = "-----END CERTIFICATE-----";
    let authority = open_authority(config)?;
    let directory = config.get_ca_directory();
    let next_directory = directory.join("next");
    let bundle_path = directory.join(CA_CERTIFICATE_FILE);
    let next_bundle_path = next_directory.join(CA_CERTIFICATE_FILE);
    let is_prepared = next_directory.join(CA_KEY_FILE).exists();
    match step {
        RotationStep::Prepare => {
            if !is_prepared {
                let _ = fs::remove_file(&next_bundle_path);
                authority.create_successor(&next_directory)?;
            }
            files::write_atomically(
                &bundle_path,
                &files::read_text(&next_bundle_path)?,
                PUBLIC_MODE,
            )
        }
        RotationStep::Activate => {
            ensure!(
                is_prepared
                    && files::read_text(&bundle_path)? == files::read_text(&next_bundle_path)?,
                "no new CA is prepared; run `qvol cert rotate-ca prepare` first"
            );
            fs::rename(next_directory.join(CA_KEY_FILE), directory.join(CA_KEY_FILE))?;
            fs::File::open(&directory)?.sync_all()?;
            Ok(fs::remove_dir_all(next_directory)?)
        }
        RotationStep::Finish => {
            ensure!(!is_prepared, "the new CA is unused; run `qvol cert rotate-ca activate` first");
            let bundle = files::read_text(&bundle_path)?;
            let newest = bundle.split(END_OF_CERTIFICATE).next().unwrap_or_default();
            files::write_atomically(
                &bundle_path,
                &format!("{newest}{END_OF_CERTIFICATE}\n"),
                PUBLIC_MODE,
            )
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
