"""Hands ordered subscriptions over with no gap or repeat. See "Ordered subscriptions" in
docs/contributing/sidecar-protocol.md.

The messages before the marker that the source has not handled travel in the part, so a slow reader
does not lengthen the pause.
"""

import asyncio
import pickle
import secrets
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Awaitable, Callable, Hashable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from ._state import InstanceState, logger

SUBSCRIPTIONS_PART_KEY = 2**64 - 1
MARKER_PREFIX = b"splice-marker-"
MARKER_TIMEOUT_S = 5
# A moved subscription that the target's code has not repeated by then is lost.
CLAIM_TIMEOUT_S = 5


class Topic(NamedTuple):
    """`kind` is the broker's own, such as a channel or a pattern."""

    kind: str
    name: bytes


class Delivery(NamedTuple):
    """`number` orders the messages of one subscriber, also across a move."""

    number: int
    topic: Topic
    message: Any


@dataclass(eq=False)
class Inbox:
    """The unread messages of one reader. `owners` has the stream, or 0, behind each topic."""

    owners: dict[Topic, int] = field(default_factory=dict)
    deliveries: deque[Delivery] = field(default_factory=deque)

    def add_delivery(self, delivery: Delivery) -> None:
        self.deliveries.append(delivery)

    def wake_reader(self) -> None:
        """Input is no longer withheld."""


class Subscriber(ABC):
    """One ordered connection to a broker, which all readers of this process share.

    A subclass calls `handle_message` and `handle_disconnect`. The target creates its own by calling
    the same class with `address`, which must be hashable and picklable.
    """

    marker_kind: str

    def __init__(self, address: Any) -> None:
        self.address = address
        self.inboxes: dict[Topic, dict[Inbox, None]] = {}
        self.message_count = 0
        self.marker: Topic | None = None
        self.handle_marker: Callable[[], None] = lambda: None
        self.has_reconnected = False
        # Set from a failure of the connection until the next one is established.
        self.is_disconnected = False
        # The marker of the last move was denied, or has not arrived.
        self.has_failed_cut = False
        self.subscriptions: dict[Topic, asyncio.Future[None]] = {}

    @abstractmethod
    def send_subscribe(self, topic: Topic) -> "asyncio.Future[None]":
        """Return a future that is resolved in order with the messages."""

    @abstractmethod
    def send_unsubscribe(self, topic: Topic) -> None: ...

    @abstractmethod
    async def publish_marker(self, topic: Topic) -> None: ...

    @abstractmethod
    async def close_connection(self) -> None: ...

    def add_inbox(self, inbox: Inbox, topic: Topic, owner: int) -> Awaitable[None]:
        inbox.owners[topic] = owner
        self.inboxes.setdefault(topic, {})[inbox] = None
        known = self.subscriptions.get(topic)
        if known is None or (known.done() and known.exception()):
            known = self.subscriptions[topic] = self.send_subscribe(topic)
        return known if known.done() else asyncio.shield(known)

    def remove_inbox(self, inbox: Inbox, topic: Topic) -> None:
        if inbox.owners.pop(topic, None) is not None:
            del self.inboxes[topic][inbox]
            if not self.inboxes[topic]:
                del self.inboxes[topic], self.subscriptions[topic]
                self.send_unsubscribe(topic)

    def remove_topics(self, inbox: Inbox) -> None:
        for topic in list(inbox.owners):
            self.remove_inbox(inbox, topic)

    def handle_message(self, topic: Topic, message: Any) -> None:
        if topic == self.marker:
            self.handle_marker()
            return
        self.message_count += 1
        delivery = Delivery(self.message_count, topic, message)
        for inbox in self.inboxes.get(topic, ()):
            inbox.add_delivery(delivery)

    def handle_disconnect(self) -> None:
        self.has_reconnected = self.is_disconnected = True

    def list_inboxes(self) -> list[Inbox]:
        return list({inbox: None for inboxes in self.inboxes.values() for inbox in inboxes})


class Cut:
    """One subscriber's side of one move."""

    def __init__(self, subscriber: Subscriber, marker_name: bytes) -> None:
        self.subscriber = subscriber
        # On a target, it also has the source's topics, and buffers their messages.
        self.inbox = Inbox()
        self.marker = subscriber.marker = Topic(subscriber.marker_kind, marker_name)
        self.is_subscribed = subscriber.add_inbox(self.inbox, self.marker, 0)
        self.has_marker = asyncio.Event()
        # What held when the marker arrived.
        self.message_count = 0
        self.confirmed_topics: set[Topic] = set()
        subscriber.handle_marker, subscriber.has_reconnected = self._handle_marker, False
        subscriber.has_failed_cut = False

    async def wait_for_marker(self) -> None:
        async with asyncio.timeout(MARKER_TIMEOUT_S):
            await self.has_marker.wait()
        self.check_connection()

    def check_connection(self) -> None:
        if self.subscriber.has_reconnected:
            raise ConnectionError("a subscriber has reconnected during the move")

    def _handle_marker(self) -> None:
        self.message_count = self.subscriber.message_count
        subscriptions = self.subscriber.subscriptions.items()
        self.confirmed_topics = {topic for topic, future in subscriptions if future.done()}
        self.has_marker.set()


class Subscriptions:
    """All subscribers of one instance."""

    def __init__(self, state: InstanceState) -> None:
        self.state = state
        # Functions that return why some input cannot be handed over now, if it cannot.
        self.blocker_checks: list[Callable[[], str | None]] = []
        # Gets the owner of each moved subscription that the target has not repeated, and of
        # each one that a forced move abandons.
        self.handle_loss: Callable[[int], None] = lambda _: None
        self._subscribers: dict[tuple[type[Subscriber], Hashable], Subscriber] = {}
        self._cuts: dict[Subscriber, Cut] = {}
        self._is_cut = False
        # On a target: an inbox for each moved subscription, by topic and owner.
        self._unclaimed: dict[tuple[Subscriber, Topic], dict[int, list[Inbox]]] = {}
        self._expiry_timer: asyncio.TimerHandle | None = None

    def get_subscriber(self, subscriber_class: type[Subscriber], address: Any) -> Subscriber:
        if (key := (subscriber_class, address)) not in self._subscribers:
            self._subscribers[key] = subscriber_class(address)
        return self._subscribers[key]

    def subscribe_inbox(
        self, subscriber: Subscriber, inbox: Inbox, topic: Topic, owner: int, is_recovered: bool
    ) -> Awaitable[None]:
        """`is_recovered` means that `owner` was opened in an earlier process, or is 0."""
        is_confirmed = subscriber.add_inbox(inbox, topic, owner)
        if is_recovered:
            self._claim_subscription(subscriber, inbox, topic, owner)
        if self.state.dirty_parts is not None:
            self.start_move()
        return is_confirmed

    def wake_readers(self) -> None:
        for subscriber in self._subscribers.values():
            for inbox in subscriber.list_inboxes():
                inbox.wake_reader()
        if self._unclaimed and not self._expiry_timer:
            loop = asyncio.get_running_loop()
            self._expiry_timer = loop.call_later(CLAIM_TIMEOUT_S, self._drop_unclaimed)

    def find_blocker(self) -> str | None:
        if any(it.inboxes and it.is_disconnected for it in self._subscribers.values()):
            return "the broker of a subscription is unreachable"
        return next(filter(None, (check() for check in self.blocker_checks)), None)

    async def close_subscribers(self) -> None:
        if self._expiry_timer:
            self._expiry_timer.cancel()
        for subscriber in self._subscribers.values():
            await subscriber.close_connection()

    def start_move(self) -> None:
        for subscriber in self._subscribers.values():
            cannot_cut = subscriber.is_disconnected or subscriber.has_failed_cut
            is_abandoned = self.state.is_move_forced and cannot_cut
            if subscriber.inboxes and subscriber not in self._cuts and not is_abandoned:
                name = MARKER_PREFIX + secrets.token_hex(16).encode()
                self._cuts[subscriber] = Cut(subscriber, name)
        if self._cuts and self.state.dirty_parts is not None:
            self.state.dirty_parts[SUBSCRIPTIONS_PART_KEY] = None

    def end_move(self) -> None:
        for subscriber, cut in self._cuts.items():
            reply = subscriber.subscriptions[cut.marker]
            subscriber.has_failed_cut |= reply.done() and reply.exception() is not None
            subscriber.remove_topics(cut.inbox)
        self._cuts, self._is_cut = {}, False

    async def cut_input(self) -> None:
        """On the source, while input is withheld."""
        for subscriber, cut in list(self._cuts.items()):
            subscriber.has_failed_cut = True
            await cut.is_subscribed
            await subscriber.publish_marker(cut.marker)
            await cut.wait_for_marker()
            subscriber.has_failed_cut = False
        self._is_cut = True
        self.start_move()
        for subscriber in self._subscribers.values() - self._cuts.keys():
            for inbox in subscriber.list_inboxes():
                for owner in set(inbox.owners.values()):
                    self.handle_loss(owner)

    def encode_part(self) -> bytes:
        entries = []
        for subscriber, cut in self._cuts.items():
            cut.check_connection()
            inboxes = [
                (inbox.owners, [it for it in inbox.deliveries if it.number <= cut.message_count])
                for inbox in subscriber.list_inboxes()
                if inbox is not cut.inbox
            ]
            entries.append((type(subscriber), subscriber.address, cut.marker.name, inboxes))
        return pickle.dumps((self._is_cut, entries))

    async def restore_part(self, part: bytes) -> None:
        is_cut, entries = pickle.loads(part)
        for subscriber_class, address, marker_name, inboxes in entries:
            subscriber = self.get_subscriber(subscriber_class, address)
            topics = {topic for owners, _ in inboxes for topic in owners}
            if is_cut:
                cut = self._cuts.get(subscriber)
                if cut:
                    await cut.wait_for_marker()
                if not cut or not topics <= cut.confirmed_topics & cut.inbox.owners.keys():
                    raise RuntimeError("a subscription began too shortly before the pause")
                self._restore_inboxes(cut, inboxes)
                continue
            if subscriber not in self._cuts:
                self._cuts[subscriber] = Cut(subscriber, marker_name)
            cut = self._cuts[subscriber]
            confirmations = [subscriber.add_inbox(cut.inbox, topic, 0) for topic in topics]
            await asyncio.gather(cut.is_subscribed, *confirmations)
        if is_cut:
            self.end_move()

    def _restore_inboxes(
        self, cut: Cut, inboxes: list[tuple[dict[Topic, int], list[Delivery]]]
    ) -> None:
        subscriber = cut.subscriber
        early_inboxes = [inbox for inbox in subscriber.list_inboxes() if inbox is not cut.inbox]
        later: dict[Topic, list[Delivery]] = {}
        for delivery in cut.inbox.deliveries:
            if delivery.number > cut.message_count:
                later.setdefault(delivery.topic, []).append(delivery)
        numbers = (delivery.number for _, unread in inboxes for delivery in unread)
        # The source's numbers become negative, and so precede those of this process.
        offset = -max(numbers, default=0) - 1
        for owners, unread in inboxes:
            for topic, owner in owners.items():
                moved = Inbox()
                moved.deliveries += (
                    it._replace(number=it.number + offset) for it in unread if it.topic == topic
                )
                moved.deliveries += later.get(topic, ())
                subscriber.add_inbox(moved, topic, owner)
                unclaimed = self._unclaimed.setdefault((subscriber, topic), {})
                unclaimed.setdefault(owner, []).append(moved)
        for inbox in early_inboxes:
            inbox.deliveries = deque(it for it in inbox.deliveries if it.number > cut.message_count)
            for topic, owner in list(inbox.owners.items()):
                self._claim_subscription(subscriber, inbox, topic, owner)

    def _claim_subscription(
        self, subscriber: Subscriber, inbox: Inbox, topic: Topic, owner: int
    ) -> None:
        """A reader that several connections share may have had another owner on the source."""
        if not (unclaimed := self._unclaimed.get((subscriber, topic))):
            return
        owner = next(it for it in (owner, 0, next(iter(unclaimed))) if it in unclaimed)
        moved = unclaimed[owner].pop(0)
        if not unclaimed[owner]:
            del unclaimed[owner]
        others = [delivery for delivery in inbox.deliveries if delivery.topic != topic]
        inbox.deliveries = deque(sorted([*others, *moved.deliveries], key=lambda it: it.number))
        subscriber.remove_topics(moved)

    def _drop_unclaimed(self) -> None:
        for (subscriber, topic), unclaimed in self._unclaimed.items():
            for owner, inboxes in unclaimed.items():
                logger.error("the subscription to %r was not repeated after the move", topic.name)
                for inbox in inboxes:
                    subscriber.remove_topics(inbox)
                self.handle_loss(owner)
        self._unclaimed.clear()
