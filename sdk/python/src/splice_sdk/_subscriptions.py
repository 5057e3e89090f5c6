"""Hands ordered subscriptions over with no gap or repeat. See "Ordered subscriptions" in
docs/contributing/sidecar-protocol.md.

The messages before the marker that the source has not handled travel in the part, so a slow reader
does not lengthen the pause.
"""

import asyncio
import io
import itertools
import json
import pickle
import secrets
import weakref
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from ._state import InstanceState, MoveRefusedError, logger
from ._types import InstanceInfo

SUBSCRIPTIONS_PART_KEY = 2**64 - 1
MARKER_PREFIX = b"splice-marker-"
MARKER_TIMEOUT_S = 5
TOPIC_LIST_SUFFIX = b"-topics"
# A moved subscription that the target's code has not repeated by then is lost.
CLAIM_TIMEOUT_S = 5
UNREACHABLE_BROKER_CAUSE = "the broker of a subscription is unreachable"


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
    # The function that has subscribed, and then `number`, tell the readers of one owner apart.
    reader_name: str = ""
    number: int = field(default_factory=itertools.count().__next__)
    # The failure that follows `deliveries`. No later message is added.
    error: Exception | None = None

    def replace_deliveries(self, deliveries: Iterable[Delivery]) -> None:
        self.deliveries = deque(deliveries)

    def add_delivery(self, delivery: Delivery) -> None:
        self.deliveries.append(delivery)

    def set_error(self, error: Exception) -> None:
        self.error = self.error or error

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
        self.handle_topic_list: Callable[[bytes], None] = lambda _: None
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
    async def publish_message(self, topic: Topic, payload: bytes = b"") -> int:
        """Return the number of recipients. `payload` is the last item of their message."""

    @abstractmethod
    async def close_connection(self) -> None: ...

    def add_inbox(self, inbox: Inbox, topic: Topic, owner: int) -> "asyncio.Future[None]":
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
        if self.marker and topic.name == self.marker.name + TOPIC_LIST_SUFFIX:
            self.handle_topic_list(message[-1])
            return
        self.message_count += 1
        delivery = Delivery(self.message_count, topic, message)
        for inbox in [it for it in self.inboxes.get(topic, ()) if not it.error]:
            inbox.add_delivery(delivery)

    def handle_disconnect(self, error: Exception) -> None:
        self.has_reconnected = self.is_disconnected = True
        for inbox in self.list_inboxes():
            inbox.set_error(error)

    def list_inboxes(self) -> list[Inbox]:
        unique_inboxes = {inbox for inboxes in self.inboxes.values() for inbox in inboxes}
        return sorted(unique_inboxes, key=lambda inbox: inbox.number)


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
        self._list_topic = Topic(subscriber.marker_kind, marker_name + TOPIC_LIST_SUFFIX)
        self._list_task: asyncio.Task[None] | None = None

    async def request_marker(self, has_new_topics: bool) -> None:
        """On the source. With new topics, the target publishes the marker once it has them all."""
        topics = [(it.kind, it.name.hex()) for it in self.subscriber.inboxes if has_new_topics]
        publish_message = self.subscriber.publish_message
        if not topics or not await publish_message(self._list_topic, json.dumps(topics).encode()):
            await publish_message(self.marker)

    async def subscribe_topics(self, topics: Iterable[Topic]) -> None:
        """On the target."""
        self.subscriber.handle_topic_list = self._handle_topic_list
        add_inbox = self.subscriber.add_inbox
        confirmations = [add_inbox(self.inbox, it, 0) for it in (self._list_topic, *topics)]
        await asyncio.gather(self.is_subscribed, *confirmations)

    def _handle_topic_list(self, payload: bytes) -> None:
        async def publish_marker() -> None:
            names = json.loads(payload)
            await self.subscribe_topics(Topic(kind, bytes.fromhex(name)) for kind, name in names)
            await self.subscriber.publish_message(self.marker)

        self._list_task = asyncio.Task(publish_marker())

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
        # Also those without a topic, which may still have messages or an error to return.
        self.readers: weakref.WeakSet[Inbox] = weakref.WeakSet()
        self._cuts: dict[Subscriber, Cut] = {}
        self._is_cut = False
        # A reader has subscribed since the move began.
        self._has_new_topics = False
        # This process has not held the service yet, so another one handles its messages.
        self.is_standby = True
        # On a target: an inbox for each moved subscription, by topic and owner.
        self._unclaimed: dict[tuple[Subscriber, Topic], dict[int, list[Inbox]]] = {}
        self._expiry_timer: asyncio.TimerHandle | None = None
        # While it runs the program's startup, it gets its messages before the activation.
        self.startup_task: asyncio.Task[None] | None = None
        # On a target: the subscriber that continues each of the source's.
        self._successors: dict[tuple[type[Subscriber], Hashable], Subscriber] = {}
        # A moved topic that the target has subscribed to under another address.
        self._misplaced_topic: Topic | None = None

    def get_subscriber(self, subscriber_class: type[Subscriber], address: Any) -> Subscriber:
        if (key := (subscriber_class, address)) not in self._subscribers:
            self._subscribers[key] = subscriber_class(address)
        return self._subscribers[key]

    def subscribe_inbox(
        self, subscriber: Subscriber, inbox: Inbox, topic: Topic, owner: int, is_recovered: bool
    ) -> "asyncio.Future[None]":
        """`is_recovered` means that `owner` was opened in an earlier process, or is 0."""
        is_confirmed = subscriber.add_inbox(inbox, topic, owner)
        if is_recovered:
            self._claim_subscription(subscriber, inbox, topic, owner)
        if self.state.dirty_parts is not None:
            self._has_new_topics = True
            self.start_move()
        return is_confirmed

    def handle_activate(self, instance: InstanceInfo) -> None:
        """After a takeover, the buffered messages are those that the last holder has handled."""
        self.is_standby = False
        if instance["activation"] == "fresh" and instance["generation"] > 1:
            for subscriber in self._subscribers.values():
                for inbox in subscriber.list_inboxes():
                    inbox.replace_deliveries(())

    def wake_readers(self) -> None:
        for inbox in list(self.readers):
            inbox.wake_reader()
        if self._unclaimed and not self._expiry_timer:
            loop = asyncio.get_running_loop()
            self._expiry_timer = loop.call_later(CLAIM_TIMEOUT_S, self._drop_unclaimed)

    def find_blocker(self) -> str | None:
        if any(it.inboxes and it.is_disconnected for it in self._subscribers.values()):
            return UNREACHABLE_BROKER_CAUSE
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
        self._cuts, self._is_cut, self._has_new_topics = {}, False, False

    async def cut_input(self) -> None:
        """On the source, while input is withheld."""
        for subscriber, cut in list(self._cuts.items()):
            subscriber.has_failed_cut = True
            await cut.is_subscribed
            await cut.request_marker(self._has_new_topics)
            await cut.wait_for_marker()
            subscriber.has_failed_cut = False
        self._is_cut = True
        self.start_move()
        for subscriber in self._subscribers.values() - self._cuts.keys():
            for inbox in subscriber.list_inboxes():
                for owner in set(inbox.owners.values()):
                    self.handle_loss(owner)

    def encode_part(self) -> bytes:
        entries, reader_names = [], []
        for subscriber, cut in self._cuts.items():
            cut.check_connection()
            readers = [inbox for inbox in subscriber.list_inboxes() if inbox is not cut.inbox]
            reader_names += [inbox.reader_name for inbox in readers]
            inboxes = [
                (inbox.owners, [it for it in inbox.deliveries if it.number <= cut.message_count])
                for inbox in readers
            ]
            entries.append((type(subscriber), subscriber.address, cut.marker.name, inboxes))
        # Release 0.3.0 neither writes nor reads the second pickle.
        return pickle.dumps((self._is_cut, entries)) + pickle.dumps(reader_names)

    async def restore_part(self, part: bytes) -> None:
        is_cut, entries = pickle.load(file := io.BytesIO(part))
        reader_names = iter(pickle.load(file) if file.tell() < len(part) else ())
        source_keys = {entry[:2] for entry in entries}
        for subscriber_class, address, marker_name, inboxes in entries:
            topics = {topic for owners, _ in inboxes for topic in owners}
            subscriber = self._select_successor((subscriber_class, address), topics, source_keys)
            if is_cut:
                cut = self._cuts.get(subscriber)
                if cut:
                    await cut.wait_for_marker()
                if not cut or not topics <= cut.confirmed_topics & cut.inbox.owners.keys():
                    raise RuntimeError("a subscription began too shortly before the pause")
                self._restore_inboxes(cut, inboxes, reader_names)
                continue
            if subscriber not in self._cuts:
                self._cuts[subscriber] = Cut(subscriber, marker_name)
            await self._cuts[subscriber].subscribe_topics(topics)
        if is_cut:
            self.end_move()

    def check_claims(self) -> None:
        """On the target, after the restore."""
        if topic := self._misplaced_topic:
            raise MoveRefusedError(
                f"the new program subscribes to {topic.name!r} with another address or password; "
                "subscribe to one of its channels in the startup too, or force the rollout"
            )

    def _select_successor(
        self, key: tuple[type[Subscriber], Hashable], topics: set[Topic], source_keys: set[Any]
    ) -> Subscriber:
        """A subscriber with new credentials gets the marker only if its broker is the source's."""
        if key not in self._successors:
            if (same := self._subscribers.get(key)) and not topics.isdisjoint(same.inboxes):
                return self._successors.setdefault(key, same)
            candidates = (
                subscriber
                for own_key, subscriber in self._subscribers.items()
                if own_key not in source_keys
                and subscriber not in self._successors.values()
                and not topics.isdisjoint(subscriber.inboxes)
            )
            self._successors[key] = next(candidates, None) or self.get_subscriber(*key)
        return self._successors[key]

    def _restore_inboxes(
        self,
        cut: Cut,
        inboxes: list[tuple[dict[Topic, int], list[Delivery]]],
        reader_names: Iterator[str],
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
            reader_name = next(reader_names, "")
            for topic, owner in owners.items():
                moved = Inbox(reader_name=reader_name)
                moved.deliveries += (
                    it._replace(number=it.number + offset) for it in unread if it.topic == topic
                )
                moved.deliveries += later.get(topic, ())
                subscriber.add_inbox(moved, topic, owner)
                unclaimed = self._unclaimed.setdefault((subscriber, topic), {})
                unclaimed.setdefault(owner, []).append(moved)
        for inbox in early_inboxes:
            inbox.replace_deliveries(it for it in inbox.deliveries if it.number > cut.message_count)
            for topic, owner in list(inbox.owners.items()):
                self._claim_subscription(subscriber, inbox, topic, owner)

    def _claim_subscription(
        self, subscriber: Subscriber, inbox: Inbox, topic: Topic, owner: int
    ) -> None:
        """A reader that several connections share may have had another owner on the source."""
        if not (unclaimed := self._unclaimed.get((subscriber, topic))):
            successors = (it for it in self._successors.values() if it is not subscriber)
            if any(owner in self._unclaimed.get((it, topic), ()) for it in successors):
                self._misplaced_topic = topic
            return
        owner = next(it for it in (owner, 0, next(iter(unclaimed))) if it in unclaimed)
        moved = max(unclaimed[owner], key=lambda it: it.reader_name == inbox.reader_name)
        unclaimed[owner].remove(moved)
        if not unclaimed[owner]:
            del unclaimed[owner]
        others = [delivery for delivery in inbox.deliveries if delivery.topic != topic]
        inbox.replace_deliveries(sorted([*others, *moved.deliveries], key=lambda it: it.number))
        subscriber.remove_topics(moved)
        if moved.error:
            inbox.set_error(moved.error)

    def _drop_unclaimed(self) -> None:
        for (subscriber, topic), unclaimed in self._unclaimed.items():
            for owner, inboxes in unclaimed.items():
                logger.error("the subscription to %r was not repeated after the move", topic.name)
                for inbox in inboxes:
                    subscriber.remove_topics(inbox)
                self.handle_loss(owner)
        self._unclaimed.clear()
