//! The fleet's targets, on 24 hosts. Every scenario also checks its data.

use qvol_sim::{FleetOptions, Report, Scenario};

const OPTIONS: FleetOptions = FleetOptions {
    host_count: 24,
    rack_count: 12,
    write_rate: 100,
    rebuild_mb: 1000,
    link_mbit: 10_000,
    seed: 0,
};

fn run_scenario(scenario: Scenario) -> Report {
    run_scenario_on_links(scenario, OPTIONS.link_mbit)
}

fn run_scenario_on_links(scenario: Scenario, link_mbit: u64) -> Report {
    let report = scenario.run(&FleetOptions { link_mbit, ..OPTIONS });
    assert!(!report.has_missed_target(), "{scenario:?}\n{report}");
    report
}

#[test]
fn steady_load_meets_its_latency_targets() {
    run_scenario(Scenario::Steady);
}

#[test]
fn volumes_and_status_recover_from_power_loss() {
    run_scenario(Scenario::PowerLoss);
}

#[test]
fn resync_admission_protects_bystanders() {
    let get_p99 =
        |scenario| run_scenario(scenario).get_value("bystander latency, p99 (ms)").unwrap();
    let (limited, unlimited) = (get_p99(Scenario::Herd), get_p99(Scenario::UnlimitedHerd));
    assert!(
        unlimited >= 3.0 * limited,
        "p99 is {limited} ms with admission, {unlimited} ms without"
    );
}

#[test]
fn resync_adapts_to_links_slower_than_its_max_rate() {
    run_scenario_on_links(Scenario::Herd, 2000);
    let control = run_scenario_on_links(Scenario::UnlimitedHerd, 2000);
    assert!(control.get_value("control: bystander p99 over quiet p99") >= Some(4.0), "{control}");
}

#[test]
fn mass_outage_and_its_end_start_no_replacement() {
    run_scenario(Scenario::Outage);
}

#[test]
fn lost_host_is_rebuilt_across_many_hosts() {
    let report = run_scenario(Scenario::LostHost);
    for name in ["source hosts", "target hosts"] {
        assert!(report.get_value(name) >= Some(12.0), "{report}");
    }
}

#[test]
fn stale_majority_is_writable_before_its_resync() {
    run_scenario(Scenario::StaleMajority);
}

/// An expected failure, but only between 15 and 45 minutes. See `journal/rebuild-rate.md`.
/// A host that gets three of the replicas cannot copy them in time, so small volumes show it.
#[test]
#[should_panic(expected = "the rebuild misses its target")]
fn no_target_needs_over_15_minutes_for_a_lost_host() {
    let options = FleetOptions { host_count: 48, write_rate: 40, rebuild_mb: 100, ..OPTIONS };
    let report = Scenario::LostHost.run(&options);
    let minutes =
        report.get_value("busiest target at the highest rate, 200 GB a volume (min)").unwrap();
    assert!(!report.has_missed_target() && minutes <= 45.0, "{report}");
    assert!(minutes <= 15.0, "the rebuild misses its target:\n{report}");
}
