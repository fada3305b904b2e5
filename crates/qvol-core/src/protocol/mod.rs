//! What the nodes exchange: messages and the config.

pub(crate) mod command;
pub(crate) mod config;
pub(crate) mod discovery;
pub(crate) mod elapsed;
pub(crate) mod endpoint;
pub(crate) mod history;
pub(crate) mod images;
mod import_marker;
pub(crate) mod limits;
pub(crate) mod message;
mod message_bounds;
pub(crate) mod replica;
pub(crate) mod session;
pub(crate) mod snapshots;
pub(crate) mod updates;
pub(crate) mod writer;
