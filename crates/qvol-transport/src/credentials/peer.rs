//! The certificates of open connections, which TLS itself checks only in the handshake.

use std::{
    net::IpAddr,
    sync::{Mutex, MutexGuard},
};

use slab::Slab;

use super::*;

/// The other end of one open connection.
#[derive(Clone, Debug)]
pub struct ConnectedPeer {
    pub identity: Identity,
    /// The name of the CA that signed its certificate.
    pub authority: String,
    pub expiry: SystemTime,
    pub address: IpAddr,
    /// The volume that an NBD client has open.
    pub volume: Option<String>,
    /// The names of the CAs that a frontend with a host's certificate trusts. Empty for any other peer.
    pub trusted_authorities: Vec<String>,
    /// The `HOSTNAME:SOCKET` of a standalone frontend.
    pub instance: Option<String>,
}

#[derive(Debug, Default)]
pub(super) struct PeerTable(Mutex<Slab<ConnectedPeer>>);

impl PeerTable {
    fn lock(&self) -> MutexGuard<'_, Slab<ConnectedPeer>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The certificate that a connection's handshake accepted. [`Credentials::list_connected_peers`]
/// lists it until it is dropped.
pub struct PeerCertificate {
    credentials: Credentials,
    table_key: usize,
    identity: Identity,
    serial: String,
    chain: Vec<CertificateDer<'static>>,
    expiry: SystemTime,
    /// The [`LoadedCredentials::withdrawal_count`] under which `chain` is known to be trusted.
    withdrawal_count: u64,
}

impl Credentials {
    /// `chain` is that of a completed handshake, leaf first.
    pub fn track_peer(
        &self,
        chain: &[CertificateDer<'static>],
        address: IpAddr,
        volume: Option<&str>,
    ) -> Result<PeerCertificate, rustls::Error> {
        let leaf = chain.first().ok_or(rustls::Error::NoCertificatesPresented)?;
        let Leaf { identity, serial, authority, expiry } =
            identity::parse_certificate(leaf).map_err(rustls::Error::General)?;
        let peer = ConnectedPeer {
            identity: identity.clone(),
            authority,
            expiry,
            address,
            volume: volume.map(Into::into),
            trusted_authorities: Vec::new(),
            instance: None,
        };
        Ok(PeerCertificate {
            credentials: self.clone(),
            table_key: self.peers.lock().insert(peer),
            identity,
            serial,
            chain: chain.to_vec(),
            expiry,
            // The handshake may have preceded the last withdrawal.
            withdrawal_count: 0,
        })
    }

    pub fn list_connected_peers(&self) -> Vec<ConnectedPeer> {
        self.peers.lock().iter().map(|(_, peer)| peer.clone()).collect()
    }
}

impl PeerCertificate {
    pub fn get_role(&self) -> Role {
        self.identity.role
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_serial(&self) -> &str {
        &self.serial
    }

    pub(crate) fn record_instance(&self, instance: Option<&str>) {
        self.credentials.peers.lock()[self.table_key].instance = instance.map(Into::into);
    }

    /// Ignores `names` unless the certificate is a host's.
    pub(crate) fn record_trusted_authorities(&self, names: &[String]) {
        if self.identity.role == Role::Host {
            self.credentials.peers.lock()[self.table_key].trusted_authorities = names.to_vec();
        }
    }

    /// Fails if the certificate is revoked or its CA is no longer trusted, whether or not it has
    /// expired. It verifies a signature only after a reload has removed a CA.
    pub fn check_trust(&mut self) -> Result<(), rustls::Error> {
        self.credentials.check_revocation(&self.identity, &self.serial)?;
        let loaded = self.credentials.get_loaded();
        if self.withdrawal_count != loaded.withdrawal_count {
            let time = SystemTime::now().min(self.expiry).duration_since(SystemTime::UNIX_EPOCH);
            let time = UnixTime::since_unix_epoch(time.unwrap_or_default());
            loaded.client_verifier.verify_client_cert(&self.chain[0], &self.chain[1..], time)?;
            self.withdrawal_count = loaded.withdrawal_count;
        }
        Ok(())
    }

    pub fn has_expired(&self) -> bool {
        SystemTime::now() > self.expiry
    }

    /// Fails if the certificate is no longer trusted, or has expired.
    pub fn check_validity(&mut self) -> Result<(), rustls::Error> {
        if self.has_expired() {
            return Err(rustls::CertificateError::Expired.into());
        }
        self.check_trust()
    }
}

impl Drop for PeerCertificate {
    fn drop(&mut self) {
        self.credentials.peers.lock().remove(self.table_key);
    }
}
