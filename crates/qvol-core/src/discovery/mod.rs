//! Hints about hosts and volumes: addresses, routes, liveness and searches.

pub(crate) mod catalog_pages;
pub(crate) mod directory;
pub(crate) mod names;
pub(crate) mod peers;
pub(crate) mod routes;
pub(crate) mod search;
