"""Delayed calls that move: the sidecar keeps the deadline, and the snapshot the function's name."""

import pickle
from collections.abc import Callable

from .._context import Context


class Timers:
    def __init__(self, context: Context) -> None:
        self.last_key = 0
        # The pickled function and arguments, by key.
        self.calls: dict[int, bytes] = {}
        self._context = context

    def add_call(
        self, delay_s: float, function: Callable[..., object], arguments: tuple[object, ...]
    ) -> int:
        call = pickle.dumps((function, arguments))
        self._context.set_timer(self.last_key + 1, delay_s)
        self.last_key += 1
        self.calls[self.last_key] = call
        return self.last_key

    def cancel_call(self, key: int) -> None:
        if self.calls.pop(key, None):
            self._context.cancel_timer(key)

    def run_call(self, key: int) -> object:
        if call := self.calls.pop(key, None):
            function, arguments = pickle.loads(call)
            return function(*arguments)
        return None

    def restore_calls(self, last_key: int, calls: dict[int, bytes]) -> None:
        """Raise an error if this revision lacks one of the functions."""
        for call in calls.values():
            pickle.loads(call)
        self.last_key, self.calls = last_key, calls
