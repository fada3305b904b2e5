//! Tells each storage engine of the other flushes that this process sends to its device.
//!
//! A failed flush may drop the device's whole cache, and Linux reports that only to its caller. So
//! every sync of a node goes through this crate, unless an engine has requested it.
#![forbid(unsafe_code)]

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io,
    os::unix::fs::{FileTypeExt, MetadataExt},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard, PoisonError, Weak},
};

use rustix::fs::{major, minor};

static WATCHES: Mutex<Vec<Weak<FlushWatch>>> = Mutex::new(Vec::new());

/// As [`File::sync_data`].
pub fn sync_data(file: &File) -> io::Result<()> {
    run_flush(file, || file.sync_data())
}

/// As [`File::sync_all`].
pub fn sync_all(file: &File) -> io::Result<()> {
    run_flush(file, || file.sync_all())
}

/// Runs `flush`, which syncs `file`. Any error counts as a failed flush.
pub fn run_flush(file: &File, flush: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let watches = list_watches(&list_devices(file)?);
    let numbers = Vec::from_iter(watches.iter().map(|watch| watch.start_flush()));
    let result = flush();
    for (watch, number) in watches.iter().zip(numbers) {
        watch.finish_flush(number, result.is_err());
    }
    result
}

/// Returns the sysfs directories of the block device of `file`, and of all devices below that one.
fn list_devices(file: &File) -> io::Result<BTreeSet<PathBuf>> {
    let metadata = file.metadata()?;
    let id = if metadata.file_type().is_block_device() { metadata.rdev() } else { metadata.dev() };
    let path = PathBuf::from(format!("/sys/dev/block/{}:{}", major(id), minor(id)));
    // A file system without a block device, such as tmpfs, has the major number 0.
    let mut devices = BTreeSet::from_iter((major(id) != 0).then(|| path.clone()));
    let mut paths = vec![path];
    while let Some(path) = paths.pop() {
        if let Ok(path) = path.canonicalize()
            && devices.insert(path.clone())
        {
            paths.extend(path.join("partition").exists().then(|| path.join("..")));
            let lower_devices = fs::read_dir(path.join("slaves")).into_iter().flatten().flatten();
            paths.extend(lower_devices.map(|entry| entry.path()));
        }
    }
    Ok(devices)
}

fn list_watches(devices: &BTreeSet<PathBuf>) -> Vec<Arc<FlushWatch>> {
    let mut watches = Vec::from_iter(lock(&WATCHES).iter().filter_map(Weak::upgrade));
    watches.retain(|watch| !watch.devices.is_disjoint(devices));
    watches
}

/// No holder of these locks leaves its data inconsistent, so poisoning is ignored.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[derive(Default)]
struct Ledger {
    started_count: u64,
    /// At most one for each thread.
    running_numbers: BTreeSet<u64>,
    failure_count: u64,
}

/// The flushes that reach the device of one file, or a device below it.
pub struct FlushWatch {
    devices: BTreeSet<PathBuf>,
    ledger: Mutex<Ledger>,
    notify: Box<dyn Fn() + Send + Sync>,
}

impl FlushWatch {
    /// `notify` runs after each flush, on the thread that made it.
    pub fn new(file: &File, notify: impl Fn() + Send + Sync + 'static) -> io::Result<Arc<Self>> {
        let (devices, notify) = (list_devices(file)?, Box::new(notify));
        let watch = Arc::new(Self { devices, ledger: Mutex::default(), notify });
        let mut watches = lock(&WATCHES);
        watches.retain(|watch| watch.strong_count() > 0);
        watches.push(Arc::downgrade(&watch));
        Ok(watch)
    }

    pub fn get_started_count(&self) -> u64 {
        lock(&self.ledger).started_count
    }

    /// Whether the first `started_count` flushes have finished.
    pub fn has_finished(&self, started_count: u64) -> bool {
        lock(&self.ledger).running_numbers.first().is_none_or(|number| *number >= started_count)
    }

    pub fn get_failure_count(&self) -> u64 {
        lock(&self.ledger).failure_count
    }

    /// Tells the other watches of the device that a flush by the owner of this one has failed.
    pub fn report_failure(self: &Arc<Self>) {
        for other in list_watches(&self.devices).iter().filter(|it| !Arc::ptr_eq(it, self)) {
            lock(&other.ledger).failure_count += 1;
        }
    }

    /// Returns the number for [`Self::finish_flush`].
    pub fn start_flush(&self) -> u64 {
        let mut ledger = lock(&self.ledger);
        let number = ledger.started_count;
        ledger.started_count += 1;
        ledger.running_numbers.insert(number);
        number
    }

    pub fn finish_flush(&self, number: u64, has_failed: bool) {
        let mut ledger = lock(&self.ledger);
        ledger.running_numbers.remove(&number);
        ledger.failure_count += u64::from(has_failed);
        drop(ledger);
        (self.notify)();
    }
}
