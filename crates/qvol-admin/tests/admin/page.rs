//! The status page in headless Chromium. Set `QVOL_SCREENSHOT_DIRECTORY` to keep screenshots.

use std::{process::Command, thread, time::Duration};

use qvol_core::{ImportState, ImportStatus, MemberState, ResyncStatus, Slot, VolumeState};

use crate::{assert_contains, fleet::Fleet, run_command, server::TestServer};

/// Returns the document after the page's first refresh.
fn render_page(server: &TestServer, screenshot_name: &str) -> String {
    render_search(server, screenshot_name, "")
}

fn render_search(server: &TestServer, screenshot_name: &str, search: &str) -> String {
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
    run_command(command.arg(format!("{}/#volume={search}", server.read_only_url)))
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

#[test]
fn page_shows_groups_volumes_disks_and_imports() {
    let mut fleet = Fleet::new(4);
    for index in 0..30 {
        fleet.add_volume(&format!("vm-{index}"), [0, 1, 2]);
    }
    fleet.silence_host(2);
    fleet.get_host(3).shards.insert(Slot(0), qvol_core::ShardState::Running);
    let disk = fleet.get_host(3).disks.entry(Slot(0)).or_default();
    (disk.space.capacity_bytes, disk.space.free_bytes) = (100 << 30, 8 << 30);
    fleet.get_replica(1, "vm-7").import = Some(ImportStatus {
        state: ImportState::Copying,
        remaining_bytes: 5 << 30,
        blocked_offset: None,
        is_waiting_for_space: true,
        unconfirmed_offset: None,
    });

    let page = render_search(&TestServer::start(fleet), "lookup", "VM-2");
    assert_eq!(page.matches("<li class=\"degraded\">").count(), 10);
    for expected in [
        "volume vm-0, volume vm-1, volume vm-10 and 27 more",
        "<strong>vm-2</strong>",
        "1.0 GiB of 200.0 GiB used. Controller: host0.",
        "host0 (complete), host1 (complete), host2 (unreachable)",
        ">and 1 more<",
        "<ul id=\"disks\"><li class=\"full\"><span><strong>host3</strong> disk 0",
        "92% of 100.0 GiB",
        "<section id=\"import-panel\" class=\"panel\">",
        "<strong>vm-7</strong> on host1</span><span>waiting for space",
    ] {
        assert_contains(&page, expected);
    }
}
