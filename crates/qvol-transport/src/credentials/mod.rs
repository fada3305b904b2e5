//! The cluster's certificate authority, the certificates that it issues, and TLS configs.
//!
//! A credentials directory holds one identity: `ca-cert.pem` (every trusted CA), `cert.pem` and
//! `key.pem`. An NBD client's has `client-cert.pem` and `client-key.pem` instead, which is the
//! layout that libnbd and QEMU read.

mod authority;
mod external;
mod files;
mod identity;
mod peer;
mod permission;
mod revocation;
mod succession;
mod tls;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, PoisonError, RwLock},
    time::SystemTime,
};

use qvol_core::CertificateExpiry;
use rustls::{
    RootCertStore,
    pki_types::{CertificateDer, UnixTime},
    server::{WebPkiClientVerifier, danger::ClientCertVerifier},
    sign::CertifiedKey,
};

pub use self::{
    authority::Authority,
    external::{check_key_pair, parse_expiry},
    files::install_key_pair,
    identity::{Identity, Role},
    peer::{ConnectedPeer, PeerCertificate},
    permission::Permission,
    revocation::{find_revocation, parse_serial},
    succession::is_outdated,
};
use self::{identity::Leaf, peer::PeerTable};

pub const CA_CERTIFICATE_FILE: &str = "ca-cert.pem";
pub const CA_KEY_FILE: &str = "ca-key.pem";
pub const CERTIFICATE_FILE: &str = "cert.pem";
pub const KEY_FILE: &str = "key.pem";
pub const NBD_CLIENT_CERTIFICATE_FILE: &str = "client-cert.pem";
pub const NBD_CLIENT_KEY_FILE: &str = "client-key.pem";

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("cannot {action} {path}: {error}")]
    Io { action: &'static str, path: PathBuf, error: io::Error },
    #[error(
        "the private key {path} has mode {mode:04o}, open to other users; run `chmod 600` on it"
    )]
    ExposedKey { path: PathBuf, mode: u32 },
    #[error("{path} is invalid: {reason}")]
    InvalidFile { path: PathBuf, reason: String },
    #[error("{path} already exists; a new CA would lock out the cluster that uses it")]
    AuthorityExists { path: PathBuf },
    #[error("the name {name:?} is invalid: {reason}")]
    InvalidName { name: String, reason: &'static str },
    #[error("cannot generate a certificate: {0}")]
    Generation(#[from] rcgen::Error),
}

impl CredentialsError {
    fn invalid_file(path: &Path, reason: impl ToString) -> Self {
        Self::InvalidFile { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// The contents of a credentials directory at one time.
#[derive(Debug)]
struct LoadedCredentials {
    /// The number of reloads that have loaded a new CA, or another certificate.
    rotation_count: u64,
    /// The number of reloads that have removed a CA.
    withdrawal_count: u64,
    leaf: Leaf,
    authority_names: Vec<String>,
    certified_key: Arc<CertifiedKey>,
    roots: Arc<RootCertStore>,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

impl LoadedCredentials {
    fn load(directory: &Path, previous: Option<&Self>) -> Result<Self, CredentialsError> {
        let ca_path = directory.join(CA_CERTIFICATE_FILE);
        let certificate_path = directory.join(CERTIFICATE_FILE);
        let key_path = directory.join(KEY_FILE);
        let reject_certificate =
            |reason: String| CredentialsError::invalid_file(&certificate_path, reason);

        let mut roots = RootCertStore::empty();
        let mut authority_names = Vec::new();
        for root in files::read_certificates(&ca_path)? {
            let name = identity::parse_authority_name(&root);
            authority_names
                .push(name.map_err(|error| CredentialsError::invalid_file(&ca_path, error))?);
            roots.add(root).map_err(|error| CredentialsError::invalid_file(&ca_path, error))?;
        }
        let roots = Arc::new(roots);
        let provider = tls::PROVIDER.clone();
        let client_verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
                .build()
                .map_err(|error| CredentialsError::invalid_file(&ca_path, error))?;

        let chain = files::read_certificates(&certificate_path)?;
        client_verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).map_err(
            |error| {
                let now = time::OffsetDateTime::now_utc().date();
                reject_certificate(format!(
                    "{error} under {CA_CERTIFICATE_FILE}; reissue it, or correct the clock if today is not {now}"
                ))
            },
        )?;
        let leaf = identity::parse_certificate(&chain[0]).map_err(reject_certificate)?;
        let certified_key = files::find_key(&key_path, |key| {
            CertifiedKey::from_der(chain.clone(), key, &provider)
                .map_err(|error| format!("it is not the key of {CERTIFICATE_FILE} ({error})"))
        })?;
        let rotation_count = previous.map_or(0, |previous| {
            let has_new_root = roots.roots.iter().any(|root| !previous.roots.roots.contains(root));
            previous.rotation_count + u64::from(has_new_root || previous.leaf.serial != leaf.serial)
        });
        let withdrawal_count = previous.map_or(0, |previous| {
            let has_kept_all = previous.roots.roots.iter().all(|root| roots.roots.contains(root));
            previous.withdrawal_count + u64::from(!has_kept_all)
        });
        Ok(Self {
            rotation_count,
            withdrawal_count,
            leaf,
            authority_names,
            certified_key: certified_key.into(),
            roots,
            client_verifier,
        })
    }
}

/// One process's certificate, key and trusted CAs. Clones, and every TLS config built from them,
/// follow [`Credentials::reload`].
#[derive(Clone, Debug)]
pub struct Credentials {
    directory: Arc<Path>,
    loaded: Arc<RwLock<Arc<LoadedCredentials>>>,
    peers: Arc<PeerTable>,
    policy: Arc<RwLock<Arc<qvol_core::ClusterPolicy>>>,
}

impl Credentials {
    pub fn load(directory: &Path) -> Result<Self, CredentialsError> {
        let loaded = Arc::new(RwLock::new(Arc::new(LoadedCredentials::load(directory, None)?)));
        Ok(Self {
            directory: directory.into(),
            loaded,
            peers: Arc::default(),
            policy: Arc::default(),
        })
    }

    /// Reads the directory again. After an error the previous credentials stay in use.
    pub fn reload(&self) -> Result<(), CredentialsError> {
        let loaded = LoadedCredentials::load(&self.directory, Some(&self.get_loaded()))?;
        let identity = self.get_identity();
        if loaded.leaf.identity != identity {
            return Err(CredentialsError::invalid_file(
                &self.directory.join(CERTIFICATE_FILE),
                format!("it names {}, but this process is {identity}", loaded.leaf.identity),
            ));
        }
        *self.loaded.write().unwrap_or_else(PoisonError::into_inner) = Arc::new(loaded);
        Ok(())
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_identity(&self) -> Identity {
        self.get_loaded().leaf.identity.clone()
    }

    /// Returns the time at which the certificate expires.
    pub fn get_expiry(&self) -> SystemTime {
        self.get_loaded().leaf.expiry
    }

    /// Returns the expiry of this certificate, and the earliest of each other role's connected peers.
    pub fn list_expiries(&self) -> Vec<CertificateExpiry> {
        let own = self.get_identity();
        let mut peers = self.list_connected_peers();
        peers.retain(|peer| peer.identity.role != own.role);
        peers.sort_by_key(|peer| (peer.identity.role.as_str(), peer.expiry));
        peers.dedup_by_key(|peer| peer.identity.role);
        let peers = peers.into_iter().map(|peer| (peer.identity, peer.expiry));
        let expiries = peers.chain([(own, self.get_expiry())]).map(|(identity, time)| {
            let unix_time =
                time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
            CertificateExpiry { role: identity.role.to_string(), name: identity.name, unix_time }
        });
        expiries.collect()
    }

    /// Returns the name of the CA that signed the certificate.
    pub fn get_authority_name(&self) -> String {
        self.get_loaded().leaf.authority.clone()
    }

    pub fn list_trusted_authority_names(&self) -> Vec<String> {
        self.get_loaded().authority_names.clone()
    }

    pub(crate) fn get_rotation_count(&self) -> u64 {
        self.get_loaded().rotation_count
    }

    fn get_loaded(&self) -> Arc<LoadedCredentials> {
        self.loaded.read().unwrap_or_else(PoisonError::into_inner).clone()
    }
}
