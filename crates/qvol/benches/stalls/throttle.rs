//! Slows a process's writes to one device, through a cgroup of version 1 or 2.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

const VERSION_1_ROOT: &str = "/sys/fs/cgroup/blkio";

/// Drop this after its process has exited, or the cgroup stays.
pub struct DiskThrottle {
    cgroup: PathBuf,
    device: String,
}

impl DiskThrottle {
    /// `mount` is on the device to slow down.
    pub fn create(pid: i32, mount: &Path) -> Self {
        let root = Some(Path::new(VERSION_1_ROOT)).filter(|root| root.exists());
        let cgroup = root.unwrap_or(Path::new("/sys/fs/cgroup")).join(format!("qvol-stalls-{pid}"));
        fs::create_dir(&cgroup).unwrap();
        fs::write(cgroup.join("cgroup.procs"), pid.to_string()).unwrap();
        let device = fs::metadata(mount).unwrap().dev();
        let device = format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
        Self { cgroup, device }
    }

    pub fn set_limit(&self, writes_per_second: Option<u32>) {
        let (file, value) = match (self.cgroup.starts_with(VERSION_1_ROOT), writes_per_second) {
            (true, limit) => ("blkio.throttle.write_iops_device", limit.unwrap_or(0).to_string()),
            (false, Some(limit)) => ("io.max", format!("wiops={limit}")),
            (false, None) => ("io.max", "wiops=max".to_owned()),
        };
        fs::write(self.cgroup.join(file), format!("{} {value}", self.device)).unwrap();
    }
}

impl Drop for DiskThrottle {
    fn drop(&mut self) {
        _ = fs::remove_dir(&self.cgroup);
    }
}
