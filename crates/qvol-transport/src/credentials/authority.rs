//! Creates a cluster's CA and issues certificates.

use std::path::Path;

use qvol_core::{ClusterId, TenantId};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, PublicKeyData,
};
use ring::rand::SystemRandom;
use rustls::pki_types::ServerName;
use time::{Duration, OffsetDateTime};

use super::{
    files::{PRIVATE_MODE, PUBLIC_MODE},
    *,
};

/// Expiry stops a host's I/O, so it must not be what forces a rotation.
const CERTIFICATE_LIFETIME: Duration = Duration::days(10 * 365);
const CA_LIFETIME: Duration = Duration::days(30 * 365);
/// Holds a copy of each certificate that the CA has issued, as `SERIAL.pem`.
const ISSUED_DIRECTORY: &str = "issued";
/// The limit that X.509 sets on a common name.
const MAX_NAME_BYTES: usize = 64;

/// The signing CA of one cluster: `ca-key.pem`, and the certificate in `ca-cert.pem` that has this
/// key. The file's other certificates are CAs that are still trusted during a rotation.
pub struct Authority {
    cluster: ClusterId,
    name: String,
    issuer: Issuer<'static, KeyPair>,
    bundle: String,
    /// The names of the CAs in `bundle`.
    trusted_names: Vec<String>,
    is_newest: bool,
    expiry: OffsetDateTime,
    certificate_lifetime: Duration,
    generation: u32,
    tenant: Option<TenantId>,
    issued_directory: PathBuf,
}

pub struct IssuedCertificate {
    pub identity: Identity,
    pub serial: String,
    /// The name of the CA that signed it.
    pub authority: String,
    /// A rotation has removed that CA from this machine's bundle.
    pub is_withdrawn: bool,
    pub is_expired: bool,
}

impl Authority {
    /// Creates the CA of a new cluster in `directory`. Never overwrites one.
    pub fn create(directory: &Path) -> Result<Self, CredentialsError> {
        Self::create_for_cluster(directory, ClusterId(generate_random_id()?))
    }

    /// Creates a CA for the existing `cluster` in `directory`, without trust in any earlier CA.
    pub fn create_for_cluster(
        directory: &Path,
        cluster: ClusterId,
    ) -> Result<Self, CredentialsError> {
        Self::generate(directory, cluster, None)
    }

    pub fn open(directory: &Path) -> Result<Self, CredentialsError> {
        let (bundle_path, key_path) =
            (directory.join(CA_CERTIFICATE_FILE), directory.join(CA_KEY_FILE));
        let key = files::find_key(&key_path, |key| {
            KeyPair::try_from(&key).map_err(|error| error.to_string())
        })?;
        let reject_bundle = |reason: String| CredentialsError::invalid_file(&bundle_path, reason);
        let certificates = files::read_certificates(&bundle_path)?;
        let (expiry, certificate) = certificates
            .iter()
            .find_map(|der| {
                let (_, certificate) = x509_parser::parse_x509_certificate(der).ok()?;
                (certificate.public_key().raw == key.subject_public_key_info())
                    .then(|| (certificate.validity().not_after.to_datetime(), der.clone()))
            })
            .ok_or_else(|| reject_bundle(format!("no certificate in it matches {CA_KEY_FILE}")))?;
        Ok(Self {
            cluster: identity::parse_cluster(&certificate).map_err(reject_bundle)?,
            name: identity::parse_authority_name(&certificate).map_err(reject_bundle)?,
            issuer: Issuer::from_ca_cert_der(&certificate, key)?,
            bundle: files::read_text(&bundle_path)?,
            trusted_names: (certificates.iter().map(|der| identity::parse_authority_name(der)))
                .collect::<Result<_, _>>()
                .map_err(reject_bundle)?,
            is_newest: certificates.first() == Some(&certificate),
            expiry,
            certificate_lifetime: CERTIFICATE_LIFETIME,
            generation: 0,
            tenant: None,
            issued_directory: directory.join(ISSUED_DIRECTORY),
        })
    }

    /// Creates this cluster's next CA in another `directory`. Its `ca-cert.pem` lists the new CA
    /// first and then those trusted so far. To rotate, install that file everywhere, reissue every
    /// certificate, and then cut the file down to its first certificate.
    pub fn create_successor(&self, directory: &Path) -> Result<Self, CredentialsError> {
        Self::generate(directory, self.cluster, Some(self))
    }

    /// Whether the key is that of the first certificate in `ca-cert.pem`.
    pub fn is_newest(&self) -> bool {
        self.is_newest
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.cluster
    }

    /// Returns the CA's name, which differs from that of every other CA.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Applies to the certificates that this value issues from now on.
    pub fn set_certificate_lifetime(&mut self, seconds: u32) {
        self.certificate_lifetime = Duration::seconds(seconds.into());
    }

    /// Applies to the certificates that this value issues from now on.
    pub fn set_generation(&mut self, generation: u32) {
        self.generation = generation;
    }

    /// Applies to the certificates that this value issues from now on.
    pub fn set_tenant(&mut self, tenant: Option<TenantId>) {
        self.tenant = tenant;
    }

    /// Makes `other` list what this value issues, as for a successor whose directory is temporary.
    pub fn share_issued_list(&mut self, other: &Self) {
        self.issued_directory.clone_from(&other.issued_directory);
    }

    /// Returns each certificate that this CA or a predecessor has issued.
    pub fn list_issued(&self) -> Result<Vec<IssuedCertificate>, CredentialsError> {
        let path = &self.issued_directory;
        let build_error =
            |error| CredentialsError::Io { action: "read", path: path.clone(), error };
        let entries = match std::fs::read_dir(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            result => result.map_err(build_error)?,
        };
        let mut certificates = Vec::new();
        for entry in entries {
            let path = entry.map_err(build_error)?.path();
            if path.extension().is_some_and(|extension| extension == "pem") {
                let leaf = identity::parse_certificate(&files::read_certificates(&path)?[0])
                    .map_err(|reason| CredentialsError::invalid_file(&path, reason))?;
                certificates.push(IssuedCertificate {
                    is_withdrawn: !self.trusted_names.contains(&leaf.authority),
                    is_expired: leaf.expiry < std::time::SystemTime::now(),
                    identity: leaf.identity,
                    serial: leaf.serial,
                    authority: leaf.authority,
                });
            }
        }
        Ok(certificates)
    }

    /// Writes a new key, its certificate and the CA bundle to `output_directory`, replacing any
    /// there. `alternative_names` are the DNS names and IP addresses under which NBD clients and
    /// browsers reach a host; `name` is added if it is a DNS name. Peers do not check them.
    pub fn issue(
        &self,
        role: Role,
        name: &str,
        alternative_names: &[String],
        output_directory: &Path,
    ) -> Result<(), CredentialsError> {
        if name.is_empty() || name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
            let reason = "it must have 1 to 64 bytes and no control characters";
            return Err(CredentialsError::InvalidName { name: name.to_owned(), reason });
        }
        let mut parameters = build_parameters(self.cluster, name, self.certificate_lifetime);
        parameters.distinguished_name.push(DnType::OrganizationalUnitName, role.as_str());
        if self.generation > 0 {
            let kind = DnType::CustomDnType(identity::GENERATION_OID.into());
            parameters.distinguished_name.push(kind, self.generation.to_string());
        }
        if let Some(tenant) = self.tenant {
            let kind = DnType::CustomDnType(identity::TENANT_OID.into());
            let text = tenant.to_string().try_into()?;
            parameters.distinguished_name.push(kind, rcgen::DnValue::PrintableString(text));
        }
        parameters.is_ca = IsCa::ExplicitNoCa;
        parameters.use_authority_key_identifier_extension = true;
        // QEMU 7 refuses a certificate whose key usage lacks key encipherment.
        parameters.key_usages =
            vec![KeyUsagePurpose::DigitalSignature, KeyUsagePurpose::KeyEncipherment];
        parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth];
        if role.has_permission(Permission::RunNode) {
            parameters.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
            parameters.subject_alt_names =
                CertificateParams::new(list_server_names(name, alternative_names)?)?
                    .subject_alt_names;
        }
        let key = generate_key()?;
        let certificate = parameters.signed_by(&key, &self.issuer)?;
        let leaf = identity::parse_certificate(certificate.der())
            .map_err(|reason| CredentialsError::invalid_file(output_directory, reason))?;
        let copy_name = format!("{}.pem", leaf.serial);
        files::write_file(&self.issued_directory, &copy_name, &certificate.pem(), PUBLIC_MODE)?;

        let (certificate_file, key_file) = match role {
            Role::NbdClient => (NBD_CLIENT_CERTIFICATE_FILE, NBD_CLIENT_KEY_FILE),
            _ => (CERTIFICATE_FILE, KEY_FILE),
        };
        files::write_file(output_directory, CA_CERTIFICATE_FILE, &self.bundle, PUBLIC_MODE)?;
        install_key_pair(
            output_directory,
            (key_file, &key.serialize_pem()),
            (certificate_file, &certificate.pem()),
        )
    }

    fn generate(
        directory: &Path,
        cluster: ClusterId,
        predecessor: Option<&Self>,
    ) -> Result<Self, CredentialsError> {
        let paths = [CA_KEY_FILE, CA_CERTIFICATE_FILE].map(|file_name| directory.join(file_name));
        if let Some(path) = paths.into_iter().find(|path| path.exists()) {
            return Err(CredentialsError::AuthorityExists { path });
        }
        // The name is unique, because verifiers look up an issuer by name.
        let name = format!("qvol CA {:016x}", generate_random_id()?);
        let mut parameters = build_parameters(cluster, &name, CA_LIFETIME);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        if let Some(predecessor) = predecessor {
            // `is_outdated` orders CAs by their expiry, which has whole seconds.
            let min_expiry = predecessor.expiry.saturating_add(Duration::SECOND);
            parameters.not_after = parameters.not_after.max(min_expiry);
        }
        let previous_bundle = predecessor.map_or("", |predecessor| &predecessor.bundle);
        let key = generate_key()?;
        let bundle = parameters.self_signed(&key)?.pem() + previous_bundle;
        files::write_file(directory, CA_KEY_FILE, &key.serialize_pem(), PRIVATE_MODE)?;
        files::write_file(directory, CA_CERTIFICATE_FILE, &bundle, PUBLIC_MODE)?;
        Self::open(directory)
    }
}

/// Not rcgen's default, P-384, whose portable code in ring took 80% of the CPU when all hosts
/// restarted (journal/one-machine-fleet.md).
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

fn build_parameters(cluster: ClusterId, name: &str, lifetime: Duration) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::OrganizationName, cluster.to_string());
    parameters.distinguished_name.push(DnType::CommonName, name);
    // A host that boots with a reset clock after a power cut must still accept its peers.
    parameters.not_before = OffsetDateTime::UNIX_EPOCH;
    parameters.not_after = OffsetDateTime::now_utc() + lifetime;
    parameters
}

fn list_server_names(
    name: &str,
    alternative_names: &[String],
) -> Result<Vec<String>, CredentialsError> {
    let mut names = Vec::from_iter(ServerName::try_from(name).is_ok().then(|| name.to_owned()));
    for alternative in alternative_names {
        let unbracketed = alternative.trim_matches(['[', ']']).to_owned();
        if ServerName::try_from(unbracketed.as_str()).is_err() {
            let reason = "it must be a DNS name or an IP address, without a port";
            return Err(CredentialsError::InvalidName { name: alternative.clone(), reason });
        }
        if !names.contains(&unbracketed) {
            names.push(unbracketed);
        }
    }
    Ok(names)
}

fn generate_random_id() -> Result<u64, rcgen::Error> {
    let bytes = ring::rand::generate(&SystemRandom::new());
    Ok(u64::from_le_bytes(bytes.map_err(|_| rcgen::Error::RingUnspecified)?.expose()))
}
