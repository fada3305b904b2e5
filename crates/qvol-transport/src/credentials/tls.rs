//! Mutual TLS 1.3 configs that look up the current credentials in each handshake.

use std::sync::{Arc, LazyLock};

use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    ServerConfig, SignatureScheme, SupportedCipherSuite, Tls13CipherSuite,
    client::{
        ResolvesClientCert, Resumption,
        danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier},
        verify_server_cert_signed_by_trust_anchor,
    },
    crypto::{
        CipherSuiteCommon, CryptoProvider,
        ring::{cipher_suite, kx_group},
        verify_tls13_signature,
    },
    pki_types::{CertificateDer, ServerName, UnixTime},
    server::{
        ClientHello, ParsedCertificate, ResolvesServerCert,
        danger::{ClientCertVerified, ClientCertVerifier},
    },
    sign::CertifiedKey,
    version::TLS13,
};

use super::{
    Credentials, Permission,
    identity::{Leaf, parse_certificate},
};

pub(super) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // Without P-384: a server picks it whatever the order, and ring has only slow code for it.
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1];
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds without cmake")]
    let defaults = rustls::crypto::ring::default_provider();
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..defaults })
});

/// When a key reaches its limit, rustls asks the peer for a key update. A GnuTLS client whose socket
/// is full then sends a record twice, which shifts the data of a write. ChaCha20 has no such limit, and
/// a client that offers only AES-GCM gets it without one. See `journal/bugs/tls-key-update.md`.
static NBD_PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let remove_limit = |suite: &Tls13CipherSuite| {
        let common = CipherSuiteCommon { confidentiality_limit: u64::MAX, ..suite.common };
        SupportedCipherSuite::Tls13(Box::leak(Box::new(Tls13CipherSuite { common, ..*suite })))
    };
    let suites = [
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
    ];
    let cipher_suites = suites.iter().filter_map(|suite| suite.tls13()).map(remove_limit).collect();
    Arc::new(CryptoProvider { cipher_suites, ..CryptoProvider::clone(&PROVIDER) })
});

impl Credentials {
    /// Returns the config of the admin API, which must itself check each request that is no read.
    pub fn build_admin_server_config(&self) -> Arc<ServerConfig> {
        Arc::new(self.build_server_config(Permission::ReadStatus))
    }

    /// Returns the config of NBD_OPT_STARTTLS.
    pub fn build_nbd_server_config(&self) -> Arc<ServerConfig> {
        Arc::new(self.build_server_config(Permission::UseNbd))
    }

    /// Returns a config that accepts any host of this cluster, whatever server name was dialed.
    pub fn build_client_config(&self) -> Arc<ClientConfig> {
        let policy =
            Arc::new(Policy { credentials: self.clone(), permission: Permission::RunNode });
        let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 suites")
            .dangerous()
            .with_custom_certificate_verifier(policy.clone())
            .with_client_cert_resolver(policy);
        config.resumption = Resumption::disabled();
        Arc::new(config)
    }

    pub(crate) fn build_server_config(&self, permission: Permission) -> ServerConfig {
        let policy = Arc::new(Policy { credentials: self.clone(), permission });
        let provider = if permission == Permission::UseNbd { &NBD_PROVIDER } else { &PROVIDER };
        let mut config = ServerConfig::builder_with_provider(Arc::clone(provider))
            .with_protocol_versions(&[&TLS13])
            .expect("the provider has TLS 1.3 suites")
            .with_client_cert_verifier(policy.clone())
            .with_cert_resolver(policy);
        config.ignore_client_order = true;
        // A resumed session would skip the check against the current CAs.
        config.send_tls13_tickets = 0;
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        config
    }
}

/// Why a peer's certificate was refused, in words for the log.
#[derive(thiserror::Error)]
#[error("{0}")]
struct Refusal(String);

pub(super) fn build_refusal(reason: String) -> Error {
    CertificateError::Other(OtherError(Arc::new(Refusal(reason)))).into()
}

// rustls displays a custom certificate error through `Debug`.
impl std::fmt::Debug for Refusal {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.0)
    }
}

/// Presents our certificate, and admits this cluster's certificates whose role has `permission`.
#[derive(Debug)]
struct Policy {
    credentials: Credentials,
    permission: Permission,
}

impl Policy {
    fn check_identity(&self, certificate: &CertificateDer<'_>) -> Result<(), Error> {
        let cluster = self.credentials.get_loaded().leaf.identity.cluster;
        let reason = match parse_certificate(certificate) {
            Err(reason) => reason,
            Ok(Leaf { identity: peer, .. }) if peer.cluster != cluster => {
                format!("the peer is {peer}, but this is cluster {cluster}")
            }
            Ok(Leaf { identity: peer, .. }) if !peer.role.has_permission(self.permission) => {
                format!(
                    "the peer is {peer}, but its role must be {}",
                    self.permission.format_roles()
                )
            }
            Ok(leaf) => return self.credentials.check_revocation(&leaf.identity, &leaf.serial),
        };
        Err(build_refusal(reason))
    }
}

/// The methods that the two verifier traits have in common.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER.signature_verification_algorithms.supported_schemes()
        }
    };
}

impl ServerCertVerifier for Policy {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_identity(certificate)?;
        verify_server_cert_signed_by_trust_anchor(
            &ParsedCertificate::try_from(certificate)?,
            &self.credentials.get_loaded().roots,
            intermediates,
            now,
            PROVIDER.signature_verification_algorithms.all,
        )?;
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for Policy {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_identity(certificate)?;
        let loaded = self.credentials.get_loaded();
        loaded.client_verifier.verify_client_cert(certificate, intermediates, now)
    }

    implement_signature_checks!();
}

impl ResolvesServerCert for Policy {
    fn resolve(&self, _hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.credentials.get_loaded().certified_key.clone())
    }
}

impl ResolvesClientCert for Policy {
    fn resolve(&self, _hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.credentials.get_loaded().certified_key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
