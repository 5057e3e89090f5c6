"""The locks and semaphores that the application acquires by a call, and so may hold for long."""

import asyncio
from collections.abc import Callable, Iterable

from ._namespaces import Key
from ._nodes import SCALAR_TYPES

# By a variable, and a key if that is a dict: whether it is locked, and its free permits.
Permits = dict[tuple[Key, object], tuple[bool, int]]


def read_permits(
    variables: Iterable[tuple[Key, object]], is_acquired: Callable[[str], bool]
) -> Permits:
    permits: Permits = {}
    for key, value in (it for it in variables if is_acquired(it[0][1])):
        for name, lock in value.items() if isinstance(value, dict) else [(None, value)]:
            if isinstance(lock, asyncio.Semaphore | asyncio.Lock) and type(name) in SCALAR_TYPES:
                permits[key, name] = lock.locked(), getattr(lock, "_value", 0)
    return permits


def list_lost_permits(expected: Permits, actual: Permits) -> list[Key]:
    """A free lock that this process has yet to create is no loss."""
    return [
        name[0]
        for name, permits in expected.items()
        if actual.get(name, (False, permits[1])) != permits
    ]
