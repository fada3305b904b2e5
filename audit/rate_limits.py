"""Checks that a volume's replies do not outpace its rate limits."""

from sectors import SECTOR_BYTES

BURST_SECONDS = 0.1
# A bucket also holds the cost of its largest piece: a queue's merged writes, or one log entry.
MAX_PIECE_COSTS = (16, 256 * 1024)


class TokenBucket:
    """Requests in flight may have paid already, so their cost adds to the capacity."""

    def __init__(self, rate: int, max_piece_cost: int, now: float) -> None:
        self.rate = rate
        self.capacity = rate * BURST_SECONDS + max_piece_cost
        self.balance = self.capacity
        self.refill_time = now
        self.costs: dict[int, int] = {}

    def refill(self, now: float) -> None:
        self.balance = min(
            self.balance + self.rate * (now - self.refill_time),
            self.capacity + sum(self.costs.values()),
        )
        self.refill_time = now

    def begin_request(self, request_id: int, cost: int, now: float) -> None:
        self.refill(now)
        self.costs[request_id] = cost

    def end_request(self, request_id: int, is_successful: bool, now: float) -> bool:
        """Returns whether the bucket could pay for the request."""
        self.refill(now)
        cost = self.costs.pop(request_id, 0)
        if not is_successful:
            return True
        is_paid = self.balance >= cost
        self.balance = max(self.balance - cost, 0)
        return is_paid


class RateLimit:
    def __init__(self, iops: int, bytes_per_second: int, now: float) -> None:
        self.buckets = {
            unit: TokenBucket(rate, max_piece_cost, now)
            for unit, rate, max_piece_cost in zip(
                ("requests", "bytes"), (iops, bytes_per_second), MAX_PIECE_COSTS
            )
            if rate
        }

    def begin_request(
        self, request_id: int, kind: str, sector_count: int, now: float
    ) -> None:
        costs = {
            "requests": int(kind != "block_status"),
            "bytes": sector_count * SECTOR_BYTES if kind in ("read", "write") else 0,
        }
        for unit, bucket in self.buckets.items():
            bucket.begin_request(request_id, costs[unit], now)

    def end_request(
        self, request_id: int, is_successful: bool, now: float
    ) -> str | None:
        """Returns the limits that the reply exceeds, if any."""
        return (
            ", ".join(
                f"over the limit of {bucket.rate} {unit} a second"
                for unit, bucket in self.buckets.items()
                if not bucket.end_request(request_id, is_successful, now)
            )
            or None
        )
