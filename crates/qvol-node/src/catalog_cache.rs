//! The catalog's copy on the node's own disk, from which the node boots without the store.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::mpsc::{self, Receiver, RecvTimeoutError},
    thread::{self, JoinHandle},
    time::Duration,
};

use qvol_core::{CatalogCopy, NodeId, compute_checksum};

pub const CATALOG_FILE: &str = "catalog";
/// Holds the last working address of each host name.
pub const ADDRESS_FILE: &str = "addresses";

/// Ends with the format's version. The CRC32C of the encoded snapshot, and that snapshot, follow.
const MAGIC: &[u8] = b"qvolcat4";
/// Names a second link to the saved file. An earlier program replaces the first with an empty catalog
/// before it refuses the data directory.
const LINK_EXTENSION: &str = "4";
/// Version 3 has no orphaned rivals.
const VERSION_3_MAGIC: &[u8] = b"qvolcat3";
/// Version 2 has no abandoned volumes and no successors.
const VERSION_2_MAGIC: &[u8] = b"qvolcat2";
/// Release 0.1.0 saved no rivals.
const VERSION_1_MAGIC: &[u8] = b"qvolcat1";
/// Creating thousands of volumes changes the catalog constantly, and each save writes all of it.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns the saved catalog, or `None` if there is no usable one: peers have it too.
pub fn load_catalog(path: &Path) -> Option<CatalogCopy> {
    let result = fs::read(path).and_then(|bytes| {
        let is_older = [VERSION_2_MAGIC, VERSION_3_MAGIC].iter().any(|it| bytes.starts_with(it));
        // With volumes, the earlier program has accepted the data directory, so its file is newer.
        let is_erased = is_older && decode_catalog(&bytes).is_none_or(|it| it.volumes.is_empty());
        let linked = is_erased.then(|| fs::read(path.with_added_extension(LINK_EXTENSION)));
        let bytes = linked.and_then(Result::ok).unwrap_or(bytes);
        decode_catalog(&bytes).ok_or_else(|| io::Error::other("damaged, or of another version"))
    });
    if let Err(error) = &result
        && error.kind() != ErrorKind::NotFound
    {
        tracing::warn!(path = %path.display(), %error, "ignoring the catalog cache");
    }
    result.ok()
}

fn decode_catalog(bytes: &[u8]) -> Option<CatalogCopy> {
    let (magic, rest) = bytes.split_at_checked(MAGIC.len())?;
    let (checksum, body) = rest.split_first_chunk()?;
    match magic {
        _ if u32::from_le_bytes(*checksum) != compute_checksum(body) => None,
        MAGIC => {
            let (catalog, orphaned_rivals) = decode_body(body)?;
            Some(CatalogCopy { orphaned_rivals, ..catalog })
        }
        VERSION_3_MAGIC => decode_body(body),
        VERSION_2_MAGIC => {
            let (hosts, volumes, rivals) = decode_body(body)?;
            Some(CatalogCopy { hosts, volumes, rivals, ..CatalogCopy::default() })
        }
        VERSION_1_MAGIC => {
            let (hosts, volumes) = decode_body(body)?;
            Some(CatalogCopy { hosts, volumes, ..CatalogCopy::default() })
        }
        _ => None,
    }
}

/// The checksum does not cover the version, but a body of another version has another length.
fn decode_body<T: serde::de::DeserializeOwned>(body: &[u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(body).ok()?;
    rest.is_empty().then_some(value)
}

/// Replaces the file atomically. After a power loss it may be the previous one, which is harmless.
fn save_catalog(path: &Path, catalog: &CatalogCopy) -> io::Result<()> {
    let body =
        postcard::to_stdvec(&(catalog, &catalog.orphaned_rivals)).map_err(io::Error::other)?;
    let temporary_path = path.with_added_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&[MAGIC, &compute_checksum(&body).to_le_bytes(), &body].concat())?;
    file.sync_data()?;
    let link_path = path.with_added_extension(LINK_EXTENSION);
    _ = fs::remove_file(&link_path);
    _ = fs::hard_link(&temporary_path, link_path);
    fs::rename(temporary_path, path)
}

/// Saves catalogs on its own thread, so that a slow disk never blocks the event loop.
pub struct CatalogWriter {
    sender: mpsc::SyncSender<CatalogCopy>,
    thread: JoinHandle<()>,
    next_save_time: Duration,
    is_changed: bool,
    /// This host's flag at the last change.
    is_draining: Option<bool>,
}

impl CatalogWriter {
    pub fn start(path: PathBuf) -> io::Result<Self> {
        let (sender, receiver) = mpsc::sync_channel(1);
        let thread = thread::Builder::new()
            .name("catalog-cache".into())
            .spawn(move || save_catalogs(&path, &receiver))?;
        Ok(Self {
            sender,
            thread,
            next_save_time: Duration::ZERO,
            is_changed: false,
            is_draining: None,
        })
    }

    pub fn mark_changed(&mut self) {
        self.is_changed = true;
    }

    /// Saves a change of the draining flag of `node` regardless of the rate limit. A host that starts with
    /// the flag of an earlier drain takes that drain's cancellation for the end of its current one.
    pub fn save_if_drain_changed(&mut self, now: Duration, node: NodeId, catalog: &CatalogCopy) {
        let is_draining = catalog.hosts.get(&node).map(|host| host.is_draining);
        if std::mem::replace(&mut self.is_draining, is_draining) != is_draining {
            self.next_save_time = now;
            self.save_if_due(now, catalog);
        }
    }

    pub fn save_if_due(&mut self, now: Duration, catalog: &CatalogCopy) {
        if self.is_changed && now >= self.next_save_time {
            self.is_changed = self.sender.try_send(catalog.clone()).is_err();
            self.next_save_time = now + SAVE_INTERVAL;
        }
    }

    /// Saves any last change, and waits for it.
    pub fn finish(self, catalog: &CatalogCopy) {
        let is_sent = !self.is_changed || self.sender.send(catalog.clone()).is_ok();
        drop(self.sender);
        if self.thread.join().is_err() || !is_sent {
            tracing::warn!("the thread that saves the catalog cache has failed");
        }
    }
}

/// Retries a failed save, such as on a full disk, until it succeeds or a newer catalog arrives.
fn save_catalogs(path: &Path, receiver: &Receiver<CatalogCopy>) {
    while let Ok(mut catalog) = receiver.recv() {
        while let Err(error) = save_catalog(path, &catalog) {
            tracing::warn!(path = %path.display(), %error, "cannot save the catalog cache");
            match receiver.recv_timeout(30 * SAVE_INTERVAL) {
                Ok(newer_catalog) => catalog = newer_catalog,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use qvol_core::{VolumeId, VolumeLocation};

    use super::*;

    fn build_catalog(name: &str) -> CatalogCopy {
        let location = VolumeLocation { volume: VolumeId(7), nodes: vec![NodeId(1), NodeId(2)] };
        CatalogCopy { volumes: Arc::new([(name.into(), location)].into()), ..<_>::default() }
    }

    #[test]
    fn finish_saves_a_change_that_the_rate_limit_deferred() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog");
        let mut writer = CatalogWriter::start(path.clone()).unwrap();
        for name in ["first", "second"] {
            writer.mark_changed();
            writer.save_if_due(Duration::ZERO, &build_catalog(name));
        }
        assert!(writer.is_changed);
        writer.finish(&build_catalog("second"));
        assert_eq!(load_catalog(&path), Some(build_catalog("second")));
    }

    fn replace_with_version_3(path: &Path, catalog: &CatalogCopy) {
        let body = postcard::to_stdvec(catalog).unwrap();
        let bytes = [VERSION_3_MAGIC, &compute_checksum(&body).to_le_bytes(), &body].concat();
        fs::remove_file(path).unwrap();
        fs::write(path, bytes).unwrap();
    }

    #[test]
    fn catalog_outlives_a_save_by_an_earlier_program() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog");
        save_catalog(&path, &build_catalog("first")).unwrap();
        save_catalog(&path, &build_catalog("second")).unwrap();
        replace_with_version_3(&path, &CatalogCopy::default());
        assert_eq!(load_catalog(&path), Some(build_catalog("second")));
    }

    #[test]
    fn later_save_with_volumes_by_an_earlier_program_is_loaded() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog");
        save_catalog(&path, &build_catalog("first")).unwrap();
        replace_with_version_3(&path, &build_catalog("second"));
        assert_eq!(load_catalog(&path).unwrap().volumes, build_catalog("second").volumes);
    }

    #[test]
    fn file_of_version_1_is_loaded() {
        let catalog = build_catalog("disk");
        let body = postcard::to_stdvec(&(&catalog.hosts, &catalog.volumes)).unwrap();
        let bytes = [b"qvolcat1", &compute_checksum(&body).to_le_bytes()[..], &body].concat();
        assert_eq!(decode_catalog(&bytes), Some(catalog));
    }

    #[test]
    fn file_of_version_2_is_loaded() {
        let mut catalog = build_catalog("disk");
        let rival = VolumeLocation { volume: VolumeId(8), nodes: vec![NodeId(3)] };
        catalog.rivals = Arc::new([("disk".into(), vec![rival])].into());
        let body =
            postcard::to_stdvec(&(&catalog.hosts, &catalog.volumes, &catalog.rivals)).unwrap();
        let bytes = [b"qvolcat2", &compute_checksum(&body).to_le_bytes()[..], &body].concat();
        assert_eq!(decode_catalog(&bytes), Some(catalog));
    }

    #[test]
    fn file_of_version_3_is_loaded() {
        let mut catalog = build_catalog("disk");
        catalog.abandoned_volumes = Arc::new([(VolumeId(8), "disk".into())].into());
        let CatalogCopy { hosts, volumes, rivals, abandoned_volumes, successors, .. } = &catalog;
        let body =
            postcard::to_stdvec(&(hosts, volumes, rivals, abandoned_volumes, successors)).unwrap();
        let bytes = [b"qvolcat3", &compute_checksum(&body).to_le_bytes()[..], &body].concat();
        assert_eq!(decode_catalog(&bytes), Some(catalog));
    }

    #[test]
    fn orphaned_rivals_are_saved() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog");
        let mut catalog = build_catalog("disk");
        catalog.orphaned_rivals = Arc::new([(VolumeId(8), "disk".into())].into());
        save_catalog(&path, &catalog).unwrap();
        assert_eq!(load_catalog(&path), Some(catalog));
    }

    #[test]
    fn missing_truncated_or_corrupt_file_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog");
        assert_eq!(load_catalog(&path), None);
        save_catalog(&path, &build_catalog("disk")).unwrap();
        let intact_bytes = fs::read(&path).unwrap();
        for index in 0..intact_bytes.len() {
            fs::write(&path, &intact_bytes[..index]).unwrap();
            assert_eq!(load_catalog(&path), None, "truncated to {index} bytes");
            let mut corrupt_bytes = intact_bytes.clone();
            corrupt_bytes[index] ^= 1;
            fs::write(&path, corrupt_bytes).unwrap();
            assert_eq!(load_catalog(&path), None, "corrupt at byte {index}");
        }
    }
}
