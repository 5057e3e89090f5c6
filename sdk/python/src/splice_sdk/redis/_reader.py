"""What one `redis.asyncio` PubSub reads: its messages and its replies, in the broker's order."""

import asyncio
import contextlib
import sys
import weakref
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from redis import ConnectionError as RedisConnectionError

from .._owner import OWNER, Owner
from .._state import Hold
from .._subscriptions import UNREACHABLE_BROKER_CAUSE, Delivery, Inbox, Subscriptions, Topic
from ._subscriber import RedisSubscriber

# Redis itself disconnects a subscriber that is 32 MiB behind.
MAX_UNREAD_BYTES = 32 << 20
FRAMEWORK_PACKAGES = {"splice_sdk", "redis", "starlette", "fastapi"}

# Each reader that has had an error or has left a topic, and so may have input that cannot move.
departing_readers: weakref.WeakSet["Reader"] = weakref.WeakSet()


def measure_delivery(delivery: Delivery) -> int:
    return len(delivery.message[-1]) + 128


def find_caller_name() -> str:
    """Return the functions on the current task's stack outside `FRAMEWORK_PACKAGES`."""
    names, frame = [], sys._getframe()
    while frame.f_back and frame.f_code is not asyncio.Handle._run.__code__:
        if frame.f_globals.get("__name__", "").split(".")[0] not in FRAMEWORK_PACKAGES:
            names.append(frame.f_code.co_qualname)
        frame = frame.f_back
    return " ".join(names)


@dataclass
class Reply:
    """The answer to a command. It follows the deliveries whose numbers are at most `position`."""

    response: list[Any]
    # None until the broker has passed the command.
    position: int | None = None
    # Only for a subscription: the broker's confirmation, and the topic whose messages follow it.
    confirmation: "asyncio.Future[None] | None" = None
    new_topic: Topic | None = None

    def precedes_delivery(self, delivery: Delivery) -> bool:
        is_later = self.position is not None and delivery.number > self.position
        return is_later or delivery.topic == self.new_topic

    def is_complete(self) -> bool:
        return self.position is not None and (not self.confirmation or self.confirmation.done())


class Reader(Inbox):
    """One connection of a PubSub. Its task holds the move from a message until its next read."""

    def __init__(self, subscriptions: Subscriptions, subscriber: RedisSubscriber) -> None:
        super().__init__()
        self._subscriptions = subscriptions
        self._state = subscriptions.state
        self._subscriber = subscriber
        self._replies: deque[Reply] = deque()
        # The reply at which each topic begins that another reader had subscribed to before.
        self._arrivals: dict[Topic, Reply] = {}
        # The reply at which each unsubscribed topic ends.
        self._departures: dict[Topic, Reply] = {}
        self._changed = asyncio.Event()
        self._unread_bytes = 0
        # After a claim, its messages are this process's to handle, even before the activation.
        self._claim_count = 0
        self._hold = Hold(self._state, "the handling of a Redis message")
        self._task: asyncio.Task[Any] | None = None
        self._task_owner: Owner | None = None
        subscriptions.readers.add(self)

    def add_delivery(self, delivery: Delivery) -> None:
        if delivery.topic in self._arrivals:
            return
        self._unread_bytes += measure_delivery(delivery)
        self.deliveries.append(delivery)
        while (
            self._subscriptions.is_standby
            and self._unread_bytes > MAX_UNREAD_BYTES
            and not self._claim_count
        ):
            self._unread_bytes -= measure_delivery(self.deliveries.popleft())
        if self._unread_bytes > MAX_UNREAD_BYTES and not self.error:
            self.deliveries.clear()
            self.set_error(RedisConnectionError(f"over {MAX_UNREAD_BYTES} bytes are unread"))
        self._changed.set()

    def replace_deliveries(self, deliveries: Iterable[Delivery]) -> None:
        super().replace_deliveries(deliveries)
        self._unread_bytes = sum(map(measure_delivery, self.deliveries))
        self._claim_count += 1

    def wake_reader(self) -> None:
        self._changed.set()

    def set_error(self, error: Exception) -> None:
        super().set_error(error)
        if self._subscriptions.is_standby and not self._claim_count:
            self.deliveries.clear()  # The holder handles these.
        self._subscriber.remove_topics(self)
        departing_readers.add(self)
        self._changed.set()

    def find_blocker(self) -> str | None:
        """Another process could deliver neither an error, nor the messages of a former topic."""
        if self.error and self._subscriber.is_disconnected:
            return UNREACHABLE_BROKER_CAUSE
        if self.error:
            return "a Redis subscription has failed, and its reader has not seen that yet"
        has_former_topic = any(it.topic not in self.owners for it in self.deliveries)
        if has_former_topic and self._may_read_again():
            return "a Redis subscription has ended, and its last messages are unread"
        return None

    def queue_command(self, command: str, names: list[bytes]) -> None:
        name = command.lower()
        kind = name.removesuffix("subscribe").removesuffix("un")
        if name == "ping":
            self._queue_barrier(Reply([b"pong", b"".join(names)]))
        elif name.endswith("unsubscribe"):
            subscribed = self.owners.keys() - self._departures.keys()
            names = names or [it.name for it in subscribed if it.kind == kind]
            for topic_name in names:
                self._unsubscribe_topic(name, Topic(kind, topic_name))
            if not names:
                self._queue_barrier(Reply([name.encode(), None, self._count_topics()]))
        else:
            for topic_name in names:
                self._subscribe_topic(name, Topic(kind, topic_name))

    async def read_response(self, timeout_s: float | None) -> list[Any] | None:
        self._hold.release()
        self._track_current_task()
        if not self._is_readable():
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    while not self._is_readable():
                        self._changed.clear()
                        await self._changed.wait()
        if self._is_reply_next():
            return self._take_reply()
        if self._is_delivery_next():
            self._hold.acquire()
            delivery = self.deliveries.popleft()
            self._unread_bytes -= measure_delivery(delivery)
            response: list[Any] = delivery.message
            return response
        if self.error and not self.deliveries:
            departing_readers.discard(self)
            raise self.error
        return None

    def close_reader(self) -> None:
        self.deliveries.clear()
        self._replies.clear()
        self.set_error(RedisConnectionError("the PubSub's connection is closed"))
        departing_readers.discard(self)
        self._hold.release()

    def _may_read_again(self) -> bool:
        """An endpoint that has unsubscribed and returned to its client has left its messages."""
        if not self._task or self._task.done():
            return False
        return not (self._task_owner and self._task_owner.is_awaiting_client(self._task))

    def _count_topics(self) -> int:
        return len(self.owners) - len(self._departures)

    def _subscribe_topic(self, command: str, topic: Topic) -> None:
        owner, is_new = OWNER.get() or Owner(self._state), topic not in self.owners
        self.reader_name = self.reader_name or find_caller_name()
        self._departures.pop(topic, None)
        is_recovered = (owner.is_recovered or owner.is_repeated) and is_new
        is_first, is_shared = not self.owners, topic in self._subscriber.subscriptions
        claim_count = self._claim_count
        confirmation = self._subscriptions.subscribe_inbox(
            self._subscriber, self, topic, owner.get_subscription_key(), is_recovered
        )
        confirmation.add_done_callback(lambda _: self._changed.set())
        response = [command.encode(), topic.name, self._count_topics()]
        reply = Reply(response, None, confirmation, topic if is_new else None)
        has_claimed = self._claim_count > claim_count
        if is_new and is_shared and not has_claimed:
            self._arrivals[topic] = reply
        elif is_first:
            # No message can precede it, so a rollout's restarted endpoints need no round trip.
            reply.position = self._subscriber.message_count
            self._replies.append(reply)
            self._changed.set()
            return
        self._queue_barrier(reply, topic)

    def _unsubscribe_topic(self, command: str, topic: Topic) -> None:
        reply = Reply([])
        if topic in self.owners:
            self._departures[topic] = reply
        reply.response = [command.encode(), topic.name, self._count_topics()]
        self._queue_barrier(reply, topic)

    def _queue_barrier(self, reply: Reply, topic: Topic | None = None) -> None:
        """Every message that the broker has sent before this command precedes `reply`."""
        hold = Hold(self._state, "a command of a Redis subscription").acquire()

        def complete_reply(has_passed: bool) -> None:
            hold.release()
            if has_passed:
                reply.position = self._subscriber.message_count
            else:
                self.set_error(RedisConnectionError("the connection to Redis has failed"))
            if topic and self._arrivals.get(topic) is reply:
                del self._arrivals[topic]
            if topic and self._departures.get(topic) is reply:
                del self._departures[topic]
                self._subscriber.remove_inbox(self, topic)
                departing_readers.add(self)
                if not self.owners and not self.deliveries:
                    self._hold.release()
            self._changed.set()

        self._replies.append(reply)
        self._subscriber.send_ping(complete_reply)

    def _take_reply(self) -> list[Any]:
        reply = self._replies.popleft()
        if reply.confirmation and (error := reply.confirmation.exception()):
            if reply.new_topic:
                self._subscriber.remove_inbox(self, reply.new_topic)
            raise error
        return reply.response

    def _is_delivering(self) -> bool:
        is_starting = self._task is self._subscriptions.startup_task
        return is_starting or (self._state.is_active and not self._state.withholds_input)

    def _is_reply_next(self) -> bool:
        if not self._replies or not (reply := self._replies[0]).is_complete():
            return False
        if not self.deliveries or reply.precedes_delivery(self.deliveries[0]):
            return True
        # Withheld messages must block neither a startup nor a handler that subscribes.
        can_overtake = self._subscriptions.is_standby or reply.confirmation is not None
        return can_overtake and not self._is_delivering()

    def _is_delivery_next(self) -> bool:
        if not self.deliveries or not self._is_delivering():
            return False
        return not self._replies or not self._replies[0].precedes_delivery(self.deliveries[0])

    def _is_readable(self) -> bool:
        has_failed = self.error is not None and not self.deliveries
        return has_failed or self._is_reply_next() or self._is_delivery_next()

    def _track_current_task(self) -> None:
        if (task := asyncio.current_task()) is not self._task and task:
            self._task, hold = task, self._hold
            self._task_owner = owner = OWNER.get()
            holds = owner.input_holds if owner else {}
            holds[task] = hold

            def release_hold(_: object) -> None:
                holds.pop(task, None)
                if self._task is not task:
                    return
                if not task.cancelled() and not task._exception and task.result() is not None:
                    holds[None] = hold  # It has returned the message, as to `wait_for`.
                else:
                    hold.release()

            task.add_done_callback(release_hold)
