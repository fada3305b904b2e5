//! Drives a rustls handshake one record at a time, so that it ends exactly on a record boundary.

use std::{net::IpAddr, sync::Arc};

use rustls::{
    ClientConfig, Error, ServerConfig,
    client::UnbufferedClientConnection,
    pki_types::CertificateDer,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, EncodeError, UnbufferedStatus},
};

use crate::{
    credentials::{Credentials, Permission},
    error::ConnectionError,
    record::{KeySchedule, RecordLayer},
};

/// Bounds what an unauthenticated peer can make us hold. A real flight is under 2 KiB.
const MAX_BUFFERED_BYTES: usize = 32 << 10;

/// Every release with wire version 5 or later selects it. An earlier one selects none, and closes the
/// connection without a hello, so nothing else tells its dialer that it runs.
const ALPN_PROTOCOL: &[u8] = b"qvol";

/// The TLS configs of peer links.
#[derive(Clone)]
pub struct PeerConfigs {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl PeerConfigs {
    pub fn new(credentials: &Credentials) -> Self {
        let mut client = Arc::unwrap_or_clone(credentials.build_client_config());
        let mut server = credentials.build_server_config(Permission::RunFrontend);
        client.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        server.alpn_protocols = vec![ALPN_PROTOCOL.to_vec()];
        client.enable_secret_extraction = true;
        server.enable_secret_extraction = true;
        Self { client: client.into(), server: server.into() }
    }
}

enum Side {
    Client(UnbufferedClientConnection),
    Server(UnbufferedServerConnection),
}

enum Progress {
    Continue,
    Blocked,
    Complete,
}

pub struct Handshake {
    side: Side,
    /// Records that rustls has seen but still refers to.
    input: Vec<u8>,
}

impl Handshake {
    /// Appends the ClientHello to `output`.
    pub fn start_client(
        configs: &PeerConfigs,
        address: IpAddr,
        output: &mut Vec<u8>,
    ) -> Result<Self, ConnectionError> {
        let client = UnbufferedClientConnection::new(configs.client.clone(), address.into())?;
        let mut handshake = Self { side: Side::Client(client), input: Vec::new() };
        handshake.process_record(&[], output)?;
        Ok(handshake)
    }

    pub fn start_server(configs: &PeerConfigs) -> Result<Self, ConnectionError> {
        let server = UnbufferedServerConnection::new(configs.server.clone())?;
        Ok(Self { side: Side::Server(server), input: Vec::new() })
    }

    /// Returns whether the handshake is complete. Appends the reply to `output`, or an alert.
    pub fn process_record(
        &mut self,
        record: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<bool, ConnectionError> {
        if self.input.len() + record.len() > MAX_BUFFERED_BYTES {
            return Err(ConnectionError::Protocol("the peer's TLS handshake is too large"));
        }
        self.input.extend_from_slice(record);
        loop {
            match self.advance(output) {
                Ok(Progress::Continue) => {}
                Ok(Progress::Blocked) => return Ok(false),
                Ok(Progress::Complete) => return Ok(true),
                Err(error) => {
                    // One more step yields the alert that tells the peer why.
                    let _ = self.advance(output);
                    return Err(error);
                }
            }
        }
    }

    /// Whether the dialed peer runs a release before wire version 5. Call after the handshake.
    pub fn has_legacy_server(&self) -> bool {
        matches!(&self.side, Side::Client(client) if client.alpn_protocol().is_none())
    }

    /// Returns the traffic keys and the peer's verified certificates, leaf first.
    pub fn finish(self) -> Result<(RecordLayer, Vec<CertificateDer<'static>>), Error> {
        let chain = match &self.side {
            Side::Client(client) => client.peer_certificates(),
            Side::Server(server) => server.peer_certificates(),
        };
        let chain = chain.ok_or(Error::NoCertificatesPresented)?.to_vec();
        let records = match self.side {
            Side::Client(client) => {
                let (secrets, schedule) = client.dangerous_into_kernel_connection()?;
                RecordLayer::new(secrets, KeySchedule::Client(schedule))
            }
            Side::Server(server) => {
                let (secrets, schedule) = server.dangerous_into_kernel_connection()?;
                RecordLayer::new(secrets, KeySchedule::Server(schedule))
            }
        };
        Ok((records?, chain))
    }

    fn advance(&mut self, output: &mut Vec<u8>) -> Result<Progress, ConnectionError> {
        let input = &mut self.input;
        let (discarded_bytes, progress) = match &mut self.side {
            Side::Client(client) => handle_status(client.process_tls_records(input), output),
            Side::Server(server) => handle_status(server.process_tls_records(input), output),
        };
        input.drain(..discarded_bytes);
        progress
    }
}

fn handle_status<Data>(
    status: UnbufferedStatus<'_, '_, Data>,
    output: &mut Vec<u8>,
) -> (usize, Result<Progress, ConnectionError>) {
    let progress = match status.state {
        Ok(ConnectionState::EncodeTlsData(mut state)) => {
            let start = output.len();
            while let Err(EncodeError::InsufficientSize(error)) = state.encode(&mut output[start..])
            {
                output.resize(start + error.required_size, 0);
            }
            Ok(Progress::Continue)
        }
        Ok(ConnectionState::TransmitTlsData(state)) => {
            state.done();
            Ok(Progress::Continue)
        }
        Ok(ConnectionState::BlockedHandshake) => Ok(Progress::Blocked),
        // Half-RTT data is off, so neither side may write before the peer's Finished.
        Ok(ConnectionState::WriteTraffic(_)) => Ok(Progress::Complete),
        Ok(_) => Err(ConnectionError::Closed),
        Err(error) => Err(error.into()),
    };
    (status.discard, progress)
}
