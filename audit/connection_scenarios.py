"""Writes of an old connection that arrive after newer ones."""

import time

from cluster import NODES
from nemesis import PROGRESS_TIMEOUT_SECONDS, Nemesis
from proxy import Proxy
from sectors import SECTOR_BYTES

LATE_WRITES = [("write", range(i * 32, (i + 1) * 32), False) for i in range(8)]
# More requests than a server reads at once and its socket holds, so that the close waits behind them.
QUEUED_SECTORS = range(2048)
LATE_BYTES = sum(len(sectors) for _, sectors, _ in LATE_WRITES) * SECTOR_BYTES


def delay_closed_connection(nemesis: Nemesis, volume: str) -> None:
    """A closed connection's writes arrive after their client has reconnected and overwritten them.

    The kernel retransmits them after a partition, and the FIN follows a round trip or more later.
    """
    recorder, network = nemesis.recorder, nemesis.cluster.network
    assert network
    recorder.close_client(nemesis.writers[volume])
    nemesis.release_dead_writer(volume)
    client = nemesis.open_client(
        volume, nemesis.generator.choice(NODES), is_writer=True
    )
    nemesis.wait_for_progress()
    client.is_generating = False
    recorder.wait_until(client.is_idle, PROGRESS_TIMEOUT_SECONDS)
    port = client.get_local_port()
    network.drop_segments(port, only_fin=False)
    client.queued.extend(LATE_WRITES)
    time.sleep(0.1)
    with recorder.lock:
        client.disconnect()
        client.queued.extend(LATE_WRITES)
    recorder.wait_until(client.is_idle, PROGRESS_TIMEOUT_SECONDS)
    network.drop_segments(port, only_fin=True)
    time.sleep(2)
    nemesis.read_volumes()
    client.is_generating = True


def delay_writes_in_proxy(nemesis: Nemesis, volume: str) -> None:
    """A proxy holds writes while their client reconnects and overwrites them: on that node, then on another."""
    cluster, recorder, node = nemesis.cluster, nemesis.recorder, nemesis.choose_node()
    proxy = Proxy(cluster.nodes[node]["nbd_address"])
    # The ID becomes a former holder, which the volume's next handover fences.
    export = f"{volume}@proxied{next(nemesis.client_numbers)}"
    client = nemesis.replace_writer(volume, node, f"nbd://{proxy.address}/{export}")
    for target in (node, nemesis.choose_node(node)):
        recorder.stop_requests(client)
        proxy.hold_requests()
        client.queued.extend(LATE_WRITES)
        nemesis.wait_until(
            lambda: proxy.count_held_bytes() > LATE_BYTES, "the held writes"
        )
        proxy.target = cluster.nodes[target]["nbd_address"]
        with recorder.lock:
            client.disconnect()
            client.queued.extend(LATE_WRITES)
        recorder.stop_requests(client)
        proxy.release_requests()
        time.sleep(0.5)
        recorder.read_volumes([client])
        client.is_generating = True
        nemesis.wait_for_reply(client)
    nemesis.replace_writer(volume, nemesis.choose_frontend())
    proxy.close()


def queue_writes_on_paused_node(nemesis: Nemesis, volume: str) -> None:
    """A TCP client without an ID leaves writes in a paused node's socket, and overwrites them elsewhere."""
    cluster, recorder = nemesis.cluster, nemesis.recorder
    paused_node, other_node = nemesis.generator.sample(NODES, 2)
    recorder.shut_down_client(nemesis.writers[volume])
    client = nemesis.open_client(
        volume, paused_node, False, cluster.get_uri(paused_node, volume)
    )
    nemesis.wait_for_reply(client)
    recorder.stop_requests(client)
    nemesis.inject_fault([paused_node], "pause")
    with recorder.lock:
        for sector in QUEUED_SECTORS:
            client.submit_request("write", range(sector, sector + 1), False)
    time.sleep(0.2)
    recorder.close_client(client)
    client = nemesis.open_client(
        volume, other_node, False, cluster.get_uri(other_node, volume)
    )
    client.queued.append(("write", QUEUED_SECTORS, False))
    recorder.shut_down_client(client)
    nemesis.end_fault([paused_node])
    time.sleep(1.5)
    recorder.read_volumes(
        [next(c for c in recorder.clients if c.volume.name == volume)]
    )
    nemesis.open_client(volume, nemesis.choose_frontend(), is_writer=True)
