//! The socket on which a process takes requests for a planned restart: one line of JSON each way.
//!
//! The next and the previous release read both lines.

use std::{
    fs,
    io::{self, BufRead, BufReader, Read, Write},
    os::{
        linux::net::SocketAddrExt,
        unix::{
            fs::MetadataExt,
            net::{SocketAddr, UnixListener, UnixStream},
        },
    },
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use rustix::{
    net::sockopt::socket_peercred,
    process::{Pid, geteuid, getpid},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

const MAX_LINE_BYTES: u64 = 64 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// Below systemd's default timeout for a reload.
const REPLY_TIMEOUT: Duration = Duration::from_secs(80);

#[derive(Serialize, Deserialize)]
pub struct Request {
    pub binary: PathBuf,
    /// Restart although nothing has changed, and without `ok-to-stop`.
    pub is_forced: bool,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Restarted,
    Unchanged,
    /// A disk hangs, so the process exits, and its supervisor must start it again.
    Exiting,
    /// The process serves as before.
    Failed(String),
}

/// The name is abstract, because the service may write no directory that its caller can find.
fn build_address(pid: Pid) -> io::Result<SocketAddr> {
    let namespace = fs::metadata("/proc/self/ns/pid")?.ino();
    SocketAddr::from_abstract_name(format!("qvol-restart/{namespace}/{pid}"))
}

pub fn bind_socket() -> io::Result<UnixListener> {
    UnixListener::bind_addr(&build_address(getpid())?)
}

/// A request names a program to run, so only root and this process's user may send one.
pub fn receive_request(stream: &UnixStream) -> anyhow::Result<Request> {
    let user = socket_peercred(stream)?.uid;
    ensure!(user.is_root() || user == geteuid(), "only root and the process's user may restart it");
    read_line(stream, REQUEST_TIMEOUT)
}

/// Asks the process `pid` to restart. Returns no [`Outcome::Failed`].
pub fn request_restart(pid: Pid, request: &Request) -> anyhow::Result<Outcome> {
    let stream = UnixStream::connect_addr(&build_address(pid)?).with_context(|| {
        format!("process {pid} is no qvol node or frontend of 0.3.0 or later; stop and start it")
    })?;
    ensure!(socket_peercred(&stream)?.pid == pid, "another process has the socket of {pid}");
    write_line(&stream, request)?;
    match read_line(&stream, REPLY_TIMEOUT)
        .with_context(|| format!("process {pid} did not report its restart; see its log"))?
    {
        Outcome::Failed(reason) => bail!("process {pid} was not restarted: {reason}"),
        outcome => Ok(outcome),
    }
}

pub fn write_line(mut stream: &UnixStream, value: &impl Serialize) -> anyhow::Result<()> {
    Ok(stream.write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
}

fn read_line<T: DeserializeOwned>(stream: &UnixStream, timeout: Duration) -> anyhow::Result<T> {
    stream.set_read_timeout(Some(timeout))?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LINE_BYTES)).read_line(&mut line)?;
    ensure!(!line.is_empty(), "the connection closed");
    Ok(serde_json::from_str(&line)?)
}
