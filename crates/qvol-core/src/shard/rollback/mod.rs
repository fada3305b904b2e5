//! Detects that a disk or a replica has lost acknowledged state.

pub(super) mod divergence;
pub(super) mod doubt;
pub(super) mod rollback_check;
