//! Who a certificate names: its subject is O=cluster, OU=role, CN=name.

use std::{
    fmt,
    time::{Duration, SystemTime},
};

use qvol_core::{ClusterId, NodeId, TenantId};
use ring::digest;
use rustls::pki_types::CertificateDer;
use x509_parser::{
    certificate::X509CertificateParser,
    nom::Parser,
    x509::{AttributeTypeAndValue, X509Name},
};

use super::Permission;

/// The subject's `generationQualifier`, which only a host that has joined again has.
pub(super) const GENERATION_OID: [u64; 4] = [2, 5, 4, 44];
/// The subject's `dnQualifier`, which only a tenant's certificate has.
pub(super) const TENANT_OID: [u64; 4] = [2, 5, 4, 46];

/// [`Role::has_permission`] says what each may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// `qvol node`.
    Host,
    /// `qvol attach`.
    Frontend,
    /// A client of the admin API.
    Admin,
    /// A client of the admin API that only reads, such as Prometheus.
    Monitor,
    /// A client of NBD over TLS.
    NbdClient,
}

impl Role {
    pub const ALL: [Self; 5] =
        [Self::Host, Self::Frontend, Self::Admin, Self::Monitor, Self::NbdClient];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Host => "host",
            Self::Frontend => "frontend",
            Self::Admin => "admin",
            Self::Monitor => "monitor",
            Self::NbdClient => "nbd-client",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.as_str())
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub cluster: ClusterId,
    pub role: Role,
    pub name: String,
    /// See [`qvol_core::HostInfo::generation`]. 0 for any other role.
    pub generation: u32,
    /// Confines the role to this tenant's volumes. A host has none.
    pub tenant: Option<TenantId>,
}

impl Identity {
    /// Reads the subject of `certificate`, without verifying it.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self, String> {
        parse_certificate(certificate).map(|leaf| leaf.identity)
    }

    /// Returns the id of a process with this certificate: a host's if `instance` is `None`, and
    /// otherwise a standalone frontend's, which also depends on `instance`.
    pub fn get_node_id(&self, instance: Option<&str>) -> Result<NodeId, String> {
        let (process, permission) = match instance {
            None => ("node", Permission::RunNode),
            Some(_) => ("frontend", Permission::RunFrontend),
        };
        if !self.role.has_permission(permission) {
            let roles = permission.format_roles();
            return Err(format!("a {process} needs a {roles} certificate, but this is {self}"));
        }
        let Some(instance) = instance else { return Ok(NodeId::from_name(&self.name)) };
        // The peer chooses `instance`, so with a CRC it could take another frontend's id.
        let input = format!("{}\0{}\0{instance}", self.role, self.name);
        let hash = digest::digest(&digest::SHA256, input.as_bytes());
        let prefix = hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
        Ok(NodeId::for_frontend(self.tenant, u64::from_le_bytes(*prefix)))
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?} of cluster {}", self.role, self.name, self.cluster)?;
        if let Some(tenant) = self.tenant {
            write!(formatter, ", tenant {tenant}")?;
        }
        if self.generation > 0 {
            write!(formatter, ", generation {}", self.generation)?;
        }
        Ok(())
    }
}

/// A certificate that is not a CA's.
#[derive(Debug)]
pub(super) struct Leaf {
    pub identity: Identity,
    pub serial: String,
    /// The name of the CA that signed it.
    pub authority: String,
    pub expiry: SystemTime,
}

pub(super) fn parse_certificate(der: &[u8]) -> Result<Leaf, String> {
    // Each handshake calls this, and rustls checks the extensions.
    let mut parser = X509CertificateParser::new().with_deep_parse_extensions(false);
    let (_, certificate) = parser.parse(der).map_err(|error| error.to_string())?;
    let subject = certificate.subject();
    let role = get_first_text(subject.iter_organizational_unit())
        .and_then(|unit| Role::ALL.into_iter().find(|role| role.as_str() == unit))
        .ok_or("the subject's OU is not a qvol role")?;
    let name = get_first_text(subject.iter_common_name()).ok_or("the subject has no CN")?;
    let seconds = certificate.validity().not_after.timestamp().try_into().unwrap_or(0);
    let find_attribute = |oid: [u64; 4]| {
        let mut attributes = subject.iter_attributes();
        let found = attributes.find(|it| it.attr_type().iter().is_some_and(|arcs| arcs.eq(oid)));
        found.map(|attribute| attribute.as_str().unwrap_or_default())
    };
    let parse_tenant = |text: &str| {
        (text
            .parse()
            .ok()
            .map(TenantId)
            .filter(|tenant| *tenant <= TenantId::MAX && role != Role::Host))
        .ok_or("the subject's dnQualifier is not a tenant's id, or the subject is a host")
    };
    let tenant = find_attribute(TENANT_OID).map(parse_tenant).transpose()?;
    let generation = find_attribute(GENERATION_OID)
        .map_or(Ok(0), str::parse)
        .map_err(|_| "the subject's generation is not a number")?;
    let identity = Identity {
        cluster: get_cluster(subject)?,
        role,
        name: name.to_owned(),
        generation,
        tenant,
    };
    let serial = certificate.serial.to_str_radix(16);
    let expiry = SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    Ok(Leaf { identity, serial, authority: get_common_name(certificate.issuer()), expiry })
}

/// Returns the name of the CA whose own certificate is `der`.
pub(super) fn parse_authority_name(der: &[u8]) -> Result<String, String> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(der).map_err(|error| error.to_string())?;
    Ok(get_common_name(certificate.subject()))
}

pub(super) fn get_common_name(name: &X509Name<'_>) -> String {
    get_first_text(name.iter_common_name()).unwrap_or_default().to_owned()
}

pub(super) fn parse_cluster(der: &[u8]) -> Result<ClusterId, String> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(der).map_err(|error| error.to_string())?;
    get_cluster(certificate.subject())
}

fn get_cluster(subject: &X509Name<'_>) -> Result<ClusterId, String> {
    get_first_text(subject.iter_organization())
        .and_then(|organization| organization.parse().ok())
        .ok_or_else(|| "the subject's O is not a qvol cluster id".to_owned())
}

fn get_first_text<'a>(
    mut attributes: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>,
) -> Option<&'a str> {
    attributes.next()?.as_str().ok()
}
