"""The streams and connections that the service has closed, and whose close event is still due."""

from collections import deque
from collections.abc import Callable
from time import monotonic

# No event follows the close of an id that was already closed, so an idle id is forgotten then.
RETENTION_S = 60


class ClosedIds(set[int]):
    def __init__(self, is_busy: Callable[[int], bool]) -> None:
        super().__init__()
        self._is_busy = is_busy
        self._expiries: deque[tuple[float, int]] = deque()

    def add(self, closed_id: int) -> None:
        now = monotonic()
        while self._expiries and self._expiries[0][0] < now:
            expired_id = self._expiries.popleft()[1]
            if self._is_busy(expired_id):
                self._expiries.append((now + RETENTION_S, expired_id))
            else:
                self.discard(expired_id)
        if closed_id not in self:
            super().add(closed_id)
            self._expiries.append((now + RETENTION_S, closed_id))
