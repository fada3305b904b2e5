//! Tests of the engine through its public interface.

mod crash;
mod damage;
mod file_systems;
mod files;
mod format;
mod harness;
mod open;
mod overwrites;
mod resources;
