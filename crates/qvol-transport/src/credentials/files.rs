//! Reads and writes PEM files.

use std::{
    fs, io,
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::Path,
};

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

/// Returns the first result of `load_key` that succeeds for a key in the file, or else its last error.
pub(super) fn find_key<T>(
    path: &Path,
    load_key: impl Fn(PrivateKeyDer<'static>) -> Result<T, String>,
) -> Result<T, CredentialsError> {
    let mode = fs::metadata(path).map_err(map_error("read", path))?.permissions().mode() & 0o7777;
    if mode & 0o077 != 0 {
        return Err(CredentialsError::ExposedKey { path: path.to_owned(), mode });
    }
    let mut result = Err("it holds no PEM private key".to_owned());
    for key in PrivateKeyDer::pem_slice_iter(read_text(path)?.as_bytes()) {
        result = load_key(key.map_err(|error| CredentialsError::invalid_file(path, error))?);
        if result.is_ok() {
            break;
        }
    }
    result.map_err(|reason| CredentialsError::invalid_file(path, reason))
}

/// Replaces a key and its certificate in `directory`. Each argument is a file name and its PEM text.
/// The key file holds both keys meanwhile, so that a crash leaves a usable pair.
pub fn install_key_pair(
    directory: &Path,
    (key_file, key): (&str, &str),
    (certificate_file, certificate): (&str, &str),
) -> Result<(), CredentialsError> {
    let path = directory.join(key_file);
    // Root must not copy the target of a symbolic link that the service's user has made.
    let mut options = fs::File::options();
    let old_file = options.read(true).custom_flags(libc::O_NOFOLLOW).open(path);
    let old_keys = old_file.and_then(io::read_to_string).map(|text| text + "\n");
    let all_keys = old_keys.as_deref().unwrap_or_default().to_owned() + key;
    write_file(directory, key_file, &all_keys, PRIVATE_MODE)?;
    write_file(directory, certificate_file, certificate, PUBLIC_MODE)?;
    old_keys.map_or(Ok(()), |_| write_file(directory, key_file, key, PRIVATE_MODE))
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
