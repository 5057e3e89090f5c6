"""Finds the Redis subscriptions of a program whose libraries the adapter leaves unchanged."""

import gc
import sys
from collections.abc import Iterator

from .._state import MoveRefusedError

PUBSUB_MODULES = ("redis.client", "redis.asyncio.client")


def iterate_subclasses(base: type) -> Iterator[type]:
    yield base
    subclasses: list[type] = base.__subclasses__()
    for subclass in subclasses:
        yield from iterate_subclasses(subclass)


def check_no_subscription(rollout_option: str) -> None:
    """Refuse a rollout whose new program would miss or repeat messages."""
    bases = [sys.modules[name].PubSub for name in PUBSUB_MODULES if name in sys.modules]
    classes = tuple(subclass for base in bases for subclass in iterate_subclasses(base))
    if not classes:
        return
    gc.unfreeze()  # `get_referrers` skips frozen objects.
    referrers = gc.get_referrers(*classes)
    if any(type(it) in classes and it.subscribed for it in referrers):
        raise MoveRefusedError(
            f"the running program has a Redis subscription, and lacks {rollout_option}, "
            "without which it cannot hand that over; force this rollout"
        )
