//! Identifies local client processes, so that a superseded VM stays fenced while it lives.

use std::{fs, io, net::IpAddr, os::fd::AsFd, os::unix::fs::MetadataExt};

use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use qvol_core::ClientId;
use rustix::{
    io::Errno,
    process::{Pid, test_kill_process},
};

/// Stands for a pid in another namespace, or a start time that `/proc` hides. Such clients may share
/// an identity, which fences too many of them rather than too few.
const UNKNOWN: u32 = 0;

#[derive(Debug)]
pub struct ProcessTable {
    boot_id: String,
    /// `boot_id` and this process's pid namespace: the scope in which a pid has meaning.
    pid_scope: String,
}

impl ProcessTable {
    pub fn open() -> io::Result<Self> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned();
        let namespace = fs::metadata("/proc/self/ns/pid")?.ino();
        Ok(Self { pid_scope: format!("{boot_id}/{namespace}"), boot_id })
    }

    /// Returns the process that connected the Unix socket `socket`.
    pub fn identify_peer(&self, socket: impl AsFd) -> io::Result<Peer> {
        let pid = getsockopt(&socket, PeerCredentials)?.pid() as u32;
        let start_time = match read_start_time(pid) {
            Ok(start_time) => start_time,
            Err(error) if is_hidden(&error) => UNKNOWN.into(),
            // A transient error such as EMFILE must not give a fenced client a new identity.
            Err(error) => return Err(error),
        };
        let process = ClientId::Process { boot_id: self.pid_scope.clone(), pid, start_time };
        Ok(Peer::Local { process, boot_id: self.boot_id.clone() })
    }

    /// Whether `client` is a process of this machine that has certainly exited.
    pub fn is_dead(&self, client: &ClientId) -> bool {
        let ClientId::Process { boot_id, pid, start_time } = client else { return false };
        let Some(process) = i32::try_from(*pid).ok().and_then(Pid::from_raw) else { return false };
        let is_pid_reused = || {
            *start_time != u64::from(UNKNOWN)
                && read_start_time(*pid).is_ok_and(|current_time| current_time != *start_time)
        };
        *boot_id == self.pid_scope
            && (test_kill_process(process) == Err(Errno::SRCH) || is_pid_reused())
    }
}

/// What a socket tells of its client.
pub enum Peer {
    Local { process: ClientId, boot_id: String },
    Remote(IpAddr),
}

impl Peer {
    /// Returns the client's identity. `label` is the `ID` of an export name `NAME@ID`.
    pub fn get_client(&self, label: Option<&str>) -> ClientId {
        match (self, label.map(str::to_owned)) {
            (&Self::Remote(address), label) => ClientId::Remote { address, label },
            // Scoped to the machine, because a guest that is started elsewhere has the same label.
            (Self::Local { boot_id, .. }, Some(label)) => {
                ClientId::Labeled { boot_id: boot_id.clone(), label }
            }
            (Self::Local { process, .. }, None) => process.clone(),
        }
    }
}

fn is_hidden(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::PermissionDenied)
}

/// Returns field 22 of `/proc/PID/stat`. Field 2, the name in parentheses, may contain any bytes.
fn read_start_time(pid: u32) -> io::Result<u64> {
    let bytes = fs::read(format!("/proc/{pid}/stat"))?;
    String::from_utf8_lossy(&bytes)
        .rsplit_once(')')
        .and_then(|(_, fields)| fields.split_whitespace().nth(22 - 3)?.parse().ok())
        .ok_or_else(|| io::Error::other(format!("/proc/{pid}/stat has no start time")))
}

#[cfg(test)]
mod tests {
    use std::{os::unix::net::UnixStream, process::Command};

    use super::*;

    #[test]
    fn only_a_local_process_that_exited_is_dead() {
        let table = ProcessTable::open().unwrap();
        let build_client = |boot_id: &str, pid, start_time| ClientId::Process {
            boot_id: boot_id.into(),
            pid,
            start_time,
        };
        let (socket, _peer) = UnixStream::pair().unwrap();
        let own_pid = std::process::id();
        let own_start_time = read_start_time(own_pid).unwrap();
        let own_client = table.identify_peer(&socket).unwrap().get_client(None);
        assert_eq!(own_client, build_client(&table.pid_scope, own_pid, own_start_time));
        assert!(!table.is_dead(&own_client));
        assert!(table.is_dead(&build_client(&table.pid_scope, own_pid, own_start_time + 1)));
        assert!(!table.is_dead(&build_client(&table.pid_scope, UNKNOWN, UNKNOWN.into())));

        let mut child = Command::new("true").spawn().unwrap();
        let start_time = read_start_time(child.id()).unwrap();
        child.wait().unwrap();
        assert!(table.is_dead(&build_client(&table.pid_scope, child.id(), start_time)));
        assert!(!table.is_dead(&build_client("another machine", child.id(), start_time)));
    }
}
