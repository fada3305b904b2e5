//! Serves a process's NBD sockets under another id, once its peers refuse it as a duplicate.
//!
//! Such a process reaches no controller, so its guests would hang, and a fenced one would never
//! learn that it is.

use std::{
    hash::{BuildHasher, RandomState},
    io, thread,
    time::SystemTime,
};

use qvol_core::{CatalogCopy, MemoryStorage, NodeOptions, Role};
use qvol_transport::LinkOptions;

use crate::{EventLoop, Options};

pub struct FallbackFrontend {
    options: Options,
}

impl FallbackFrontend {
    /// Shares the listeners of `options`, and starts nothing yet.
    pub fn prepare(options: &Options) -> io::Result<Self> {
        let seed = RandomState::new().hash_one(options.node.seed);
        let instance = format!("duplicate-{seed:016x}");
        let credentials = options.links.credentials.clone();
        let id =
            credentials.get_identity().get_node_id(Some(&instance)).map_err(io::Error::other)?;
        let role = Role::Frontend { id, preferred_controller: None };
        let (catalog, evidence) = Default::default();
        let settings = options.node.settings.clone();
        let start_time = options.node.start_time;
        let seeds = options.links.seeds.clone();
        let options = Options {
            node: NodeOptions { role, settings, seed, start_time, catalog, evidence },
            links: LinkOptions { credentials, instance: Some(instance), listener: None, seeds },
            nbd: options.nbd.try_clone()?,
            catalog_cache: None,
            marker: None,
        };
        Ok(Self { options })
    }

    /// The frontend runs until the process exits.
    pub fn start(mut self, catalog: CatalogCopy) -> io::Result<()> {
        self.options.node.catalog = catalog;
        self.options.node.start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let run_frontend = move || {
            let event_loop = EventLoop::new(self.options, MemoryStorage::default(), None);
            if let Err(error) = event_loop.and_then(EventLoop::run) {
                tracing::error!(%error, "the fallback frontend has stopped; restart this process");
            }
        };
        thread::Builder::new().name("fallback".into()).spawn(run_frontend).map(drop)
    }
}
