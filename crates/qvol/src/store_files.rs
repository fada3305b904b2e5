//! The TLS files for etcd, which `qvol init` copies and `qvol join` installs.

use std::{
    fs,
    path::{Component, Path},
};

use anyhow::{Context, anyhow};
use qvol_core::CertificateExpiry;
use qvol_transport::credentials::{check_key_pair, parse_expiry};

use crate::{
    config::{Config, StoreConfig},
    files,
};

/// The first line of a file that `qvol join` has created outside the config's directory.
const OWNER_LINE: &str = "# Installed by `qvol join`, which replaces this file.\n";

/// Fails unless a node can use `texts`, which are in the order of [`StoreConfig::list_tls_files`].
pub fn check_texts(texts: &[String]) -> anyhow::Result<()> {
    let [_, certificate, key] = texts else { return Ok(()) };
    check_key_pair(certificate, key)
        .map_err(|reason| anyhow!("the client certificate for etcd is unusable: {reason}"))
}

/// Returns the files to write. Keeps another's file outside the config's directory, such as the
/// system's CA bundle.
pub fn plan_installation<'a>(
    config: &'a Config,
    offered: &[String],
) -> anyhow::Result<Vec<(&'a Path, String)>> {
    let directory = config.path.parent().unwrap_or(&config.path);
    let (mut writes, mut final_texts) = (Vec::new(), Vec::new());
    for (path, text) in config.store.list_tls_files().into_iter().zip(offered) {
        let is_inside = (path.strip_prefix(directory))
            .is_ok_and(|it| it.components().all(|part| part != Component::ParentDir));
        let existing = (!is_inside && path.try_exists()?).then(|| fs::read(path)).transpose();
        let existing = existing.with_context(|| format!("cannot read {}", path.display()))?;
        if let Some(bytes) = existing.filter(|it| !it.starts_with(OWNER_LINE.as_bytes())) {
            eprintln!(
                "Keeping {}, which `qvol join` has not marked as its own. Delete it to get the invitation's.",
                path.display()
            );
            final_texts.push(String::from_utf8_lossy(&bytes).into_owned());
        } else {
            let prefix = if is_inside || text.starts_with(OWNER_LINE) { "" } else { OWNER_LINE };
            writes.push((path, format!("{prefix}{text}")));
            final_texts.push(text.clone());
        }
    }
    check_texts(&final_texts).context("nothing was changed")?;
    Ok(writes)
}

/// Returns `None` without a readable client certificate.
pub fn read_expiry(store: &StoreConfig) -> Option<CertificateExpiry> {
    let StoreConfig::Etcd { certificate_file: Some(path), .. } = store else { return None };
    let unix_time = parse_expiry(&files::read_text(path).ok()?)?;
    Some(CertificateExpiry {
        role: "etcd-client".into(),
        name: path.display().to_string(),
        unix_time,
    })
}
