"""Follows the WALs of qvol's nodes during a run, to show whether its rate can last."""

from pathlib import Path
from statistics import linear_regression

from data_directory import WalState, read_wal_state
from processes import MIB

#: A backlog is flat if it grows by less than this share of the bytes written to the WAL.
MAX_FLAT_GROWTH_PERCENT = 5


def get_growth_percent(states: list[WalState]) -> float:
    """Return the backlog's trend against the bytes written, after the first lap.

    The first lap starts from an empty backlog. If nothing follows it, all samples count.
    """
    lap_end = states[0].head_bytes + states[0].size_bytes
    later_states = [state for state in states if state.head_bytes >= lap_end]
    for samples in later_states, states:
        heads = [state.head_bytes for state in samples]
        if len(set(heads)) > 1:
            backlogs = [state.get_backlog_bytes() for state in samples]
            return 100 * linear_regression(heads, backlogs).slope
    return 0


class WalMonitor:
    def __init__(self, data_directories: list[Path]) -> None:
        self.samples = {path: [read_wal_state(path)] for path in data_directories}

    def take_sample(self) -> None:
        for path, states in self.samples.items():
            states.append(read_wal_state(path))

    def count_wraps(self) -> float:
        """Return the laps of the node that has made the fewest."""
        return min(
            (states[-1].head_bytes - states[0].head_bytes) / states[0].size_bytes
            for states in self.samples.values()
        )

    def get_figures(self) -> dict[str, float]:
        """Return each figure for the node where it is worst."""
        states = [state for samples in self.samples.values() for state in samples]
        return {
            "wal_mib": states[0].size_bytes / MIB,
            "wal_wraps": self.count_wraps(),
            "peak_backlog_mib": max(map(WalState.get_backlog_bytes, states)) / MIB,
            "backlog_growth_percent": max(
                map(get_growth_percent, self.samples.values())
            ),
        }
