//! Escaping in URIs, QEMU options and XML. `qvol`'s tests pass them to real clients.

use qvol_admin::{Bus, Endpoint, GuestDisk};

use crate::assert_contains;

fn build_disk(endpoint: Endpoint) -> GuestDisk {
    let export = "vm:00000000000000ff@guest1".parse().unwrap();
    GuestDisk { export, original_name: None, endpoint, bus: Bus::Virtio }
}

#[test]
fn socket_path_stays_one_value_in_every_format() {
    let disk = build_disk(Endpoint::Unix { path: "/run/a,b c&'<%41/nbd.sock".into() });

    let expected_uri = "nbd+unix:///vm@guest1?socket=/run/a%2Cb%20c%26%27%3C%2541/nbd.sock";
    assert_eq!(disk.endpoint.format_uri("vm@guest1"), expected_uri);
    let expected_options =
        "server.path=/run/a,,b c&'<%41/nbd.sock,export=vm:00000000000000ff@guest1,reconnect-delay=";
    assert_contains(&disk.list_qemu_arguments()[1], expected_options);
    assert_eq!(disk.format_qemu_command_line().split([' ', '\'']).count(), 4);
    assert_contains(
        &disk.format_libvirt_xml("vda", true),
        "socket='/run/a,b c&#38;&#39;&#60;%41/nbd.sock'",
    );
}

#[test]
fn ipv6_host_has_brackets_only_in_the_uri() {
    let disk = build_disk(Endpoint::parse_tcp("[::1]:10809", None).unwrap());

    assert_eq!(disk.endpoint.format_uri("vm"), "nbd://[::1]:10809/vm");
    assert_contains(&disk.list_qemu_arguments()[1], "server.host=::1,server.port=10809");
    assert_contains(&disk.format_libvirt_xml("vda", true), "<host name='::1' port='10809'/>");
}

#[test]
fn long_names_with_one_prefix_get_distinct_serials_that_fit_the_device() {
    let serials = ["1", "2"].map(|suffix| {
        let mut disk = build_disk(Endpoint::Unix { path: "/nbd.sock".into() });
        disk.export.volume_name = "a".repeat(62) + suffix;
        let device = disk.list_qemu_arguments().remove(3);
        device.split(',').find_map(|option| option.strip_prefix("serial=")).unwrap().to_owned()
    });
    assert!(serials[0] != serials[1] && serials[0].len() <= 20, "{serials:?}");
}
