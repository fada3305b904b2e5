//! QEMU and libvirt's schema accept every form that `qvol volume uri` prints.

use std::{fs, process::Command};

use serde_json::json;

use crate::{common::*, qemu::*};

/// Returns three nodes whose TCP listeners require TLS, with the volume `disk`.
fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(&["--nodes", "3", "--set", "nbd_allowed_networks=[]"]);
    cluster.create_volume("disk", "1MiB", &[]);
    cluster
}

#[test]
fn qemu_writes_through_each_printed_form() {
    let cache = prepare_guest_files();
    let cluster = start_cluster();
    let attaches = ["a b,c'&", "a,b"].map(|name| cluster.start_attach(name, &[]));
    let [spaced, comma] = attaches.each_ref().map(|attach| attach.socket.to_str().unwrap());
    let forms = [&["--tcp"][..], &["--bus", "scsi"], &["--socket", spaced], &["--socket", comma]];
    for (value, form) in (1..).zip(forms) {
        let options = print_disk_options(&cluster, form);
        let mut guest =
            Guest::start(&cluster, cache, &format!("{value}"), &format!("{options} -S"));
        let node_name = find_option(&options, "node-name");
        let backend = if form.contains(&"scsi") { "" } else { "/virtio-backend" };
        let write = format!("qemu-io -d {node_name}-disk{backend} \"write -P {value} 0 4k\"");
        assert_eq!(guest.run_human_command(&write), "");
        run_qemu_io(&cluster.get_uri("node2", "disk"), &[&format!("read -P {value} 0 4k")]);
        if form.contains(&"scsi") {
            let property =
                json!({"path": format!("{node_name}-disk"), "property": "rotation_rate"});
            assert_eq!(guest.run_monitor_command("qom-get", property), 1);
        }
        guest.process.send_signal(rustix::process::Signal::TERM);
        guest.process.wait_for_success();
    }
    let uri = cluster.run(&["volume", "uri", "disk", "--tcp"]);
    assert_eq!(run_command(Command::new("nbdinfo").args(["--size", uri.trim()])), "1048576\n");
}

#[test]
fn libvirt_xml_fits_the_schema_of_the_installed_version() {
    let cache = prepare_guest_files();
    let cluster = start_cluster();
    // A virsh that reports the version of the unpacked schema.
    let directory = cluster.get_directory();
    let version = fs::read_to_string(cache.join("libvirt-version")).unwrap();
    fs::write(directory.join("version"), format!("#!/bin/sh\necho {version}")).unwrap();
    run_command(Command::new("install").args(["version", "virsh"]).current_dir(directory));

    for form in [&[][..], &["--tcp"], &["--bus", "scsi"], &["--socket", "/a b,c'&"]] {
        let arguments = [&["volume", "uri", "disk", "--format", "libvirt"], form].concat();
        let disk = run_command(cluster.build_command(&arguments).env("PATH", directory));
        let domain = format!(
            "<domain type='kvm'><name>vm</name><memory>1</memory><os><type>hvm</type></os>\
             <devices>{disk}</devices></domain>"
        );
        fs::write(directory.join("domain.xml"), domain).unwrap();
        let mut xmllint = Command::new(cache.join("xmllint"));
        xmllint.args(["--noout", "--relaxng"]);
        xmllint.arg(cache.join("root/usr/share/libvirt/schemas/domain.rng"));
        run_command(xmllint.arg(directory.join("domain.xml")));
    }
    let arguments = ["volume", "uri", "disk", "--format", "libvirt", "--libvirt-version", "9.2"];
    assert_contains(&cluster.run(&arguments), "<reconnect delay=");
}
