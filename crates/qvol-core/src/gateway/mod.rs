//! The roles that need no disk: frontends, candidates and controllers.

pub(crate) mod candidate;
pub(crate) mod controller;
pub(crate) mod frontend;
