//! Resolves host names on short-lived threads, because `getaddrinfo` blocks.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, OnceLock},
    task::Poll,
    thread,
    time::{Duration, Instant},
};

const MAX_THREADS: usize = 32;
/// A dial starts a new lookup in the background if the last one is older.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

type Lookup = Arc<OnceLock<io::Result<Vec<SocketAddr>>>>;

#[derive(Default)]
struct Entry {
    /// From the last lookup that succeeded, so that an outage of DNS is not one of the cluster.
    addresses: Vec<SocketAddr>,
    last_error: Option<String>,
    lookup: Option<Lookup>,
    start_time: Option<Instant>,
}

#[derive(Default)]
pub struct Resolver {
    entries: HashMap<String, Entry>,
    /// Each running thread holds a clone.
    thread_counter: Arc<()>,
}

impl Resolver {
    /// Successive values of `attempt` rotate through the addresses of a name that has several.
    pub fn resolve(
        &mut self,
        address: &str,
        attempt: u32,
        now: Instant,
    ) -> Poll<io::Result<SocketAddr>> {
        if let Ok(address) = address.parse() {
            return Poll::Ready(Ok(address));
        }
        let entry = self.entries.entry(address.to_owned()).or_default();
        if let Some(lookup) = entry.lookup.take_if(|lookup| lookup.get().is_some()) {
            match lookup.wait() {
                Ok(addresses) => entry.addresses.clone_from(addresses),
                Err(error) => entry.last_error = Some(error.to_string()),
            }
        }
        if entry.lookup.is_none()
            && entry.start_time.is_none_or(|time| now >= time + REFRESH_INTERVAL)
            && Arc::strong_count(&self.thread_counter) <= MAX_THREADS
        {
            entry.start_time = Some(now);
            entry.lookup = Some(start_lookup(address.to_owned(), self.thread_counter.clone())?);
        }
        match (entry.addresses.len(), &entry.last_error) {
            (0, None) => Poll::Pending,
            (0, Some(error)) => Poll::Ready(Err(io::Error::other(error.clone()))),
            (count, _) => Poll::Ready(Ok(entry.addresses[attempt as usize % count])),
        }
    }
}

fn start_lookup(address: String, thread_counter: Arc<()>) -> io::Result<Lookup> {
    let lookup = Lookup::default();
    let result = lookup.clone();
    thread::Builder::new().name("resolver".to_owned()).spawn(move || {
        result.get_or_init(|| address.to_socket_addrs().map(Vec::from_iter));
        drop(thread_counter);
    })?;
    Ok(lookup)
}
