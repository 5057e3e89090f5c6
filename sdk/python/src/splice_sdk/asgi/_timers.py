"""Declared timers: the sidecar keeps the deadline, and the snapshot the function's name."""

import pickle
from collections.abc import Callable

from .._context import Context

Call = tuple[Callable[..., object], tuple[object, ...]]


class Timers:
    def __init__(self, context: Context) -> None:
        self.last_key = 0
        self.calls: dict[int, Call] = {}
        self._context = context

    def add_call(
        self, delay_s: float, function: Callable[..., object], arguments: tuple[object, ...]
    ) -> int:
        pickle.dumps(call := (function, arguments))  # Fails here, and not in a rollout.
        self._context.set_timer(self.last_key + 1, delay_s)
        self.last_key += 1
        self.calls[self.last_key] = call
        return self.last_key

    def cancel_call(self, key: int) -> None:
        if self.calls.pop(key, None):
            self._context.cancel_timer(key)

    def run_call(self, key: int) -> object:
        if call := self.calls.pop(key, None):
            function, arguments = call
            return function(*arguments)
        return None
