//! The status page in headless Chromium. Set `QVOL_SCREENSHOT_DIRECTORY` to keep screenshots.

use std::{process::Command, thread, time::Duration};

use qvol_core::{MemberState, ResyncStatus, VolumeState};

use crate::{assert_contains, fleet::Fleet, run_command, server::TestServer};

/// Returns the document after the page's first refresh.
fn render_page(server: &TestServer, screenshot_name: &str) -> String {
    let mut command = Command::new("chromium");
    // Chromium's sandbox does not start as root, which CI is.
    command.args([
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--disable-background-networking",
    ]);
    command.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    command.arg(format!("--user-data-dir={}/chromium", server.directory.path().display()));
    command.args(["--window-size=1400,1100", "--virtual-time-budget=1500", "--dump-dom"]);
    if let Ok(directory) = std::env::var("QVOL_SCREENSHOT_DIRECTORY") {
        command.arg(format!("--screenshot={directory}/{screenshot_name}.png"));
    }
    run_command(command.arg(&server.read_only_url))
}

#[test]
fn large_fleet_shows_every_host_and_bounded_lists() {
    let mut fleet = Fleet::build_large();
    fleet.get_host(500).space.is_full = true;
    fleet.policy.set_draining(crate::fleet::get_node_id(77), true, 1);
    for index in 200..330 {
        let name = format!("vm-{index}");
        fleet.get_controller(&name).state = VolumeState::Rebuilding;
        fleet.get_controller(&name).members[0].state = MemberState::Stale;
        let scanned_bytes = if index < 240 { (index as u64 * 37 % 200) << 30 } else { 0 };
        let resync = ResyncStatus {
            is_running: index < 240,
            scanned_bytes,
            copied_bytes: scanned_bytes / 9,
        };
        fleet.get_replica(index, &name).resync = Some(resync);
    }
    fleet.remove_controller("vm-140");
    let server = TestServer::start(fleet);
    while run_command(&mut server.build_read_only_request("/v1/latency")) == "[]" {
        thread::sleep(Duration::from_millis(200));
    }

    let page = render_page(&server, "large-fleet");
    assert_eq!(page.matches("<li class=\"host ").count(), 600);
    assert_eq!(page.matches("<li class=\"host unreachable").count(), 22);
    assert!(page.matches("<li class=\"warning").count() < 50);
    for expected in [
        "1 volume unavailable",
        "<strong>volume vm-140</strong><span class=\"muted\"> for 42s",
        "<strong>rack rack7</strong>",
        "<strong>host host500</strong>",
        "40 running, 90 waiting",
        "Volumes serve I/O without it.",
        "<path class=\"write p99\" d=\"M",
    ] {
        assert_contains(&page, expected);
    }
}

#[test]
fn markup_in_names_stays_text() {
    let mut fleet = Fleet::new(3);
    fleet.add_volume("<i>volume</i>", [0, 1, 2]);
    fleet.get_controller("<i>volume</i>").state = VolumeState::Degraded;
    fleet.get_host(1).host.name = "<i>host</i>".into();
    fleet.get_host(1).host.rack = "<i>rack</i>".into();

    let page = render_page(&TestServer::start(fleet), "markup");
    for subject in ["volume", "host", "rack"] {
        assert_contains(&page, &format!("&lt;i&gt;{subject}&lt;/i&gt;</"));
    }
}

#[test]
fn page_reports_that_its_node_does_not_answer() {
    let mut fleet = Fleet::new(1);
    fleet.silence_host(0);
    let page = render_page(&TestServer::start(fleet), "no-answer");
    assert_contains(&page, "This node does not answer");
    assert_contains(&page, "<main class=\"outdated\"");
}
