"""A critical alert keeps firing while the problem lasts."""

import json
import time
from pathlib import Path

from harness.dev_cluster import DevCluster
from harness.processes import run_command
from harness.verdicts import check_promise, register_case, require_condition

RULES_PATH = Path(__file__).parents[4] / "packaging/prometheus/alerts.yml"
SERIES = 'qvol_volume_unavailable_seconds{volume="disk"}'
ALERT = {
    "exp_labels": {"volume": "disk", "severity": "critical"},
    "exp_annotations": {
        "summary": "Volume disk has no majority, so its requests block."
    },
}


@register_case()
def last_voter_restarts_without_majority():
    """The only running voter restarts after QvolVolumeUnavailable has fired.

    promtool evaluates the shipped rule at each second of the node's own samples.
    """
    cluster = DevCluster()
    cluster.create_volume()
    cluster.write_block("node1")
    cluster.kill_nodes("node2", "node3")

    def get_value():
        return cluster.get_metrics("node1").get(SERIES)

    require_condition(lambda: (get_value() or 0) > 10, 60, "the alert")
    samples, start_time = [get_value()], time.monotonic()
    cluster.restart_nodes("node1")
    samples.append("stale")
    while len(samples) < 20 or (samples[-1] == "stale" and len(samples) < 60):
        value = get_value() or "stale"
        # A scrape beside dead hosts takes seconds. `_` is a second without a sample.
        samples += ["_"] * (int(time.monotonic() - start_time) - len(samples)) + [value]
        time.sleep(1)
    assert samples[-1] != "stale", samples
    test = {
        "interval": "1s",
        "input_series": [{"series": SERIES, "values": " ".join(map(str, samples))}],
        "alert_rule_test": [
            {
                "alertname": "QvolVolumeUnavailable",
                "eval_time": f"{second}s",
                "exp_alerts": [ALERT],
            }
            for second in range(len(samples))
        ],
    }
    path = cluster.directory / "alert_test.json"
    settings = {"rule_files": [str(RULES_PATH)], "evaluation_interval": "1s"}
    path.write_text(json.dumps({**settings, "tests": [test]}))
    result = run_command("promtool", "test", "rules", path, check=False)
    check_promise(
        result.returncode == 0,
        f"for the samples {samples}, promtool says {(result.stdout + result.stderr)[:500]!r}",
    )
