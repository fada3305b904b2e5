//! What passes through `execve`: the sockets, and a memory file that describes them.

use std::{
    env, fs,
    fs::File,
    io::{Read, Seek, Write},
    os::{
        fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd, RawFd},
        unix::{net::UnixStream, process::CommandExt},
    },
    path::Path,
    process::{self, Command},
};

use anyhow::Context;
use qvol_node::{SavedHost, SuspendedHost};
use rustix::{
    fs::{MemfdFlags, memfd_create},
    io::{FdFlags, fcntl_setfd},
    net::{getsockname, sockopt::socket_acceptconn},
};
use serde::{Deserialize, Serialize};

/// Raise it only for a change that the previous release cannot read, and keep reading the old one.
pub const FORMAT_VERSION: u32 = 1;
/// `PID:DESCRIPTOR` of the memory file. The pid keeps a child from taking it for its own.
const STATE_VARIABLE: &str = "QVOL_RESTART_STATE";

/// CBOR with field names.
#[derive(Serialize, Deserialize)]
struct State {
    host: SavedHost,
    sockets: Vec<RawFd>,
    listeners: Vec<RawFd>,
    requester: RawFd,
}

pub struct Inheritance {
    pub host: SuspendedHost,
    /// Without those of systemd's socket activation, which keep their numbers and variables.
    pub listeners: Vec<OwnedFd>,
    /// Waits for the outcome.
    pub requester: UnixStream,
}

/// Returns a copy of each listening socket, except those of socket activation.
pub fn copy_listeners() -> anyhow::Result<Vec<OwnedFd>> {
    let mut addresses = Vec::new();
    let mut listeners = Vec::new();
    let activated = Vec::from_iter(sd_notify::listen_fds()?);
    let names = fs::read_dir("/proc/self/fd")?.flatten().map(|entry| entry.file_name());
    let mut descriptors = Vec::from_iter(names.filter_map(|it| it.to_str()?.parse::<RawFd>().ok()));
    descriptors.sort_by_key(|descriptor| !activated.contains(descriptor));
    for descriptor in descriptors {
        // SAFETY: a descriptor that is closed meanwhile only fails the query, and no thread closes a
        // listener while the gateway runs.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        if socket_acceptconn(socket) == Ok(true) {
            let address = getsockname(socket)?;
            if !activated.contains(&descriptor) && !addresses.contains(&address) {
                listeners.push(socket.try_clone_to_owned()?);
            }
            addresses.push(address);
        }
    }
    Ok(listeners)
}

/// Returns a command that runs `binary` with this process's arguments.
pub fn build_command(binary: &Path) -> Command {
    let mut command = Command::new(binary);
    command.args(env::args_os().skip(1));
    command
}

impl Inheritance {
    /// Returns what the previous program of this process has left. Call this once.
    pub fn take() -> anyhow::Result<Option<Self>> {
        let value = env::var(STATE_VARIABLE).unwrap_or_default();
        let Some(descriptor) = value.strip_prefix(&format!("{}:", process::id())) else {
            return Ok(None);
        };
        let claim = |descriptor| {
            // SAFETY: `execute` has left each descriptor open for this call, and listed it once.
            let descriptor = unsafe { OwnedFd::from_raw_fd(descriptor) };
            fcntl_setfd(&descriptor, FdFlags::CLOEXEC).map(|()| descriptor)
        };
        let mut bytes = Vec::new();
        File::from(claim(descriptor.parse()?)?).read_to_end(&mut bytes)?;
        let state: State = minicbor_serde::from_slice(&bytes)
            .context("cannot decode the state of the previous process")?;
        let claim_all = |list: Vec<_>| list.into_iter().map(claim).collect::<Result<Vec<_>, _>>();
        Ok(Some(Self {
            host: SuspendedHost { saved: state.host, sockets: claim_all(state.sockets)? },
            listeners: claim_all(state.listeners)?,
            requester: claim(state.requester)?.into(),
        }))
    }

    /// Replaces the program with `binary`, or with itself if that fails.
    pub fn execute(self, binary: &Path) -> anyhow::Result<std::convert::Infallible> {
        let list_numbers = |list: &[OwnedFd]| list.iter().map(AsRawFd::as_raw_fd).collect();
        let state = State {
            host: self.host.saved,
            sockets: list_numbers(&self.host.sockets),
            listeners: list_numbers(&self.listeners),
            requester: self.requester.as_raw_fd(),
        };
        let mut file = File::from(memfd_create("qvol-restart", MemfdFlags::empty())?);
        file.write_all(&minicbor_serde::to_vec(&state)?)?;
        file.rewind()?;
        let passed = [state.requester].into_iter().chain(state.sockets).chain(state.listeners);
        for descriptor in passed.chain(sd_notify::listen_fds()?) {
            // SAFETY: `self` owns it, or it is a listener of socket activation, which the suspended
            // host has left open.
            fcntl_setfd(unsafe { BorrowedFd::borrow_raw(descriptor) }, FdFlags::empty())?;
        }
        let value = format!("{}:{}", process::id(), file.as_raw_fd());
        let error = build_command(binary).env(STATE_VARIABLE, &value).exec();
        let reason = format!("cannot run {}: {error}", binary.display());
        super::control::write_line(&self.requester, &super::Outcome::Failed(reason)).ok();
        Err(build_command(Path::new("/proc/self/exe")).env(STATE_VARIABLE, &value).exec().into())
    }
}

#[cfg(test)]
mod tests {
    use qvol_testing::{get_golden_path, golden};

    use super::{
        super::control::{Outcome, Request},
        *,
    };

    /// The memory file of a node with a guest, a TCP writer in the middle of a write, a fenced client,
    /// a departure and two handshakes. Never replace it once a release writes this format.
    const GOLDEN_STATE: &[u8] = include_bytes!("../../../tests/fixtures/restart-state-1.cbor");

    #[test]
    fn the_golden_state_decodes_and_keeps_every_field() {
        let state: State = minicbor_serde::from_slice(GOLDEN_STATE).unwrap();
        assert!(GOLDEN_STATE.escape_ascii().to_string().contains("cookie"));
        golden::check_scalars(GOLDEN_STATE, &golden::encode_cbor(&state)).unwrap();
    }

    /// The `qvol reload` of one release asks a process of another.
    #[test]
    fn the_state_and_the_control_lines_match_their_golden_bytes() {
        golden::check_cbor::<State>(get_golden_path!("restart-state"));
        golden::check_json::<Request>(get_golden_path!("restart-request"));
        golden::check_json::<Outcome>(get_golden_path!("restart-outcome"));
    }
}
