"""Measures each client's longest wait, leaving out the outages in which it may block."""

from dataclasses import dataclass, field


@dataclass
class Waits:
    # Covers the time without a connection, when no request is in flight.
    reply_time: float
    request_times: dict[int, float] = field(default_factory=dict)
    outage_end_time: float = 0.0


class StallTracker:
    def __init__(self) -> None:
        self.waits: dict[str, Waits] = {}
        self.blocked_clients: set[str] = set()
        self.longest: dict[str, tuple[float, str, float]] = {}

    def measure_stall(self, client: str, now: float) -> None:
        waits = self.waits[client]
        start_time = min(
            waits.reply_time, next(iter(waits.request_times.values()), now)
        )
        stall = (now - max(start_time, waits.outage_end_time), client, now)
        if client not in self.blocked_clients:
            self.longest[client] = max(stall, self.longest.get(client, stall))

    def open_client(self, client: str, now: float) -> None:
        self.waits[client] = Waits(now)

    def close_client(self, client: str, now: float) -> None:
        self.measure_stall(client, now)
        del self.waits[client]

    def begin_request(self, client: str, request_id: int, now: float) -> None:
        self.waits[client].request_times[request_id] = now

    def end_request(
        self, client: str, request_id: int, is_answered: bool, now: float
    ) -> None:
        self.measure_stall(client, now)
        del self.waits[client].request_times[request_id]
        if is_answered:
            self.waits[client].reply_time = now

    def record_answer(self, client: str, now: float) -> None:
        self.measure_stall(client, now)
        self.waits[client].reply_time = now

    def set_blocked_clients(self, clients: set[str], now: float) -> None:
        for client, waits in self.waits.items():
            self.measure_stall(client, now)
            if client in self.blocked_clients:
                waits.outage_end_time = now
        self.blocked_clients = clients

    def finish(self, now: float) -> None:
        for client in list(self.waits):
            self.close_client(client, now)

    def list_longest(self) -> list[tuple[float, str, float]]:
        """Returns each client's (seconds, name, end time), longest first."""
        return sorted(self.longest.values(), reverse=True)
