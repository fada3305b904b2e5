"""Writes of an old connection that arrive after newer ones."""

import time

from cluster import NODES
from nemesis import PROGRESS_TIMEOUT_SECONDS, Nemesis


def delay_closed_connection(nemesis: Nemesis, volume: str) -> None:
    """A closed connection's writes arrive after their client has reconnected and overwritten them.

    The kernel retransmits them after a partition, and the FIN follows a round trip or more later.
    """
    recorder, network = nemesis.recorder, nemesis.cluster.network
    assert network
    recorder.close_client(nemesis.writers[volume])
    client = nemesis.open_client(
        volume, nemesis.generator.choice(NODES), is_writer=True
    )
    nemesis.wait_for_progress()
    client.is_generating = False
    recorder.wait_until(client.is_idle, PROGRESS_TIMEOUT_SECONDS)
    writes = [("write", range(i * 32, (i + 1) * 32), False) for i in range(8)]
    port = client.get_local_port()
    network.drop_segments(port, only_fin=False)
    client.queued.extend(writes)
    time.sleep(0.1)
    with recorder.lock:
        client.disconnect()
        client.queued.extend(writes)
    recorder.wait_until(client.is_idle, PROGRESS_TIMEOUT_SECONDS)
    network.drop_segments(port, only_fin=True)
    time.sleep(2)
    nemesis.read_volumes()
    client.is_generating = True
