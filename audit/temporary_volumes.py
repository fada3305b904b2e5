"""Volumes that one scenario creates and deletes. The record names each as NAME:VOLUME_ID."""

from nemesis import Nemesis, split_selector

SIZE = "2MiB"


def create_volume(
    nemesis: Nemesis, name: str, nodes: list[str], size: str = SIZE
) -> str:
    """Needs the store. The first of `nodes` is the preferred controller."""
    nemesis.run_until_success(
        "volume", "create", name, "--size", size, "--nodes", ",".join(nodes)
    )
    volume = f"{name}:{nemesis.cluster.get_volume(name)['id']}"
    nemesis.members[volume] = set(nodes)
    return volume


def read_back_volume(nemesis: Nemesis, volume: str) -> None:
    """Disconnects the volume's clients, and reads all of it through a new one."""
    recorder = nemesis.recorder
    for client in [c for c in recorder.clients if c.volume.name == volume]:
        recorder.shut_down_client(client)
    recorder.append_event("read_back", volume)
    reader = nemesis.open_client(
        volume, nemesis.choose_frontend(*nemesis.faults), False
    )
    recorder.read_volumes([reader])
    recorder.shut_down_client(reader)


def delete_volume(nemesis: Nemesis, volume: str) -> None:
    """Needs the store."""
    read_back_volume(nemesis, volume)
    nemesis.run_until_success("volume", "delete", *split_selector(volume))
