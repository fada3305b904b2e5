//! Identifies local client processes, and proves that they have exited.

use std::{
    collections::BTreeMap,
    fs, io,
    os::{
        fd::{AsFd, OwnedFd},
        unix::fs::MetadataExt,
    },
    path::{Path, PathBuf},
    thread::{self, JoinHandle},
};

use nix::sys::socket::{
    getsockopt,
    sockopt::{PeerCredentials, PeerPidfd},
};
use qvol_core::{ClientId, ClientState, NamespacedPid, Peer, ProcessId};
use qvol_transport::durable_files;
use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    io::Errno,
    process::{Pid, PidfdFlags, pidfd_open, test_kill_process},
};

/// Before pidfs, which came with Linux 6.9, all pidfds share one inode.
const PIDFS_MAGIC: u64 = 0x5049_4446;
/// Each costs a descriptor. Forgetting a process only keeps its fence until a handover.
const MAX_WATCHED_COUNT: usize = 1024;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// The kernel's `PROC_PID_INIT_INO`.
const INITIAL_PID_NAMESPACE: u64 = 0xEFFF_FFFC;
const BOOT_ID_FILE: &str = "boot-ids";
/// Each line has a boot id and its [`ProcessTable::read_machine_key`], the newest first.
const MACHINE_BOOT_FILE: &str = "machine-boots";
/// A record from an earlier boot than these outlasts it until a handover.
const MAX_BOOT_ID_COUNT: usize = 16;

/// The processes that have certainly ended once the boot id has changed.
#[derive(Clone, Copy, Debug)]
pub enum BootScope {
    Kernel,
    /// systemd-nspawn and LXC mount a random boot id over the kernel's at each start of a container.
    Container,
}

impl BootScope {
    fn contains(self, process: &ProcessId) -> bool {
        matches!(self, Self::Kernel)
            || process.pid.is_some_and(|pid| pid.namespace != INITIAL_PID_NAMESPACE)
    }

    /// Refuses a process that would get another identity, and so lose its role or its fence, while it runs.
    pub fn check_peer(self, peer: &Peer) -> Result<(), String> {
        match peer {
            Peer::Process(process) if !self.contains(process) => Err(format!(
                "this client is outside the server's container, whose boot id is not the kernel's; \
                 bind-mount the host's {BOOT_ID_PATH} at that path in the container"
            )),
            _ => Ok(()),
        }
    }
}

#[derive(Debug)]
pub struct ProcessTable {
    boot_id: String,
    pub boot_scope: BootScope,
    /// The kernel's boot ids that this server has seen from a container. `None` if it saves none.
    kernel_boot_ids: Option<Vec<String>>,
    /// The earlier boots in which this node ran on this machine.
    ended_boot_ids: Vec<String>,
    pid_namespace: u64,
    /// Whether `/proc` shows true start times, under the pids of `pid_namespace`.
    is_procfs_usable: bool,
    /// The pidfds, by inode, of clients that have no pid in `pid_namespace`, as when the server runs
    /// in a container.
    watched: BTreeMap<u64, OwnedFd>,
}

impl ProcessTable {
    /// A node has a `cache_directory`, and a standalone frontend a `boot_id_directory`.
    pub fn open(
        cache_directory: Option<&Path>,
        boot_id_directory: Option<&Path>,
    ) -> io::Result<Self> {
        let status = fs::read_to_string("/proc/self/status")?;
        // An outer namespace's `/proc` lists one pid for each level.
        let is_own_procfs = (status.lines().find_map(|line| line.strip_prefix("NSpid:")))
            .is_none_or(|pids| pids.split_whitespace().count() == 1);
        // A time namespace shifts every start time that its processes read.
        let offsets = fs::read_to_string("/proc/self/timens_offsets").unwrap_or_default();
        let is_time_shifted =
            offsets.lines().any(|line| line.split_whitespace().skip(1).any(|value| value != "0"));
        let is_on_procfs = rustix::fs::statfs(BOOT_ID_PATH)?.f_type == rustix::fs::PROC_SUPER_MAGIC;
        let mut table = Self {
            boot_id: fs::read_to_string(BOOT_ID_PATH)?.trim().to_owned(),
            boot_scope: if is_on_procfs { BootScope::Kernel } else { BootScope::Container },
            pid_namespace: fs::metadata("/proc/self/ns/pid")?.ino(),
            is_procfs_usable: is_own_procfs && !is_time_shifted,
            watched: BTreeMap::new(),
            kernel_boot_ids: None,
            ended_boot_ids: Vec::new(),
        };
        // Without that mount the container has never had its own boot id, and needs no lasting directory.
        let boot_id_directory = boot_id_directory.filter(|_| is_on_procfs && is_boot_id_mounted());
        table.kernel_boot_ids = (cache_directory.or(boot_id_directory))
            .map(|it| table.load_boot_ids(&it.join(BOOT_ID_FILE)));
        if let Some((directory, key)) = cache_directory.zip(table.read_machine_key()) {
            table.load_ended_boots(directory.join(MACHINE_BOOT_FILE), &key);
        }
        Ok(table)
    }

    /// Returns what a standalone frontend also takes for the same machine. A container that has the kernel's
    /// boot id has no key, because it can move with all its files while the machine keeps running.
    fn read_machine_key(&self) -> Option<String> {
        let read_word =
            |path| Some(fs::read_to_string(path).ok()?.split_whitespace().next()?.to_owned());
        let scope = match self.boot_scope {
            BootScope::Container => "container",
            BootScope::Kernel if self.pid_namespace == INITIAL_PID_NAMESPACE => "kernel",
            BootScope::Kernel => return None,
        };
        let (machine_id, hostname) =
            (read_word("/etc/machine-id")?, read_word("/proc/sys/kernel/hostname")?);
        Some(format!("{scope} {machine_id} {hostname}"))
    }

    /// Also saves the present boot, in the returned thread, so that a start does not wait for the disk.
    fn load_ended_boots(&mut self, path: PathBuf, machine_key: &str) -> Option<JoinHandle<()>> {
        let text = fs::read_to_string(&path).unwrap_or_default();
        let lines = Vec::from_iter(text.lines().take(MAX_BOOT_ID_COUNT));
        let entries = lines.iter().filter_map(|line| line.split_once(' '));
        let ended = entries.filter(|(id, key)| *key == machine_key && *id != self.boot_id);
        self.ended_boot_ids = ended.map(|(id, _)| id.to_owned()).collect();
        let line = format!("{} {machine_key}", self.boot_id);
        if lines.contains(&line.as_str()) {
            return None;
        }
        let text = format!("{line}\n{}", lines.join("\n"));
        thread::Builder::new().spawn(move || save_boot_ids(&path, text)).ok()
    }

    /// Adds the present one, if it is the kernel's and a client can be outside the pid namespace.
    fn load_boot_ids(&self, path: &Path) -> Vec<String> {
        let text = fs::read_to_string(path).unwrap_or_default();
        let mut boot_ids = Vec::from_iter(text.lines().take(MAX_BOOT_ID_COUNT).map(str::to_owned));
        if matches!(self.boot_scope, BootScope::Kernel)
            && self.pid_namespace != INITIAL_PID_NAMESPACE
            && !boot_ids.contains(&self.boot_id)
        {
            boot_ids.insert(0, self.boot_id.clone());
            save_boot_ids(path, boot_ids.join("\n"));
        }
        boot_ids
    }

    /// Whether `process`, which has another boot id, has ended with that boot.
    fn has_boot_ended(&self, process: &ProcessId) -> bool {
        // Earlier releases recorded a process outside a container under the container's boot id.
        let is_boot_id_valid = process.pid.is_some()
            || self.kernel_boot_ids.as_ref().is_none_or(|ids| ids.contains(&process.boot_id));
        self.boot_scope.contains(process) && is_boot_id_valid
    }

    /// Returns the process that connected the Unix socket `socket`.
    pub fn identify_peer(&mut self, socket: impl AsFd) -> io::Result<ProcessId> {
        let number = getsockopt(&socket, PeerCredentials)?.pid() as u32;
        let pid = (number != 0).then_some(NamespacedPid { namespace: self.pid_namespace, number });
        let pidfd = open_peer_pidfd(socket)?;
        let process = ProcessId {
            boot_id: self.boot_id.clone(),
            pidfs_inode: pidfd.as_ref().map(|(inode, _)| *inode),
            pid,
            start_time: self.read_start_time(number)?,
        };
        if let (None, Some((inode, pidfd))) = (pid, pidfd) {
            self.watch_process(inode, pidfd);
        }
        Ok(process)
    }

    /// Makes room by forgetting the oldest process that has exited, or else the oldest.
    fn watch_process(&mut self, inode: u64, pidfd: OwnedFd) {
        self.watched.insert(inode, pidfd);
        if self.watched.len() > MAX_WATCHED_COUNT {
            match self.watched.iter().find(|(_, pidfd)| has_exited(pidfd)) {
                Some((&inode, _)) => _ = self.watched.remove(&inode),
                None => _ = self.watched.pop_first(),
            }
        }
    }

    /// Returns the state of a `client` that has no connection.
    pub fn get_state(&self, client: &ClientId) -> ClientState {
        // Unlike `OtherBoot`, this also ends the guest of another frontend of the machine.
        let is_of_ended_boot = |process: &ProcessId| {
            self.ended_boot_ids.contains(&process.boot_id) && self.boot_scope.contains(process)
        };
        if client.is_guest() && client.get_process().is_some_and(is_of_ended_boot) {
            ClientState::Exited
        } else if client.get_boot_id().is_some_and(|boot_id| boot_id != self.boot_id)
            && client.get_process().is_none_or(|process| self.has_boot_ended(process))
        {
            ClientState::OtherBoot
        } else if client.get_process().is_some_and(|process| self.is_dead(process)) {
            ClientState::Exited
        } else {
            ClientState::Unknown
        }
    }

    /// Whether `process` is one of this machine that has certainly exited. A process that merely
    /// cannot be seen from here is not dead.
    fn is_dead(&self, process: &ProcessId) -> bool {
        if process.boot_id != self.boot_id {
            return false;
        }
        if let Some(pidfd) = process.pidfs_inode.and_then(|inode| self.watched.get(&inode)) {
            return has_exited(pidfd);
        }
        let Some(NamespacedPid { namespace, number }) = process.pid else { return false };
        let Some(pid) = i32::try_from(number).ok().and_then(Pid::from_raw) else { return false };
        let is_pid_reused = || {
            let start_time = self.read_start_time(number).ok().flatten();
            start_time.zip(process.start_time).is_some_and(|(current, old)| current != old)
        };
        namespace == self.pid_namespace
            && (test_kill_process(pid) == Err(Errno::SRCH)
                // Unlike a signal, a pidfd shows the exit of a process that is not yet reaped.
                || pidfd_open(pid, PidfdFlags::empty()).is_ok_and(|pidfd| has_exited(&pidfd))
                || is_pid_reused())
    }

    /// Returns field 22 of `/proc/PID/stat`, or `None` if it is hidden or gone.
    fn read_start_time(&self, pid: u32) -> io::Result<Option<u64>> {
        use io::ErrorKind::{NotFound, PermissionDenied};
        if !self.is_procfs_usable {
            return Ok(None);
        }
        let bytes = match fs::read(format!("/proc/{pid}/stat")) {
            Err(error) if matches!(error.kind(), NotFound | PermissionDenied) => return Ok(None),
            // The process was reaped between the open and the read.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::SRCH) => return Ok(None),
            result => result?,
        };
        // Field 2, the name in parentheses, may contain any bytes.
        String::from_utf8_lossy(&bytes)
            .rsplit_once(')')
            .and_then(|(_, fields)| fields.split_whitespace().nth(22 - 3)?.parse().ok())
            .map(Some)
            .ok_or_else(|| io::Error::other(format!("/proc/{pid}/stat has no start time")))
    }
}

fn is_boot_id_mounted() -> bool {
    let mounts = fs::read_to_string("/proc/self/mountinfo").unwrap_or_default();
    mounts.lines().any(|line| line.split(' ').nth(4) == Some(BOOT_ID_PATH))
}

fn save_boot_ids(path: &Path, text: String) {
    let result = path.parent().map_or(Ok(()), |it| durable_files::create_directory(it, 0o700));
    if let Err(error) = result.and_then(|()| durable_files::write_atomically(path, text, 0o600)) {
        tracing::warn!(
            path = %path.display(), %error,
            "cannot save the boot id, so a guest may need a handover after a reboot; check `state_directory`"
        );
    }
}

/// Returns the pidfd of the peer of `socket` with its inode, if the kernel has pidfs.
fn open_peer_pidfd(socket: impl AsFd) -> io::Result<Option<(u64, OwnedFd)>> {
    use nix::errno::Errno::{EMFILE, ENFILE, ENOMEM};
    let pidfd = match getsockopt(&socket, PeerPidfd) {
        Ok(pidfd) => pidfd,
        // A transient error must not make a client indistinguishable from others.
        Err(error @ (EMFILE | ENFILE | ENOMEM)) => return Err(error.into()),
        // The kernel is older than 6.5, or the process has been reaped.
        Err(_) => return Ok(None),
    };
    let is_pidfs = u64::try_from(rustix::fs::fstatfs(&pidfd)?.f_type) == Ok(PIDFS_MAGIC);
    Ok(is_pidfs.then_some((rustix::fs::fstat(&pidfd)?.st_ino, pidfd)))
}

fn has_exited(pidfd: &OwnedFd) -> bool {
    let mut descriptors = [PollFd::new(pidfd, PollFlags::IN)];
    poll(&mut descriptors, Some(&Timespec::default())).is_ok()
        && descriptors[0].revents().contains(PollFlags::IN)
}

#[cfg(test)]
mod tests {
    use std::{os::unix::net::UnixStream, process::Command};

    use rustix::process::{WaitId, WaitIdOptions, waitid};

    use super::*;

    fn identify_self(table: &mut ProcessTable) -> ProcessId {
        let (socket, _peer) = UnixStream::pair().unwrap();
        table.identify_peer(&socket).unwrap()
    }

    fn is_dead(table: &ProcessTable, process: ProcessId) -> bool {
        table.is_dead(&process)
    }

    #[test]
    fn a_live_process_is_dead_only_if_it_reuses_the_pid() {
        let mut table = ProcessTable::open(None, None).unwrap();
        let own = identify_self(&mut table);
        assert_eq!(own.pid.unwrap().number, std::process::id());
        assert!(!is_dead(&table, own.clone()));
        assert!(!is_dead(&table, ProcessId { pid: None, start_time: None, ..own.clone() }));
        let predecessor = ProcessId { start_time: Some(own.start_time.unwrap() - 1), ..own };
        assert!(is_dead(&table, predecessor.clone()));
        table.is_procfs_usable = false;
        assert!(!is_dead(&table, predecessor));
    }

    #[test]
    fn a_containers_boot_id_ends_only_the_processes_of_a_container() {
        let mut table = ProcessTable::open(None, None).unwrap();
        for (attributes, is_contained) in
            [("inode=4", false), ("pid=1,ns=4026531836", false), ("pid=1,ns=2", true)]
        {
            let client = format!("vm@other/process,{attributes}").parse().unwrap();
            table.boot_scope = BootScope::Kernel;
            assert_eq!(table.get_state(&client), ClientState::OtherBoot);
            table.boot_scope = BootScope::Container;
            assert_eq!(table.get_state(&client) == ClientState::OtherBoot, is_contained);
            assert_eq!(table.boot_scope.check_peer(&client.peer).is_ok(), is_contained);
        }
    }

    #[test]
    fn a_reboot_ends_a_process_outside_the_namespace_only_under_a_saved_boot_id() {
        let directory = tempfile::tempdir().unwrap();
        let mut table = ProcessTable::open(None, None).unwrap();
        (table.pid_namespace, table.boot_scope) = (2, BootScope::Kernel);
        for boot_id in ["first", "second"] {
            table.boot_id = boot_id.into();
            table.kernel_boot_ids = Some(table.load_boot_ids(&directory.path().join(BOOT_ID_FILE)));
        }
        let get_state = |text: &str| table.get_state(&text.parse().unwrap());
        assert_eq!(get_state("vm@first/process,inode=4"), ClientState::OtherBoot);
        assert_eq!(get_state("vm@container/process,inode=4"), ClientState::Unknown);
    }

    #[test]
    fn a_node_proves_the_end_of_only_its_own_machines_earlier_boots() {
        let directory = tempfile::tempdir().unwrap();
        let mut table = ProcessTable::open(None, None).unwrap();
        table.boot_scope = BootScope::Kernel;
        for (boot_id, machine_key) in [("original", "a"), ("first", "b"), ("second", "b")] {
            table.boot_id = boot_id.into();
            let path = directory.path().join(MACHINE_BOOT_FILE);
            table.load_ended_boots(path, machine_key).unwrap().join().unwrap();
        }
        for boot_id in ["original", "first", "second", "other"] {
            let guest = format!("vm@{boot_id}/process,inode=4").parse().unwrap();
            assert_eq!(table.get_state(&guest) == ClientState::Exited, boot_id == "first");
        }
    }

    #[test]
    fn an_exit_is_proven_only_by_a_pidfd_or_by_a_pid_of_this_namespace() {
        let mut table = ProcessTable::open(None, None).unwrap();
        let mut child = Command::new("true").spawn().unwrap();
        let pidfd = pidfd_open(Pid::from_child(&child), PidfdFlags::empty()).unwrap();
        let pid = NamespacedPid { namespace: table.pid_namespace, number: child.id() };
        let process =
            ProcessId { boot_id: table.boot_id.clone(), pid: Some(pid), ..ProcessId::default() };
        let options = WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::PidFd(pidfd.as_fd()), options).unwrap();
        assert!(is_dead(&table, process.clone()));
        child.wait().unwrap();
        assert!(is_dead(&table, process.clone()));
        assert!(!is_dead(&table, ProcessId { boot_id: "other".into(), ..process.clone() }));

        let pid = Some(NamespacedPid { namespace: pid.namespace + 1, ..pid });
        let foreign = ProcessId { pid, pidfs_inode: Some(7), ..process };
        assert!(!is_dead(&table, foreign.clone()));
        table.watch_process(7, pidfd);
        assert!(is_dead(&table, foreign));
    }
}
