//! A disk that can hang or die.

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, Stdio},
};

use rustix::thread::{UnshareFlags, unshare_unsafe};
use tempfile::TempDir;

use crate::{common::*, injection::require_root};

/// A file system on a loop device, whose image is on another. Freezing that one hangs the device.
pub struct LoopDisk {
    directory: TempDir,
}

impl LoopDisk {
    /// Moves the calling thread, with what it starts from now on, into a new mount namespace.
    pub fn create() -> Self {
        require_root();
        // SAFETY: only unsharing the descriptor table is unsound, and `FILES` is not set.
        unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.unwrap();
        let disk = Self { directory: TempDir::new().unwrap() };
        disk.run("mount --make-rprivate /");
        for (image, mount, mebibytes) in [("image", "outer", 1024), ("outer/image", "inner", 900)] {
            File::create(disk.get_path(image)).unwrap().set_len(mebibytes << 20).unwrap();
            fs::create_dir(disk.get_path(mount)).unwrap();
            disk.run(&format!("mkfs.ext4 -q -b 4096 {image}"));
            disk.run(&format!("mount -o loop {image} {mount}"));
        }
        disk
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn build_command(&self, script: &str) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("PATH=$PATH:/usr/sbin:/sbin; {script}")]);
        command.current_dir(&self.directory);
        command
    }

    pub fn run(&self, script: &str) {
        run_command(&mut self.build_command(script));
    }

    /// Returns whether `script` has succeeded.
    pub fn try_run(&self, script: &str) -> bool {
        self.build_command(script).output().unwrap().status.success()
    }

    /// The hang also ends by itself, so that a failed test can reap its processes.
    pub fn hang(&self) -> Hang {
        self.run("fsfreeze --freeze outer");
        let script = format!("timeout {} cat; fsfreeze --unfreeze outer", WAIT_TIMEOUT.as_secs());
        Hang(self.build_command(&script).stdin(Stdio::piped()).process_group(0).spawn().unwrap())
    }
}

impl Drop for LoopDisk {
    fn drop(&mut self) {
        self.try_run("umount --lazy inner outer");
    }
}

/// Drop this before the processes that use the disk, which cannot exit meanwhile.
pub struct Hang(Child);

impl Drop for Hang {
    fn drop(&mut self) {
        // This closes its standard input.
        _ = self.0.wait();
    }
}
