//! An NBD server in memory that misbehaves on request.

use std::{
    io::{self, Read, Write},
    os::unix::net::{UnixListener, UnixStream},
    path::PathBuf,
    sync::{Arc, Mutex, MutexGuard},
    thread,
    time::Duration,
};

use tempfile::TempDir;

const EXPORT_BYTES: usize = 4 << 20;
const FAULT_INTERVAL: u64 = 50;
const EIO: u32 = 5;
pub const STALL: Duration = Duration::from_millis(500);

/// A fault hits every [`FAULT_INTERVAL`]th write of at most 8 KiB, unless it says otherwise.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    None,
    DropWrite,
    TearWrite,
    /// Applies the write, and replies EIO.
    FailWrite,
    /// Applies the write, and closes the connection.
    Disconnect,
    /// Sleeps for [`STALL`], once.
    Stall,
    /// Fails all of them.
    FailAllWrites,
    /// Replies to none of them.
    IgnoreAllWrites,
}

pub struct State {
    pub data: Vec<u8>,
    pub fault: Fault,
    pub write_count: u64,
}

pub struct Server {
    directory: TempDir,
    state: Arc<Mutex<State>>,
}

impl Server {
    pub fn start(fault: Fault) -> Self {
        let state = State { data: vec![0; EXPORT_BYTES], fault, write_count: 0 };
        let server = Self { directory: TempDir::new().unwrap(), state: Arc::new(state.into()) };
        let listener = UnixListener::bind(server.get_path("socket")).unwrap();
        let state = server.state.clone();
        thread::spawn(move || {
            for stream in listener.incoming() {
                let state = state.clone();
                thread::spawn(move || serve_connection(stream?, &state));
            }
        });
        server
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn get_uri(&self) -> String {
        format!("nbd+unix:///disk?socket={}", self.get_path("socket").display())
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }
}

fn read_bytes(stream: &mut UnixStream, length: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

fn parse_integer(bytes: &[u8]) -> usize {
    bytes.iter().fold(0, |value, &byte| value << 8 | usize::from(byte))
}

fn serve_connection(mut stream: UnixStream, state: &Mutex<State>) -> io::Result<()> {
    stream.write_all(b"NBDMAGICIHAVEOPT\0\x01")?;
    let option = read_bytes(&mut stream, 20)?;
    read_bytes(&mut stream, parse_integer(&option[16..]))?;
    let reply = b"\0\x03\xe8\x89\x04\x55\x65\xa9\0\0\0\x07\0\0\0";
    let size = (EXPORT_BYTES as u64).to_be_bytes();
    stream.write_all(
        &[reply, &b"\x03\0\0\0\x0c\0\0"[..], &size, b"\0\x01", reply, b"\x01\0\0\0\0"].concat(),
    )?;
    loop {
        let request = read_bytes(&mut stream, 28)?;
        let (offset, length) = (parse_integer(&request[16..24]), parse_integer(&request[24..]));
        let (error, data) = match request[7] {
            0 => (0, state.lock().unwrap().data[offset..][..length].to_vec()),
            1 => {
                let payload = read_bytes(&mut stream, length)?;
                match apply_write(&mut state.lock().unwrap(), offset, &payload) {
                    Fault::Disconnect => return Ok(()),
                    Fault::IgnoreAllWrites => continue,
                    Fault::FailWrite | Fault::FailAllWrites => (EIO, Vec::new()),
                    _ => (0, Vec::new()),
                }
            }
            _ => return Ok(()),
        };
        stream.write_all(
            &[b"\x67\x44\x66\x98", &error.to_be_bytes(), &request[8..16], &data].concat(),
        )?;
    }
}

/// Returns the fault that hit the write.
fn apply_write(state: &mut State, offset: usize, payload: &[u8]) -> Fault {
    state.write_count += 1;
    let is_hit = matches!(state.fault, Fault::FailAllWrites | Fault::IgnoreAllWrites)
        || state.write_count.is_multiple_of(FAULT_INTERVAL);
    let fault = if is_hit && payload.len() <= 8192 { state.fault } else { Fault::None };
    let length = match fault {
        Fault::DropWrite | Fault::FailAllWrites => 0,
        Fault::TearWrite => 512,
        _ => payload.len(),
    };
    state.data[offset..][..length].copy_from_slice(&payload[..length]);
    if fault == Fault::Stall {
        state.fault = Fault::None;
        thread::sleep(STALL);
    }
    fault
}
