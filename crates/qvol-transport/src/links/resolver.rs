//! Resolves host names on short-lived threads, because `getaddrinfo` blocks.
//!
//! DNS only proposes addresses. The one at which a name's host was last authenticated is tried
//! first, and is saved, so that neither an outage of DNS nor a wrong answer is one of the cluster.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    path::PathBuf,
    sync::{Arc, OnceLock},
    task::Poll,
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use crate::durable_files::write_atomically;

const MAX_THREADS: usize = 32;
/// A dial starts a new lookup in the background if the last one is older.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// For a name without any address that nothing dials, and for a save that has failed.
const RETRY_INTERVAL: Duration = Duration::from_secs(60);

type Lookup = Arc<OnceLock<io::Result<Vec<SocketAddr>>>>;

#[derive(Default)]
struct Entry {
    /// Where the host was last authenticated. Until then, the first answer.
    preferred: Option<SocketAddr>,
    /// From the last lookup that succeeded.
    answers: Vec<SocketAddr>,
    /// The host's address in its last authenticated connection, whichever side dialed that.
    last_ip: Option<IpAddr>,
    /// Where probes and tunnels have not reached the host since then.
    failed: Vec<SocketAddr>,
    last_error: Option<String>,
    lookup: Option<Lookup>,
    start_time: Option<Instant>,
}

impl Entry {
    /// Takes the result of a lookup that has ended, and starts one if the last is `max_age` old.
    fn refresh(&mut self, name: &str, max_age: Duration, now: Instant, thread_counter: &Arc<()>) {
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.get().is_some()) {
            match lookup.wait() {
                Ok(answers) => self.answers.clone_from(answers),
                Err(error) => self.last_error = Some(format!("DNS lookup failed: {error}")),
            }
            self.preferred = self.preferred.or(self.answers.first().copied());
        }
        if self.lookup.is_none()
            && self.start_time.is_none_or(|time| now >= time + max_age)
            && Arc::strong_count(thread_counter) <= MAX_THREADS
        {
            self.start_time = Some(now);
            match start_lookup(name.to_owned(), thread_counter.clone()) {
                Ok(lookup) => self.lookup = Some(lookup),
                Err(error) => self.last_error = Some(error.to_string()),
            }
        }
    }
}

/// A file with one line of `NAME ADDRESS` for each preferred address.
struct AddressFile {
    path: PathBuf,
    text: String,
    /// The save in progress, which returns whether it succeeded.
    thread: Option<JoinHandle<bool>>,
    retry_time: Option<Instant>,
}

impl AddressFile {
    fn save_if_changed(&mut self, text: String, now: Instant) {
        let thread = self.thread.take_if(|thread| thread.is_finished());
        if thread.is_some_and(|thread| !thread.join().unwrap_or(false)) {
            self.retry_time = Some(now + RETRY_INTERVAL);
        }
        let is_due = self.retry_time.map_or(text != self.text, |time| now >= time);
        if !is_due || self.thread.is_some() {
            return;
        }
        self.text.clone_from(&text);
        let path = self.path.clone();
        let save = move || {
            let log_error = |error: &io::Error| {
                tracing::warn!(path = %path.display(), %error, "cannot save the hosts' addresses");
            };
            write_atomically(&path, &text, 0o600).inspect_err(log_error).is_ok()
        };
        self.thread = thread::Builder::new().name("addresses".to_owned()).spawn(save).ok();
        self.retry_time = self.thread.is_none().then(|| now + RETRY_INTERVAL);
    }
}

#[derive(Default)]
pub struct Resolver {
    /// By `HOST:PORT`. A literal address has no entry.
    entries: BTreeMap<String, Entry>,
    /// Each running thread holds a clone.
    thread_counter: Arc<()>,
    file: Option<AddressFile>,
    next_maintenance_time: Option<Instant>,
}

impl Resolver {
    /// Loads the addresses in `text`, and saves them in `path`. DNS makes up for a damaged file.
    pub fn open_file(&mut self, path: PathBuf, text: &str) {
        for (name, address) in text.lines().filter_map(|line| line.split_once(' ')) {
            self.entries.entry(name.to_owned()).or_default().preferred = address.parse().ok();
        }
        self.file = Some(AddressFile { path, text: String::new(), thread: None, retry_time: None });
    }

    /// Has `name` resolved in the background, in case its first dial comes while DNS is down.
    pub fn add_name(&mut self, name: &str) {
        if name.parse::<SocketAddr>().is_err() {
            self.entries.entry(name.to_owned()).or_default();
        }
    }

    /// The host called `name` was authenticated at `address`.
    pub fn record_success(&mut self, name: &str, address: SocketAddr) {
        if let Some(entry) = self.entries.get_mut(name) {
            (entry.preferred, entry.last_ip) = (Some(address), Some(address.ip()));
            entry.failed.clear();
        }
    }

    /// The host called `name` has dialed from `source`, where it need not listen.
    pub fn record_source(&mut self, name: &str, source: IpAddr) {
        let source = source.to_canonical();
        if let Some(entry) = self.entries.get_mut(name)
            && entry.last_ip.replace(source) != Some(source)
        {
            entry.failed.clear();
        }
    }

    /// A result of [`Resolver::choose_address`] has not led to the host called `name`.
    pub fn record_failure(&mut self, name: &str, address: SocketAddr) {
        if let Some(entry) = self.entries.get_mut(name).filter(|it| !it.failed.contains(&address)) {
            entry.failed.push(address);
        }
    }

    /// For a dial that is not repeated: returns the likeliest address that has not failed, and starts
    /// over once all have.
    pub fn choose_address(&mut self, name: &str, now: Instant) -> Option<SocketAddr> {
        let Poll::Ready(Ok(preferred)) = self.resolve(name, 0, now) else { return None };
        let Some(entry) = self.entries.get_mut(name) else { return Some(preferred) };
        let addresses = [preferred].into_iter().chain(entry.answers.iter().copied());
        if addresses.clone().all(|address| entry.failed.contains(&address)) {
            entry.failed.clear();
        }
        addresses.min_by_key(|it| (entry.failed.contains(it), Some(it.ip()) != entry.last_ip))
    }

    /// Even values of `attempt` get the preferred address, and odd ones each other answer in turn.
    pub fn resolve(
        &mut self,
        name: &str,
        attempt: u32,
        now: Instant,
    ) -> Poll<io::Result<SocketAddr>> {
        if let Ok(address) = name.parse() {
            return Poll::Ready(Ok(address));
        }
        let entry = self.entries.entry(name.to_owned()).or_default();
        entry.refresh(name, REFRESH_INTERVAL, now, &self.thread_counter);
        let Some(preferred) = entry.preferred else {
            let error = entry.last_error.clone().map(io::Error::other);
            return error.map_or(Poll::Pending, |error| Poll::Ready(Err(error)));
        };
        let others = entry.answers.iter().filter(|answer| **answer != preferred);
        let index = attempt as usize / 2 % others.clone().count().max(1);
        let other = others.copied().nth(index).filter(|_| attempt % 2 == 1);
        Poll::Ready(Ok(other.unwrap_or(preferred)))
    }

    /// Resolves the names that have no address yet, and saves the addresses if they have changed.
    pub fn run_maintenance(&mut self, now: Instant) {
        let Some(file) = &mut self.file else { return };
        if self.next_maintenance_time.is_some_and(|time| now < time) {
            return;
        }
        self.next_maintenance_time = Some(now + REFRESH_INTERVAL / 2);
        for (name, entry) in self.entries.iter_mut().filter(|(_, it)| it.preferred.is_none()) {
            entry.refresh(name, RETRY_INTERVAL, now, &self.thread_counter);
        }
        let entries = self.entries.iter();
        let lines = entries.filter_map(|(name, it)| Some(format!("{name} {}\n", it.preferred?)));
        file.save_if_changed(lines.collect(), now);
    }
}

fn start_lookup(name: String, thread_counter: Arc<()>) -> io::Result<Lookup> {
    let lookup = Lookup::default();
    let result = lookup.clone();
    thread::Builder::new().name("resolver".to_owned()).spawn(move || {
        result.get_or_init(|| name.to_socket_addrs().map(Vec::from_iter));
        drop(thread_counter);
    })?;
    Ok(lookup)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    /// Its lookup fails without a query, because it has no port.
    const UNRESOLVABLE_NAME: &str = "host1";
    const LOCAL_NAME: &str = "localhost:7400";

    #[track_caller]
    fn maintain_until(resolver: &mut Resolver, mut condition: impl FnMut(&mut Resolver) -> bool) {
        let start_time = Instant::now();
        while !condition(resolver) {
            assert!(start_time.elapsed() < Duration::from_secs(30), "timeout");
            resolver.run_maintenance(Instant::now());
            thread::sleep(Duration::from_millis(5));
        }
    }

    fn resolve_now(resolver: &mut Resolver, name: &str, attempt: u32) -> Option<SocketAddr> {
        let Poll::Ready(result) = resolver.resolve(name, attempt, Instant::now()) else {
            return None;
        };
        result.ok()
    }

    #[test]
    fn working_address_is_tried_before_a_different_answer() {
        let (mut resolver, working) = (Resolver::default(), "127.0.0.9:7400".parse().unwrap());
        resolver.add_name(LOCAL_NAME);
        resolver.record_success(LOCAL_NAME, working);
        maintain_until(&mut resolver, |it| resolve_now(it, LOCAL_NAME, 1) != Some(working));
        for attempt in [0, 2] {
            assert_eq!(resolve_now(&mut resolver, LOCAL_NAME, attempt), Some(working));
        }
    }

    #[test]
    fn addresses_survive_a_restart_even_if_they_were_never_dialed() {
        let directory = tempfile::tempdir().unwrap();
        let (path, working) = (directory.path().join("addresses"), "127.0.0.9:1".parse().unwrap());
        let mut resolver = Resolver::default();
        resolver.open_file(path.clone(), "");
        [UNRESOLVABLE_NAME, LOCAL_NAME].into_iter().for_each(|name| resolver.add_name(name));
        resolver.record_success(UNRESOLVABLE_NAME, working);
        maintain_until(&mut resolver, |_| {
            fs::read_to_string(&path).is_ok_and(|text| text.lines().count() == 2)
        });

        let mut restarted = Resolver::default();
        restarted.open_file(path.clone(), &fs::read_to_string(&path).unwrap());
        assert_eq!(resolve_now(&mut restarted, UNRESOLVABLE_NAME, 0), Some(working));
        assert!(resolve_now(&mut restarted, LOCAL_NAME, 0).is_some_and(|it| it.ip().is_loopback()));
    }
}
