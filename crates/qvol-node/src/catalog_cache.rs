//! The catalog's copy on the node's own disk, from which the node boots without the store.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use qvol_core::{CatalogCopy, ClusterPolicy, compute_checksum};

mod legacy;
mod records;

pub const CATALOG_FILE: &str = "catalog";
/// Holds the last working address of each host name.
pub const ADDRESS_FILE: &str = "addresses";

/// Ends with the format's version. The [`records`] follow. Their fields are named, so a new one with a
/// default needs no new version.
const MAGIC: &[u8] = b"qvolcat5";
/// Each names a second link to the file that one version saves, the current version first. An earlier
/// program replaces the file with an empty catalog before it refuses the data directory.
const LINK_EXTENSIONS: [&str; 2] = ["5", "4"];
/// Creating thousands of volumes changes the catalog constantly, and each save syncs the file.
const SAVE_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller file is replaced at each save, which costs about as much as an append.
const MIN_APPENDED_FILE_BYTES: u64 = 64 << 10;

/// Returns the saved catalog, or `None` if there is no usable one: peers have it too.
pub fn load_catalog(path: &Path) -> Option<CatalogCopy> {
    let result = fs::read(path).and_then(|bytes| {
        // With volumes, the earlier program has accepted the data directory, so its file is newer.
        let is_erased = legacy::has_magic(&bytes)
            && decode_catalog(&bytes).is_none_or(|it| it.volumes.is_empty());
        let read_link = |extension| fs::read(path.with_added_extension(extension)).ok();
        let linked = is_erased.then(|| LINK_EXTENSIONS.into_iter().find_map(read_link));
        let bytes = linked.flatten().unwrap_or(bytes);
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
    if magic == MAGIC {
        return records::decode_records(rest);
    }
    let (checksum, body) = rest.split_first_chunk()?;
    let is_intact = u32::from_le_bytes(*checksum) == compute_checksum(body);
    is_intact.then(|| legacy::decode_catalog(magic, body))?
}

/// Replaces the file atomically. After a power loss it may be the previous one, which is harmless.
/// Returns its length.
fn save_catalog(path: &Path, catalog: &CatalogCopy) -> io::Result<u64> {
    let bytes = [MAGIC, &records::encode_record(catalog)?].concat();
    let temporary_path = path.with_added_extension("new");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&bytes)?;
    qvol_flush::sync_data(&file)?;
    let link_path = path.with_added_extension(LINK_EXTENSIONS[0]);
    _ = fs::remove_file(&link_path);
    _ = fs::hard_link(&temporary_path, link_path);
    fs::rename(temporary_path, path)?;
    Ok(bytes.len() as u64)
}

/// What this process has last saved.
struct SavedFile {
    catalog: CatalogCopy,
    length: u64,
    /// Without the appended changes.
    initial_length: u64,
}

impl SavedFile {
    /// Appends the changes since `saved`. Replaces the file instead once they have doubled its length.
    fn save_changes(saved: Option<Self>, path: &Path, catalog: &CatalogCopy) -> io::Result<Self> {
        if let Some(saved) = saved.filter(|it| it.initial_length >= MIN_APPENDED_FILE_BYTES)
            && let Ok(mut file) = File::options().append(true).open(path)
            && file.metadata()?.len() == saved.length
        {
            let record = records::encode_change(&saved.catalog, catalog)?;
            let length = saved.length + record.len() as u64;
            if length <= 2 * saved.initial_length {
                file.write_all(&record)?;
                qvol_flush::sync_data(&file)?;
                return Ok(Self { catalog: catalog.clone(), length, ..saved });
            }
        }
        let length = save_catalog(path, catalog)?;
        Ok(Self { catalog: catalog.clone(), length, initial_length: length })
    }
}

/// Saves catalogs on its own thread, so that a slow disk never blocks the event loop.
pub struct CatalogWriter {
    sender: mpsc::SyncSender<CatalogCopy>,
    thread: JoinHandle<()>,
    next_save_time: Duration,
    is_changed: bool,
    /// The policy at the last save.
    policy: Arc<ClusterPolicy>,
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
            policy: Arc::default(),
        })
    }

    pub fn mark_changed(&mut self) {
        self.is_changed = true;
    }

    /// A new policy is exempt from the rate limit, since a restart without the store relies on it.
    pub fn save_if_due(&mut self, now: Duration, catalog: &CatalogCopy) {
        if self.is_changed && (self.policy != catalog.policy || now >= self.next_save_time) {
            self.is_changed = self.sender.try_send(catalog.clone()).is_err();
            self.next_save_time = now + SAVE_INTERVAL;
            if !self.is_changed {
                self.policy = catalog.policy.clone();
            }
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
    let mut saved = None;
    while let Ok(mut catalog) = receiver.recv() {
        // After a failure the file's end is unknown, so the next attempt replaces it.
        while let Err(error) =
            SavedFile::save_changes(saved.take(), path, &catalog).map(|file| saved = Some(file))
        {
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
    use qvol_core::{NodeId, VolumeId, VolumeLocation};

    use super::*;

    fn build_catalog(name: &str) -> CatalogCopy {
        let location = VolumeLocation::new(VolumeId(7), vec![NodeId(1), NodeId(2)]);
        CatalogCopy {
            volumes: qvol_core::VolumeTable::unit(name.into(), location),
            ..<_>::default()
        }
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

    fn change_catalog(catalog: &mut CatalogCopy, rng: &mut fastrand::Rng, change_count: usize) {
        for _ in 0..change_count {
            let name = format!("volume{}", rng.u32(..4000));
            let location = VolumeLocation::new(VolumeId(rng.u64(..)), vec![NodeId(rng.u64(..))]);
            match rng.u8(..100) {
                0 => Arc::make_mut(&mut catalog.policy).ban_host(NodeId(1), rng.u32(..)),
                1..30 => _ = catalog.volumes.remove(&name),
                _ => _ = catalog.volumes.insert(name, location),
            }
        }
        catalog.store_version.1 += 1;
    }

    #[test]
    fn large_catalog_is_saved_as_changes_and_survives_a_torn_one() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog");
        let (mut catalog, mut rng) = (CatalogCopy::default(), fastrand::Rng::with_seed(0));
        change_catalog(&mut catalog, &mut rng, 6000);
        let mut saved = SavedFile::save_changes(None, &path, &catalog).unwrap();
        let mut replacement_count = 0;
        for index in 0..100 {
            let (previous, previous_length) = (catalog.clone(), saved.length);
            change_catalog(&mut catalog, &mut rng, 50);
            saved = SavedFile::save_changes(Some(saved), &path, &catalog).unwrap();
            let bytes = fs::read(&path).unwrap();
            assert!(decode_catalog(&bytes).unwrap().volumes.iter().eq(&catalog.volumes));
            assert_eq!(load_catalog(&path).as_ref(), Some(&catalog));
            if saved.length == saved.initial_length {
                replacement_count += 1;
                continue;
            }
            assert!(saved.length - previous_length < 5000, "{}", saved.length - previous_length);
            let torn = &bytes[..rng.usize(previous_length as usize..bytes.len())];
            assert_eq!(decode_catalog(torn), Some(previous));
            if index == 90 {
                fs::write(&path, torn).unwrap();
            }
        }
        assert!((2..=4).contains(&replacement_count), "{replacement_count}");
    }

    /// Returns a file of a released `version`, whose only volume is called `name`.
    fn encode_legacy_file(version: u8, name: Option<&str>) -> Vec<u8> {
        let encode_id = |id: u64| id.to_le_bytes().to_vec();
        let encode_text = |text: &str| [&[text.len() as u8], text.as_bytes()].concat();
        let encode_location = |id| [encode_id(id), vec![2], encode_id(1), encode_id(2)].concat();
        // The rack is empty, the NBD socket is absent, and the host drains at version 9.
        let host = [encode_text("a"), vec![0], encode_text("b:1"), encode_text("b:2")].concat();
        let host = [host, vec![0, 1], encode_text("b:3"), vec![1, 9]].concat();
        let maps = [
            [vec![1], encode_id(1), host].concat(),
            name.map_or(vec![0], |name| [vec![1], encode_text(name), encode_location(7)].concat()),
            [vec![1], encode_text("disk"), vec![1], encode_location(8)].concat(),
            [vec![2], encode_id(9), encode_text("disk"), encode_id(10), encode_text("old")]
                .concat(),
            [vec![1], encode_id(8), encode_location(7)].concat(),
            [vec![1], encode_id(11), encode_text("older")].concat(),
        ];
        let body = maps[..[2, 3, 5, 6][usize::from(version) - 1]].concat();
        [format!("qvolcat{version}").as_bytes(), &compute_checksum(&body).to_le_bytes(), &body]
            .concat()
    }

    fn replace_file(path: &Path, bytes: &[u8]) {
        fs::remove_file(path).unwrap();
        fs::write(path, bytes).unwrap();
    }

    #[test]
    fn catalog_outlives_a_save_by_an_earlier_program() {
        for version in 2..=4 {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("catalog");
            save_catalog(&path, &build_catalog("first")).unwrap();
            save_catalog(&path, &build_catalog("second")).unwrap();
            replace_file(&path, &encode_legacy_file(version, None));
            assert_eq!(load_catalog(&path), Some(build_catalog("second")));
        }
    }

    #[test]
    fn later_save_with_volumes_by_an_earlier_program_is_loaded() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog");
        save_catalog(&path, &build_catalog("first")).unwrap();
        replace_file(&path, &encode_legacy_file(4, Some("second")));
        assert_eq!(load_catalog(&path).unwrap().volumes, build_catalog("second").volumes);
    }

    #[test]
    fn file_of_each_released_version_is_loaded() {
        for (version, expected_duplicates) in [(1, &[][..]), (2, &[8]), (3, &[8, 9]), (4, &[8, 9])]
        {
            let catalog = decode_catalog(&encode_legacy_file(version, Some("disk"))).unwrap();
            let host = &catalog.hosts[&NodeId(1)];
            assert_eq!((&*host.name, &*host.admin_address), ("a", "b:2"));
            assert_eq!(
                (host.nbd_address.as_deref(), catalog.policy.is_draining(NodeId(1))),
                (Some("b:3"), true)
            );
            assert_eq!(catalog.volumes, build_catalog("disk").volumes);
            let duplicates = catalog.list_locations("disk").skip(1).map(|it| it.volume.0);
            assert_eq!(Vec::from_iter(duplicates), expected_duplicates);
            let abandoned = Vec::from_iter(catalog.abandoned_volumes.keys().map(|it| it.0));
            assert_eq!(abandoned, if version >= 3 { &[10][..] } else { &[] });
        }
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
