//! Tests of the engine through its public interface.

mod crash;
mod damage;
mod files;
mod harness;
mod resources;
