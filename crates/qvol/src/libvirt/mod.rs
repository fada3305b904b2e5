//! libvirt's domain XML, and its QEMU hook.

pub mod domain;
pub mod hook;
