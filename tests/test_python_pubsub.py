"""A PubSub whose subscriptions can move behaves like one of redis-py with its own connection."""

import asyncio
import random
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import pytest
import redis.asyncio as redis
from redis.asyncio.retry import Retry
from redis.backoff import NoBackoff
from starlette.applications import Starlette

from differential.driver import run_redis
from splice_sdk import Context, asgi
from splice_sdk._frames import Event
from splice_sdk._owner import Owner
from splice_sdk.redis import hand_over_subscriptions
from splice_sdk.testing._instance import LocalInstance
from test_python_handover import TIMEOUT_S, Echo
from test_python_subscriptions import (
    create_instance,
    finish_move,
    publish_message,
    read_message,
    run_scenario,
    send_parts,
    subscribe_channel,
)

CHANNELS = ["red", "green", "blue"]


@pytest.fixture(scope="module")
def url() -> Iterator[str]:
    with run_redis() as redis_url:
        yield redis_url


def compare_with_library(scenario: Callable[[], Awaitable[object]]) -> object:
    """Return the result of `scenario`, which must be the same outside an instance."""

    async def run_alone() -> object:
        return await asyncio.wait_for(scenario(), TIMEOUT_S)

    expected = asyncio.run(run_alone())
    assert run_scenario(lambda _: scenario()) == expected
    return expected


async def read_until_pong(pubsub: Any) -> list[Any]:
    await pubsub.ping("end")
    messages = [await pubsub.get_message(timeout=None)]
    while messages[-1]["type"] != "pong":
        messages.append(await pubsub.get_message(timeout=None))
    return messages


@pytest.mark.parametrize("seed", range(20))
def test_random_commands_have_the_replies_and_order_of_the_library(url: str, seed: int) -> None:
    async def run_commands() -> object:
        generator, messages = random.Random(seed), []
        async with (
            redis.from_url(url, protocol=2) as client,
            client.pubsub() as pubsub,
            client.pubsub() as neighbour,
        ):
            await pubsub.subscribe("always")
            await neighbour.subscribe("always")
            for _ in range(20):
                await generator.choice([neighbour.subscribe, neighbour.unsubscribe])("red")
                await read_until_pong(neighbour)
                # These are unread when the command is sent.
                for index in range(generator.randrange(4)):
                    await client.publish(generator.choice(CHANNELS), index)
                command = generator.choice(["subscribe", "unsubscribe"])
                channels = generator.sample(CHANNELS, generator.randint(1, 2))
                await getattr(pubsub, command)(*channels)
                messages += await read_until_pong(pubsub)
        return messages

    compare_with_library(run_commands)


def test_listener_that_is_woken_before_a_subscription_gets_its_messages(url: str) -> None:
    async def share_listener() -> object:
        async with redis.from_url(url, socket_timeout=None) as client, client.pubsub() as pubsub:
            await pubsub.connect()  # type: ignore[no-untyped-call]
            is_ready = asyncio.Event()

            async def read_first_type() -> object:
                await is_ready.wait()
                return await anext((it["type"] async for it in pubsub.listen()), None)

            listener = asyncio.create_task(read_first_type())
            await asyncio.sleep(0)
            is_ready.set()
            await pubsub.subscribe("shared")
            return await listener

    assert compare_with_library(share_listener) == "subscribe"


@pytest.mark.parametrize(("retry_count", "expected"), [(0, "error"), (3, "subscribe")])
def test_lost_connection_follows_the_messages_before_it(
    url: str, retry_count: int, expected: str
) -> None:
    async def lose_connection() -> object:
        retry, events = Retry(NoBackoff(), retry_count), []
        async with redis.from_url(url, retry=retry) as client, client.pubsub() as pubsub:
            await pubsub.subscribe("feed")
            await read_until_pong(pubsub)
            await client.publish("feed", "last")
            await client.ping()  # Redis has written the message by now.
            await client.client_kill_filter(_type="pubsub")
            try:
                for _ in range(2):
                    events.append((await pubsub.get_message(timeout=None))["type"])
            except redis.ConnectionError:
                events.append("error")
        return events

    assert compare_with_library(lose_connection) == ["message", expected]


def test_program_without_the_option_keeps_its_library_and_refuses_a_rollout(url: str) -> None:
    async def subscribe_and_freeze(source: LocalInstance) -> object:
        pubsub = await subscribe_channel(url, "plain")
        assert type(pubsub.connection) is redis.Connection
        await source.copy_parts()
        with pytest.raises(Exception, match="has a Redis subscription, and lacks allows_rollouts"):
            await source.request_answer(Event.FREEZE, {})
        return await pubsub.aclose()

    run_scenario(subscribe_and_freeze, lambda context: asgi.create_service(context, Starlette()))


def test_startup_gets_the_message_that_it_waits_for(url: str) -> None:
    messages = []

    async def serve_lifespan(scope: Any, receive: Any, send: Any) -> None:
        await receive()
        pubsub = await subscribe_channel(url, "check")
        await publish_message(url, "check", "hello")
        messages.append(await read_message(pubsub))
        await pubsub.aclose()
        await send({"type": "lifespan.startup.complete"})

    def create_service(context: Context) -> Any:
        return asgi.create_service(context, serve_lifespan, allows_rollouts=True)

    run_scenario(lambda _: asyncio.sleep(0), create_service)
    assert messages == [b"hello"]


@pytest.mark.parametrize("is_subscribed_early", [True, False])
def test_rollout_to_other_credentials_repeats_no_message(
    url: str, is_subscribed_early: bool
) -> None:
    new_url = url.replace("//", "//rotated:secret@")

    async def rotate_password(source: LocalInstance) -> object:
        async with redis.from_url(url) as client:
            await client.acl_setuser(
                "rotated", True, passwords=["+secret"], categories=["+@all"], channels=["*"]
            )
        old_pubsub = await subscribe_channel(url, "orders")
        target = await create_instance()
        new_pubsub = await subscribe_channel(new_url, "orders" if is_subscribed_early else "other")
        await publish_message(url, "orders", "handled")
        assert await read_message(old_pubsub) == b"handled"
        await old_pubsub.get_message()
        await send_parts(target, await source.copy_parts())
        if not is_subscribed_early:
            parts: dict[int, bytes] = {}
            snapshot = await source.request_answer(Event.FREEZE, parts)
            await send_parts(target, parts)
            await new_pubsub.subscribe("orders")
            with pytest.raises(Exception, match="with another address or password"):
                await target.request_answer(Event.RESTORE, {}, snapshot.payload[:-8])
            return None
        await finish_move(source, target)
        await target.activate_service(2)
        await publish_message(url, "orders", "new")
        return await read_message(new_pubsub)

    assert run_scenario(rotate_password) == (b"new" if is_subscribed_early else None)


def test_messages_wait_for_the_abort_hook(url: str) -> None:
    events = []

    class Batcher(Echo):
        async def handle_abort(self) -> None:
            await asyncio.sleep(0.05)
            events.append("abort")

    def create_service(context: Context) -> Batcher:
        hand_over_subscriptions(context)
        return Batcher(context)

    async def abort_move(source: LocalInstance) -> object:
        pubsub = await subscribe_channel(url, "scores")

        async def record_message() -> None:
            events.append((await read_message(pubsub)).decode())

        await source.copy_parts()
        await source.request_answer(Event.FREEZE, {})
        reader = asyncio.create_task(record_message())
        await publish_message(url, "scores", "message")
        await source.send_event(Event.RESUME, 0, b"")
        await reader
        return None

    run_scenario(abort_move, create_service)
    assert events == ["abort", "message"]


async def reset_subscriptions(url: str, pubsub: Any) -> None:
    async with redis.from_url(url) as client:
        await client.ping()  # Redis has written the earlier messages by now.
        await client.client_kill_filter(_type="pubsub")
    while not pubsub.connection._inbox.error:
        await asyncio.sleep(0.01)


def test_abort_wakes_a_reader_whose_connection_was_reset_in_the_pause(url: str) -> None:
    async def reset_in_pause(source: LocalInstance) -> object:
        pubsub = await subscribe_channel(url, "paused")
        await source.copy_parts()
        await source.request_answer(Event.FREEZE, {})
        reader = asyncio.create_task(pubsub.get_message(timeout=None))
        await publish_message(url, "paused", "withheld")
        await reset_subscriptions(url, pubsub)
        await source.send_event(Event.RESUME, 0, b"")
        return (await reader)["data"]

    assert run_scenario(reset_in_pause) == b"withheld"


def test_reset_of_a_standby_follows_no_message_of_the_holder(url: str) -> None:
    async def reset_standby(_: LocalInstance) -> object:
        await create_instance()
        pubsub = await subscribe_channel(url, "standby")
        await publish_message(url, "standby", "handled by the holder")
        await reset_subscriptions(url, pubsub)
        with pytest.raises(redis.ConnectionError):
            await pubsub.connection.read_response(timeout=0)
        return None

    run_scenario(reset_standby)


def test_new_program_may_add_a_broker_with_the_same_channel(url: str) -> None:
    async def add_broker(source: LocalInstance) -> object:
        old_pubsub = await subscribe_channel(url, "mirrored")
        target = await create_instance()
        pubsubs = [await subscribe_channel(it, "mirrored") for it in (other_url, url)]
        await send_parts(target, await source.copy_parts())
        await finish_move(source, target)
        await target.activate_service(2)
        await publish_message(url, "mirrored", "new")
        await old_pubsub.aclose()
        return await read_message(pubsubs[1])

    with run_redis() as other_url:
        assert run_scenario(add_broker) == b"new"


@pytest.mark.parametrize("is_awaiting_client", [False, True])
def test_unread_messages_of_a_former_channel_block_only_while_their_task_may_read(
    url: str, is_awaiting_client: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(Owner, "is_awaiting_client", lambda *_: is_awaiting_client)

    async def leave_channel(_: LocalInstance) -> object:
        pubsub = await subscribe_channel(url, "lobby")
        await publish_message(url, "lobby", "unread")
        await pubsub.unsubscribe("lobby")
        reader = pubsub.connection._inbox
        while reader.owners:
            await asyncio.sleep(0.01)
        return reader.find_blocker() is None

    assert run_scenario(leave_channel) == is_awaiting_client
