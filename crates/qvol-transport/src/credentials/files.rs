//! Reads and writes PEM files.

use std::{fs, io, os::unix::fs::PermissionsExt, path::Path};

use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};

use super::CredentialsError;
use crate::durable_files::write_atomically;

pub(super) const PRIVATE_MODE: u32 = 0o600;
pub(super) const PUBLIC_MODE: u32 = 0o644;

fn map_error(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> CredentialsError {
    move |error| CredentialsError::Io { action, path: path.to_owned(), error }
}

pub(super) fn read_text(path: &Path) -> Result<String, CredentialsError> {
    fs::read_to_string(path).map_err(map_error("read", path))
}

/// Returns at least one certificate.
pub(super) fn read_certificates(
    path: &Path,
) -> Result<Vec<CertificateDer<'static>>, CredentialsError> {
    let certificates = CertificateDer::pem_slice_iter(read_text(path)?.as_bytes())
        .collect::<Result<Vec<_>, _>>()
        .map_err(|error| CredentialsError::invalid_file(path, error))?;
    if certificates.is_empty() {
        return Err(CredentialsError::invalid_file(path, "it holds no PEM certificate"));
    }
    Ok(certificates)
}

pub(super) fn read_key(path: &Path) -> Result<PrivateKeyDer<'static>, CredentialsError> {
    let mode = fs::metadata(path).map_err(map_error("read", path))?.permissions().mode() & 0o7777;
    if mode & 0o077 != 0 {
        return Err(CredentialsError::ExposedKey { path: path.to_owned(), mode });
    }
    PrivateKeyDer::from_pem_slice(read_text(path)?.as_bytes())
        .map_err(|error| CredentialsError::invalid_file(path, error))
}

/// Replaces `directory/file_name` atomically and durably, creating `directory` if need be.
pub(super) fn write_file(
    directory: &Path,
    file_name: &str,
    text: &str,
    mode: u32,
) -> Result<(), CredentialsError> {
    let path = directory.join(file_name);
    write_atomically(&path, text, mode).map_err(map_error("write", &path))
}
