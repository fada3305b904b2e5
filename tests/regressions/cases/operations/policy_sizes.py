"""Policy changes within the documented limits do not fill etcd."""

import json
import os

from harness.blocks import MIB
from harness.deployment import Deployment, run_etcdctl
from harness.verdicts import check_promise, register_case

# Each change stores all entries, so an eighth of the limits needs a 64th of etcd's default quota.
TENANT_COUNT, SERIAL_COUNT, QUOTA_BYTES = 2048 // 8, 4096 // 8, 2048 * MIB // 64


@register_case(timeout=420)
def revocations_beside_many_tenants():
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(QUOTA_BYTES)
    connection = Deployment(3).connect_api("node1")
    quota = json.dumps({"quota_bytes": 1 << 40})
    requests = [
        *(("POST", f"/v1/tenants/{it:063}", quota) for it in range(TENANT_COUNT)),
        *(("PUT", f"/v1/revocations/f{it:039}", None) for it in range(SERIAL_COUNT)),
    ]
    for index, request in enumerate(requests):
        connection.request(*request, {"Content-Type": "application/json"})
        response = connection.getresponse()
        reply = response.read()
        if response.status != 200:
            break
    alarms = run_etcdctl("alarm", "list", check=False).text
    check_promise(
        response.status == 200,
        f"change {index + 1} of {len(requests)} gave {reply=}, with {alarms=}",
    )
