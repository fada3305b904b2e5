//! Decides which NBD connections may stay open: by their number, and by their certificates.

use std::{collections::BTreeMap, io, net::IpAddr};

use qvol_transport::{
    ConnectionError, PendingConnections,
    credentials::{Credentials, PeerCertificate},
};
use rustls::pki_types::CertificateDer;

/// Refers to connections by their index. Each method that returns some has the caller close them.
pub struct Admission {
    credentials: Credentials,
    /// For the Unix socket and for TCP separately, so that remote clients cannot lock out local ones.
    max_connections: usize,
    local_count: usize,
    remote: BTreeMap<usize, RemoteClient>,
    /// The TCP connections that have not asked for a volume. One that may not, for lack of a
    /// certificate, stays here. The Unix socket needs none of this: its file mode admits clients.
    pending: PendingConnections<usize>,
}

struct RemoteClient {
    address: IpAddr,
    /// `None` without TLS, and until the first check after the TLS handshake.
    certificate: Option<Result<PeerCertificate, rustls::Error>>,
    is_expiry_logged: bool,
}

impl Admission {
    pub fn new(credentials: Credentials, max_connections: usize) -> Self {
        let pending = PendingConnections::for_client_port();
        Self { credentials, max_connections, local_count: 0, remote: BTreeMap::new(), pending }
    }

    /// Adds a connection, whose `address` is `None` on the Unix socket. Past a limit, returns the
    /// oldest pending connection, or else the new one.
    pub fn insert(&mut self, index: usize, address: Option<IpAddr>) -> Option<(usize, io::Error)> {
        let limit = self.max_connections;
        let limit_error =
            || io::Error::other(format!("the limit of {limit} connections is reached"));
        let Some(address) = address else {
            self.local_count += 1;
            return (self.local_count > limit).then(|| (index, limit_error()));
        };
        let client = RemoteClient { address, certificate: None, is_expiry_logged: false };
        self.remote.insert(index, client);
        match self.pending.insert(index) {
            Some(oldest) => Some((oldest, io::Error::other(ConnectionError::Evicted))),
            None if self.remote.len() > limit => Some((self.pending.pop_oldest()?, limit_error())),
            None => None,
        }
    }

    /// The client, which has presented `chain`, is entitled to `volume` and has asked for it.
    pub fn record_open(
        &mut self,
        index: usize,
        chain: Option<&[CertificateDer<'static>]>,
        volume: &str,
    ) {
        let Some(client) = self.remote.get_mut(&index) else { return };
        self.pending.remove_if(|pending| *pending == index);
        client.certificate =
            chain.map(|chain| self.credentials.track_peer(chain, client.address, Some(volume)));
    }

    pub fn remove(&mut self, index: usize) {
        match self.remote.remove(&index) {
            Some(_) => self.pending.remove_if(|pending| *pending == index),
            None => self.local_count -= 1,
        }
    }

    /// Returns the connections whose certificate was withdrawn. One that has only expired stays:
    /// QEMU cannot load another, so its guest would hang on a date that nobody chose.
    /// `get_chain` returns the certificates of a connection, which may not have opened a volume yet.
    pub fn list_untrusted<'a>(
        &mut self,
        get_chain: impl Fn(usize) -> Option<&'a [CertificateDer<'static>]>,
    ) -> Vec<(usize, io::Error)> {
        let untrusted = self.remote.iter_mut().filter_map(|(index, client)| {
            if client.certificate.is_none() {
                let track_peer = |chain| self.credentials.track_peer(chain, client.address, None);
                client.certificate = get_chain(*index).map(track_peer);
            }
            let reason = client.check_certificate().err()?;
            Some((*index, io::Error::other(format!("its certificate is not trusted: {reason}"))))
        });
        untrusted.collect()
    }
}

impl RemoteClient {
    fn check_certificate(&mut self) -> Result<(), rustls::Error> {
        let Some(certificate) = &mut self.certificate else { return Ok(()) };
        let certificate = certificate.as_mut().map_err(|error| error.clone())?;
        if certificate.has_expired() && !std::mem::replace(&mut self.is_expiry_logged, true) {
            tracing::warn!(
                address = %self.address,
                "an NBD client's certificate has expired, so it cannot reconnect; reissue the \
                 certificate, and restart or migrate the client"
            );
        }
        certificate.check_trust()
    }
}
