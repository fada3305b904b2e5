"""The admin API refuses bad input, acts only on the volume that is named, and locks nobody out."""

import contextlib
import http.client
import ssl
import time

from harness.dev_cluster import DevCluster
from harness.processes import start_thread
from harness.verdicts import BugShown, check_promise, register_case, require_condition


@register_case()
def reused_command_id():
    """A delete has the id and the outdated version of an earlier command. An outage follows."""
    cluster = DevCluster(4)
    cluster.create_volume(nodes=["node2", "node3", "node4"])
    guest = cluster.connect_client("node1", "disk@guest")
    guest.write_block(0, "old")
    time.sleep(3)
    request = {
        "id": "5f1c09a2d4e7b683",
        "expected": cluster.call_api("GET", "/v1/volumes/disk/version")[1],
    }
    path = "/v1/volumes/disk/commands"
    assert (
        cluster.call_api(
            "POST", path, {**request, "action": {"set_limits": {"iops": 1000}}}
        )[1]["outcome"]
        == "done"
    )
    reply = cluster.call_api("POST", path, {**request, "action": "delete"})[1]
    check_promise(
        reply.get("outcome") != "done",
        f"the delete of an attached volume was answered with {reply}",
    )
    guest.write_block(0, "new")
    cluster.kill_nodes("node3", "node4")
    time.sleep(55)
    cluster.start_nodes("node3", "node4")
    label = cluster.try_read_label("node2")
    check_promise(label == "new", f"after the outage, a read gave {label!r}")


@register_case()
def recovery_with_existing_id():
    cluster = DevCluster(6, {"wal_size": "8MiB"})
    cluster.create_volume("scratch", ["node4", "node5", "node6"])
    production_id = cluster.create_volume("production")
    # `scratch` gets the higher epoch.
    for name in ("node5", "node6", "node4", "node5", "node4"):
        with cluster.connect_at_controller(name, "scratch") as client:
            client.write_block(0, "scratch")
    cluster.write_block("node1", "production", "production")
    paths = [
        cluster.find_block(name, "production")[0]
        for name in ("node1", "node2", "node3")
    ]
    cluster.kill_nodes("node5", "node6")
    path = "/v1/volumes/scratch/recovery"
    status = cluster.call_api(
        "POST", path, {**fetch_plan(cluster, path), "new_volume_id": production_id}
    )[0]
    time.sleep(20)
    labels = [
        cluster.try_read_label(name, f"production:{production_id}", 5)
        for name in list(cluster.nodes)[:4]
    ]
    deleted_count = sum(not path.exists() for path in paths)
    check_promise(
        status in (400, 409) and labels == ["production"] * 4 and not deleted_count,
        f"after {status=}, `production` reads as {labels}, and {deleted_count} of its replicas are deleted",
    )


def fetch_plan(cluster, path):
    def try_fetch_plan():
        status, body = cluster.call_api("GET", path)
        return status == 200 and body

    return require_condition(try_fetch_plan, 30, path)


@register_case("commands", "abandonment", "recovery")
def body_of_other_volume(operation):
    cluster = DevCluster()
    scratch_id = cluster.create_volume("scratch")
    cluster.create_volume("production")
    cluster.write_block("node1", export="production")
    time.sleep(4)
    if operation == "commands":
        body = {
            "id": "5f1c09a2d4e7b683",
            "expected": fetch_plan(cluster, "/v1/volumes/production/version"),
            "action": "delete",
        }
    else:
        cluster.kill_nodes("node2", "node3")
        body = fetch_plan(cluster, f"/v1/volumes/production/{operation}")
    status = cluster.call_api(
        "POST", f"/v1/volumes/scratch/{operation}?id={scratch_id}", body
    )[0]
    check_promise(
        status in (400, 409),
        f"a request for `scratch` with the body of `production` got {status=}",
    )
    cluster.restart_nodes("node2")
    assert cluster.try_read_label("node1", "production") == "data"


@register_case()
def misspelled_query_key():
    cluster = DevCluster()
    cluster.create_volume()
    status = cluster.call_api(
        "DELETE", f"/v1/volumes/disk?volume_id={cluster.create_volume('other')}"
    )[0]
    check_promise(
        status == 400,
        f"a DELETE with another volume's id under an unknown key got {status=}",
    )
    cluster.wait_until_healthy()


@register_case()
def errors_have_kind_and_message():
    cluster = DevCluster()
    for request in [
        ("GET", "/v1/volume"),
        ("POST", "/v1/volumes/disk/size"),
        ("PUT", "/v1/volumes/%ff/scrub"),
    ]:
        status, body = cluster.call_api(*request)
        is_documented = (
            status in (400, 403, 404, 409, 503)
            and isinstance(body, dict)
            and {"kind", "message"} <= body.keys()
        )
        check_promise(is_documented, f"{request} got {status=} and {body=}")


def issue_monitor_certificate(cluster, name):
    cluster.run_cli(
        f"cert issue monitor {name} --all-tenants --output-directory {cluster.directory / name}"
    )
    return cluster.directory / name


@register_case()
def silent_monitor_connections():
    """128 connections of one monitor send a request's header, and no body."""
    cluster = DevCluster()
    directory = issue_monitor_certificate(cluster, "dashboard")
    connections = [cluster.connect_api("node1", directory) for _ in range(128)]
    for connection in connections:
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            connection.putrequest("POST", "/v1/ok-to-stop")
            connection.putheader("Content-Type", "application/json")
            connection.putheader("Content-Length", "20")
            connection.endheaders()
    time.sleep(60)
    scrape = cluster.connect_api(
        "node1", issue_monitor_certificate(cluster, "prometheus"), timeout=30
    )
    try:
        scrape.request("GET", "/metrics")
        assert scrape.getresponse().status == 200
    except TimeoutError as error:
        raise BugShown(
            "another monitor's GET /metrics got no answer in 30 s"
        ) from error


@register_case()
def polling_monitors():
    """50 clients of one monitor poll the status while one host is down."""
    cluster = DevCluster(4)
    directory = issue_monitor_certificate(cluster, "dashboard")
    cluster.kill_nodes("node4")

    def poll_status():
        while True:
            with contextlib.suppress(OSError, http.client.HTTPException):
                cluster.call_api("GET", "/v1/status", credentials_directory=directory)
            time.sleep(0.05)

    for _ in range(50):
        start_thread(poll_status)
    time.sleep(3)
    result = cluster.try_cli("status")
    check_promise(
        result.returncode == 0, f"the admin's `qvol status` says {result.text!r}"
    )
