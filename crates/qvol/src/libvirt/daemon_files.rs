//! What libvirtd's own files say about a domain. A hook's input lacks it, and a hook cannot call libvirt.

use std::{fs, io, time::Duration};

use anyhow::Context;
use qvol_admin::GuestExport;
use roxmltree::Document;

use super::domain::Domain;

const DEFINITION_DIRECTORY: &str = "/etc/libvirt/qemu";
const STATUS_DIRECTORY: &str = "/run/libvirt/qemu";
/// Far longer than a declaration lasts. An older definition starts without asking the cluster.
const MAX_DEFINITION_AGE: Duration = Duration::from_secs(600);
/// `VIR_MIGRATE_NON_SHARED_DISK` and `VIR_MIGRATE_NON_SHARED_INC`.
const STORAGE_COPY_FLAGS: u64 = 1 << 6 | 1 << 7;

/// Returns the file's text and age, or `None` if it does not exist.
fn read_domain_file(directory: &str, domain: &str) -> anyhow::Result<Option<(String, Duration)>> {
    let path = format!("{directory}/{domain}.xml");
    let read_file = || -> io::Result<_> {
        let age = fs::metadata(&path)?.modified()?.elapsed().unwrap_or_default();
        Ok((fs::read_to_string(&path)?, age))
    };
    match read_file() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot read {path}")),
    }
}

/// Returns the export names in the persistent definition, if that is within [`MAX_DEFINITION_AGE`].
pub fn list_recently_defined_exports(domain: &str) -> anyhow::Result<Vec<GuestExport>> {
    let file = read_domain_file(DEFINITION_DIRECTORY, domain)?;
    let Some((xml, _)) = file.filter(|(_, age)| *age < MAX_DEFINITION_AGE) else {
        return Ok(Vec::new());
    };
    Ok(Domain::parse(xml)?.list_disks(|_| true).into_iter().map(|disk| disk.export).collect())
}

/// Whether the running domain is the destination of a migration that copies disks.
pub fn is_receiving_storage(domain: &str) -> anyhow::Result<bool> {
    let Some((xml, _)) = read_domain_file(STATUS_DIRECTORY, domain)? else { return Ok(false) };
    let document = Document::parse(&xml)?;
    let job = (document.root_element().children())
        .find(|it| it.has_tag_name("job") && it.attribute("async") == Some("migration in"));
    let Some(job) = job else { return Ok(false) };
    let flags = (job.attribute("flags"))
        .and_then(|text| u64::from_str_radix(text.strip_prefix("0x")?, 16).ok())
        .with_context(|| format!("libvirt's status of {domain} lacks its migration's flags"))?;
    Ok(flags & STORAGE_COPY_FLAGS != 0)
}
