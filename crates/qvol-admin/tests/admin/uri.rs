//! Escaping in URIs, QEMU options and XML. `qvol`'s tests pass them to real clients.

use qvol_admin::{Endpoint, Export};

use crate::assert_contains;

#[test]
fn socket_path_stays_one_value_in_every_format() {
    let endpoint = Endpoint::Unix { path: "/run/a,b c&'<%41/nbd.sock".into() };
    let export = Export { volume: "vm".into(), client_id: Some("guest1".into()), endpoint };

    let expected_uri = "nbd+unix:///vm@guest1?socket=/run/a%2Cb%20c%26%27%3C%2541/nbd.sock";
    assert_eq!(export.format_uri(), expected_uri);
    let expected_options =
        "server.path=/run/a,,b c&'<%41/nbd.sock,export=vm@guest1,reconnect-delay=";
    assert_contains(&export.list_qemu_arguments()[1], expected_options);
    assert_contains(
        &export.format_libvirt_xml("vda"),
        "socket='/run/a,b c&#38;&#39;&#60;%41/nbd.sock'",
    );
}

#[test]
fn ipv6_host_has_brackets_only_in_the_uri() {
    let endpoint = Endpoint::parse_tcp("[::1]:10809").unwrap();
    let export = Export { volume: "vm".into(), client_id: None, endpoint };

    assert_eq!(export.format_uri(), "nbd://[::1]:10809/vm");
    assert_contains(&export.list_qemu_arguments()[1], "server.host=::1,server.port=10809");
    assert_contains(&export.format_libvirt_xml("vda"), "<host name='::1' port='10809'/>");
}
