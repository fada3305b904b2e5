//! Certificates that another CA has issued, such as the client certificate for etcd.

use rustls::{
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};

use super::tls::PROVIDER;

/// Fails unless a TLS client can present the PEM `certificate` with the PEM `key`.
pub fn check_key_pair(certificate: &str, key: &str) -> Result<(), String> {
    let leaf = CertificateDer::from_pem_slice(certificate.as_bytes());
    let leaf = leaf.map_err(|error| format!("the certificate is not PEM ({error})"))?;
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes());
    let key = key.map_err(|error| format!("the key is not unencrypted PEM ({error})"))?;
    CertifiedKey::from_der(vec![leaf], key, &PROVIDER).map(drop).map_err(|error| {
        format!(
            "{error}; the certificate must be X.509 v3, and the key its own: RSA, P-256, P-384 or Ed25519"
        )
    })
}

/// Returns the Unix time at which the first certificate in the PEM text expires.
pub fn parse_expiry(certificate: &str) -> Option<u64> {
    let der = CertificateDer::from_pem_slice(certificate.as_bytes()).ok()?;
    let (_, certificate) = x509_parser::parse_x509_certificate(&der).ok()?;
    certificate.validity().not_after.timestamp().try_into().ok()
}
