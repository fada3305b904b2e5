//! Tests of the engine through its public interface.

mod colliding_checksums;
mod crash;
mod damage;
mod failed_syncs;
mod file_systems;
mod files;
mod filtered_disk;
mod format;
mod harness;
mod import;
mod io_errors;
mod isolation;
mod last_copies;
mod layers;
mod leaks;
mod mapped_damage;
mod mapped_files;
mod mapped_space;
mod old_files;
mod open;
mod resources;
mod sparse_samples;
mod spilled_tails;
mod start_faults;
mod torn_or_damaged;
mod unreadable_pages;
