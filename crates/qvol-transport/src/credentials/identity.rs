//! Who a certificate names: its subject is O=cluster, OU=role, CN=name.

use std::{
    fmt,
    time::{Duration, SystemTime},
};

use qvol_core::{ClusterId, NodeId};
use ring::digest;
use rustls::pki_types::CertificateDer;
use x509_parser::x509::AttributeTypeAndValue;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// `qvol node`. The only role that may be a TLS server.
    Host,
    /// `qvol attach`.
    Frontend,
    /// A client of the admin API.
    Admin,
    /// A client of NBD over TLS.
    NbdClient,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Host, Self::Frontend, Self::Admin, Self::NbdClient];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Host => "host",
            Self::Frontend => "frontend",
            Self::Admin => "admin",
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
}

impl Identity {
    /// Reads the subject of `certificate`, without verifying it.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self, String> {
        parse_certificate(certificate).map(|(identity, _)| identity)
    }

    /// Returns the id of a process with this certificate: a host's if `instance` is `None`, and
    /// otherwise a standalone frontend's, which also depends on `instance`.
    pub fn get_node_id(&self, instance: Option<&str>) -> Result<NodeId, String> {
        match (self.role, instance) {
            (Role::Host, None) => Ok(NodeId::from_name(&self.name)),
            (Role::Host | Role::Frontend, Some(instance)) => {
                // The peer chooses `instance`, so with a CRC it could take another frontend's id.
                let input = format!("{}\0{}\0{instance}", self.role, self.name);
                let hash = digest::digest(&digest::SHA256, input.as_bytes());
                let prefix = hash.as_ref().first_chunk().expect("SHA-256 has 32 bytes");
                Ok(NodeId(u64::from_le_bytes(*prefix) | NodeId::FRONTEND_BIT))
            }
            (_, None) => Err(format!("a node needs a host certificate, but this is {self}")),
            (_, Some(_)) => {
                Err(format!("a frontend needs a frontend or host certificate, but this is {self}"))
            }
        }
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} {:?} of cluster {}", self.role, self.name, self.cluster)
    }
}

/// Returns the subject and the expiry time of a certificate that is not a CA's.
pub(super) fn parse_certificate(der: &[u8]) -> Result<(Identity, SystemTime), String> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(der).map_err(|error| error.to_string())?;
    let subject = certificate.subject();
    let role = get_first_text(subject.iter_organizational_unit())
        .and_then(|unit| Role::ALL.into_iter().find(|role| role.as_str() == unit))
        .ok_or("the subject's OU is not a qvol role")?;
    let name = get_first_text(subject.iter_common_name()).ok_or("the subject has no CN")?;
    let seconds = certificate.validity().not_after.timestamp().try_into().unwrap_or(0);
    let identity = Identity { cluster: parse_cluster(der)?, role, name: name.to_owned() };
    Ok((identity, SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)))
}

pub(super) fn parse_cluster(der: &[u8]) -> Result<ClusterId, String> {
    let (_, certificate) =
        x509_parser::parse_x509_certificate(der).map_err(|error| error.to_string())?;
    get_first_text(certificate.subject().iter_organization())
        .and_then(|organization| organization.parse().ok())
        .ok_or_else(|| "the subject's O is not a qvol cluster id".to_owned())
}

fn get_first_text<'a>(
    mut attributes: impl Iterator<Item = &'a AttributeTypeAndValue<'a>>,
) -> Option<&'a str> {
    attributes.next()?.as_str().ok()
}
