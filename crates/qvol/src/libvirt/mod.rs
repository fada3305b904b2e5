//! libvirt's domain XML, and its QEMU hook.

mod daemon_files;
pub mod domain;
pub mod hook;
