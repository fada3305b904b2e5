//! The random crashes and full disks of `crash.rs`, on real file systems in loop devices.
//!
//! A power loss is a shutdown that drops the journal's uncommitted transactions. So this checks the
//! durability of allocations, sizes and names, but not the flushes of a device's cache.

use std::{
    fs::{self, File},
    os::unix::fs::MetadataExt,
    path::PathBuf,
    process::Command,
    thread,
    time::Duration,
};

use fastrand::Rng;
use qvol_core::BLOCK_BYTES;
use qvol_storage::{Backend, FileDisk, FileDiskOptions, OpenError};
use qvol_testing::enter_namespace;
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use tempfile::TempDir;

use crate::{
    crash::{Machine, Scenario, run_seeds},
    files::{MAY_FORMAT, create_directory},
};

/// XFS needs 300 MiB.
const IMAGE_BYTES: u64 = 320 << 20;
/// One for each backend, with and without a full disk.
const DEFAULT_SEED_COUNT: u64 = 4;

struct LoopMachine {
    directory: TempDir,
    backend: Backend,
}

impl LoopMachine {
    fn create(mkfs_command: &str, backend: Backend) -> Self {
        let machine = Self { directory: create_directory(), backend };
        File::create(machine.get_path("image")).unwrap().set_len(IMAGE_BYTES).unwrap();
        machine.run_command(&format!("{mkfs_command} image"));
        fs::create_dir(machine.get_path("mount")).unwrap();
        machine.run_command("mount -o loop image mount");
        fs::create_dir(machine.get_path("mount/data")).unwrap();
        machine.run_command("sync --file-system mount");
        machine
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    fn build_command(&self, command: &str) -> Command {
        let mut words = command.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(&self.directory);
        command
    }

    fn run_command(&self, command: &str) {
        let status = self.build_command(command).status();
        assert!(status.is_ok_and(|status| status.success()), "`{command}` failed");
    }

    fn open_disk(&self) -> FileDisk {
        let options = FileDiskOptions { backend: self.backend, ..MAY_FORMAT };
        FileDisk::open(&self.get_path("mount/data"), options).unwrap()
    }
}

impl Drop for LoopMachine {
    fn drop(&mut self) {
        _ = self.build_command("umount --lazy mount").status();
    }
}

impl Machine for LoopMachine {
    type Disk = FileDisk;

    fn crash(&self, disk: FileDisk, is_power_loss: bool) -> FileDisk {
        if is_power_loss {
            let get_device = |name| fs::metadata(self.get_path(name)).unwrap().dev();
            assert_ne!(get_device("mount"), get_device("image"), "the image is not mounted");
            // ext4 has the same ioctl.
            self.run_command("xfs_io -x -c shutdown mount");
        }
        drop(disk);
        if is_power_loss {
            // Worker threads, and processes that other threads start, hold files a little longer.
            let is_unmounted = (0..1000).any(|_| {
                thread::sleep(Duration::from_millis(10));
                self.build_command("umount mount").output().unwrap().status.success()
            });
            assert!(is_unmounted, "the file system stays busy");
            self.run_command("mount -o loop image mount");
        }
        self.open_disk()
    }

    fn stall_until(&self, _: &mut FileDisk, _: Duration) {}

    /// Another program's file takes the rest.
    fn set_free_bytes(&self, _: &mut FileDisk, free_bytes: Option<u64>) {
        let file = File::options().create(true).append(true).open(self.get_path("mount/filler"));
        let file = file.unwrap();
        let free_bytes = free_bytes.unwrap_or(0);
        if free_bytes >= IMAGE_BYTES {
            file.set_len(0).unwrap();
            // Otherwise a power loss can undo the truncation, and the file system stays full.
            return file.sync_all().unwrap();
        }
        let mut step = IMAGE_BYTES.next_power_of_two();
        while step >= BLOCK_BYTES {
            let statistics = statvfs(self.get_path("mount")).unwrap();
            let length = file.metadata().unwrap().len();
            if statistics.f_bfree < (free_bytes + step) / statistics.f_frsize
                || fallocate(&file, FallocateFlags::empty(), length, step).is_err()
            {
                step /= 2;
            }
        }
    }
}

fn enter_mount_namespace() -> bool {
    // The namespace's mounts end with the process.
    enter_namespace(&["--mount"])
}

fn check_file_system(mkfs_command: &str) {
    if enter_mount_namespace() {
        run_seeds(DEFAULT_SEED_COUNT, |seed| {
            let backend = if seed & 2 == 0 { Backend::Auto } else { Backend::Threads };
            let machine = LoopMachine::create(mkfs_command, backend);
            let disk = machine.open_disk();
            let mut scenario = Scenario::new(Rng::with_seed(seed), machine, disk);
            // One call in eight is still not staged.
            scenario.enable_staging();
            scenario.run(seed & 1 == 1);
        });
    }
}

#[test]
fn xfs_keeps_a_prefix_of_the_mutations_through_crashes_and_full_disks() {
    check_file_system("mkfs.xfs -q");
}

#[test]
fn ext4_keeps_a_prefix_of_the_mutations_through_crashes_and_full_disks() {
    check_file_system("mkfs.ext4 -q -b 4096 -m 0");
}

#[test]
fn file_system_that_cannot_hold_the_largest_volume_is_refused() {
    if enter_mount_namespace() {
        for options in ["-b 4096 -O ^huge_file", "-b 1024"] {
            let machine = LoopMachine::create(&format!("mkfs.ext4 -q {options}"), Backend::Auto);
            let result = FileDisk::open(&machine.get_path("mount/data"), MAY_FORMAT);
            assert!(matches!(result, Err(OpenError::FileSizeLimit(_))), "with {options}");
        }
    }
}

/// [`Scenario::run`] frees the space, crashes, and then waits for a checkpoint that needs the space.
#[test]
fn space_that_the_filler_freed_stays_free_after_a_power_loss() {
    if enter_mount_namespace() {
        let machine = LoopMachine::create("mkfs.xfs -q", Backend::Threads);
        let mut disk = machine.open_disk();
        machine.set_free_bytes(&mut disk, Some(1 << 20));
        machine.run_command("sync --file-system mount");
        machine.set_free_bytes(&mut disk, Some(IMAGE_BYTES));
        let _disk = machine.crash(disk, true);
        assert_eq!(fs::metadata(machine.get_path("mount/filler")).unwrap().len(), 0);
    }
}
