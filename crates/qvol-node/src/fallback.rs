//! Serves a process's NBD sockets under another id, once its peers refuse it as a duplicate.
//!
//! Such a process reaches no controller, so its guests would hang, and a fenced one would never
//! learn that it is.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    net::TcpListener,
    sync::mpsc,
    thread,
    time::SystemTime,
};

use qvol_core::{CatalogCopy, GatewayOptions, Role};
use qvol_transport::LinkOptions;

use crate::{Handle, Host, NbdOptions, Options};

pub struct FallbackFrontend {
    options: Options,
}

impl FallbackFrontend {
    /// Shares the listeners of `nbd`, and starts nothing yet.
    pub fn prepare(
        gateway: &GatewayOptions,
        links: &LinkOptions,
        nbd: &NbdOptions,
    ) -> io::Result<Self> {
        let seed = RandomState::new().hash_one(gateway.seed);
        let instance = format!("duplicate-{seed:016x}");
        let (credentials, seeds) = (links.credentials.clone(), links.seeds.clone());
        let id =
            credentials.get_identity().get_node_id(Some(&instance)).map_err(io::Error::other)?;
        let role = Role::Frontend { id, preferred_controller: None };
        let options = Options {
            gateway: GatewayOptions { role, seed, ..gateway.clone() },
            links: LinkOptions {
                credentials,
                instance: Some(instance),
                listener: None,
                seeds,
                io_thread_count: 0,
            },
            nbd: nbd.try_clone()?,
            cache_directory: None,
        };
        Ok(Self { options })
    }

    pub fn share_tcp_listener(&mut self, listener: &TcpListener) {
        self.options.nbd.tcp_listener = listener.try_clone().ok();
    }

    /// The frontend runs until the process exits. Returns its handle, unless it cannot start.
    pub fn start(mut self, catalog: CatalogCopy) -> Option<Handle> {
        tracing::error!(
            "a newer process has this name, so the NBD clients reconnect to a frontend with another \
             id; stop one of the two processes"
        );
        self.options.gateway.catalog = catalog;
        self.options.gateway.start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let log_error = |error: io::Error| {
            tracing::error!(%error, "the fallback frontend has stopped; restart this process");
        };
        let (sender, receiver) = mpsc::sync_channel(1);
        let run_frontend = move || {
            let host = Host::new(self.options).inspect(|host| _ = sender.send(host.get_handle()));
            host.and_then(Host::run).map_err(log_error)
        };
        _ = thread::Builder::new().name("fallback".into()).spawn(run_frontend).map_err(log_error);
        receiver.recv().ok()
    }
}
