//! This machine's CA and certificates, and the admin client that uses them.

use std::path::Path;

use anyhow::{Context, anyhow};
use qvol_admin::Client;
use qvol_transport::credentials::{Authority, CERTIFICATE_FILE, Identity, Role};
use rustls::pki_types::{CertificateDer, pem::PemObject};

use crate::config::Config;

/// Creates the CA and this machine's admin certificate. Keeps the CA of an interrupted attempt.
pub fn create_authority(config: &Config) -> anyhow::Result<Authority> {
    let directory = config.get_ca_directory();
    let authority = Authority::open(&directory).or_else(|_| Authority::create(&directory))?;
    authority.issue(Role::Admin, "admin", &[], &config.get_credentials_directory(Role::Admin))?;
    Ok(authority)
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

/// Uses this machine's certificate with the most permissions. A host asks its own node first.
pub fn connect_client(config: &Config) -> anyhow::Result<Client> {
    let mut roles = [Role::Admin, Role::Host, Role::Frontend, Role::Monitor].into_iter();
    let role = roles.find(|role| config.get_credentials_directory(*role).exists());
    let tls_config = config.load_credentials(role.unwrap_or(Role::Admin))?.build_client_config();
    let mut addresses = config.list_admin_addresses();
    let host_certificate = config.get_credentials_directory(Role::Host).join(CERTIFICATE_FILE);
    if let Ok(Identity { name, .. }) = read_identity(&host_certificate) {
        let own_address = config.get_node(&name).get_admin_address(&name);
        addresses.retain(|address| *address != own_address);
        addresses.insert(0, own_address);
    }
    // The CA's machine may run no node, and its `seeds` may all be retired.
    let issued = open_authority(config).ok().and_then(|authority| authority.list_issued().ok());
    let identities = issued.into_iter().flatten().map(|certificate| certificate.identity);
    for identity in identities.filter(|identity| identity.role == Role::Host) {
        let address = config.get_node(&identity.name).get_admin_address(&identity.name);
        if !addresses.contains(&address) {
            addresses.push(address);
        }
    }
    Ok(Client::new(addresses, tls_config)?)
}
