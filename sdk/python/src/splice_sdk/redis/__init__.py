"""Makes the subscriptions of `redis.asyncio` move with no gap or repeat. See docs/adapters.md."""

from .._context import Context
from .._owner import OWNER, Owner
from .._subscriptions import Subscriptions
from ._pubsub import find_blocker, patch_pubsub

__all__ = ["hand_over_subscriptions"]


def hand_over_subscriptions(context: Context) -> None:
    """Call it first in `create_service`. The ASGI adapter does so by itself.

    A target must subscribe to the same channels again, within 5 s of its activation. A move waits
    for a task that has taken a message until it asks for the next.
    """
    state = context._state
    state.subscriptions = subscriptions = Subscriptions(state)
    subscriptions.blocker_checks.append(find_blocker)
    OWNER.set(Owner(state))
    patch_pubsub()
