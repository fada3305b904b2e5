//! `qvol format`: prepares a new or wiped disk, which a node never does by itself.

use qvol_transport::credentials::Role;

use super::print_text;
use crate::{config::Config, runtime::disk};

pub fn run(config: &Config) -> anyhow::Result<()> {
    let identity = config.load_credentials(Role::Host)?.get_identity();
    let host = config.get_node(&identity.name);
    disk::format_if_empty(host, identity.cluster)?;
    print_text(format!(
        "{} is ready for the node {}.",
        host.data_directory.display(),
        identity.name
    ))
}
