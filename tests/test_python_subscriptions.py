"""Each message of a Redis subscription is handled once, whatever coincides with a move."""

import asyncio
import json
from collections.abc import Awaitable, Callable, Iterator
from typing import Any

import pytest
import redis.asyncio as redis
from starlette.applications import Starlette
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from differential.driver import run_redis
from splice_sdk import Context, asgi
from splice_sdk._frames import Event
from splice_sdk._runtime import ServiceFactory
from splice_sdk.redis import hand_over_subscriptions
from splice_sdk.testing._instance import LocalInstance
from test_python_handover import TIMEOUT_S, Echo

REQUEST_HEAD = (
    b'{"protocol": "ws", "method": "GET", "path": "/", "headers": {}, "raw_headers": [],'
    b'"client_address": "192.0.2.1:1", "public_address": "192.0.2.2:2", "subprotocols": []}'
)


@pytest.fixture(scope="module")
def url() -> Iterator[str]:
    with run_redis() as redis_url:
        yield redis_url


def create_subscriber(context: Context) -> Echo:
    hand_over_subscriptions(context)
    return Echo(context)


async def create_instance(factory: ServiceFactory = create_subscriber) -> LocalInstance:
    """The calling task's new subscriptions belong to the result."""
    await (instance := LocalInstance()).create_service(factory)
    return instance


async def subscribe_channel(url: str, channel: str) -> Any:
    await (pubsub := redis.from_url(url).pubsub()).subscribe(channel)
    await pubsub.get_message(timeout=TIMEOUT_S)
    return pubsub


async def read_message(pubsub: Any) -> Any:
    return (await pubsub.get_message(timeout=TIMEOUT_S))["data"]


async def publish_message(url: str, channel: str, message: str | bytes) -> None:
    async with redis.from_url(url) as client:
        await client.publish(channel, message)


async def send_parts(target: LocalInstance, parts: dict[int, bytes]) -> None:
    for key, part in parts.items():
        await target.send_event(Event.PART, key, part)
    await target.request_answer(Event.SYNC, {})


async def finish_move(source: LocalInstance, target: LocalInstance) -> None:
    """Run the pause, up to the activation."""
    parts: dict[int, bytes] = {}
    snapshot = await source.request_answer(Event.FREEZE, parts)
    await send_parts(target, parts)
    await target.request_answer(Event.RESTORE, {}, snapshot.payload[:-8])


def run_scenario(
    scenario: Callable[[LocalInstance], Awaitable[object]],
    factory: ServiceFactory = create_subscriber,
) -> object:
    async def run_source() -> object:
        await (source := await create_instance(factory)).activate_service(1)
        try:
            return await scenario(source)
        finally:
            await source.kill_service()

    return asyncio.run(asyncio.wait_for(run_source(), TIMEOUT_S))


def test_subscription_that_begins_just_before_the_pause_moves(url: str) -> None:
    async def subscribe_late(source: LocalInstance) -> object:
        pubsub = await subscribe_channel(url, "early")
        await send_parts(target := await create_instance(), await source.copy_parts())
        await pubsub.subscribe("late")
        await publish_message(url, "late", "before")
        await finish_move(source, target)
        await publish_message(url, "late", "after")
        await target.activate_service(2)
        moved = await subscribe_channel(url, "late")
        return [await read_message(moved) for _ in range(2)]

    assert run_scenario(subscribe_late) == [b"before", b"after"]


def test_each_reader_of_a_channel_gets_its_own_backlog(url: str) -> None:
    async def subscribe_relay() -> Any:
        return await subscribe_channel(url, "chat")

    async def subscribe_archive() -> Any:
        return await subscribe_channel(url, "chat")

    async def swap_order(source: LocalInstance) -> object:
        readers = [await subscribe_relay(), await subscribe_archive()]
        await publish_message(url, "chat", "first")
        await read_message(readers[0])
        await readers[0].get_message()
        await send_parts(target := await create_instance(), await source.copy_parts())
        await finish_move(source, target)
        await target.activate_service(2)
        moved = [await subscribe_archive(), await subscribe_relay()]
        await publish_message(url, "chat", "second")
        return [await read_message(it) for it in moved]

    assert run_scenario(swap_order) == [b"first", b"second"]


def test_messages_that_a_standby_has_missed_do_not_overflow_it(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("splice_sdk.redis._reader.MAX_UNREAD_BYTES", 1000)

    async def fill_standby(source: LocalInstance) -> object:
        pubsub = await subscribe_channel(url, "news")
        target, standby_pubsub = await create_instance(), await subscribe_channel(url, "news")
        for _ in range(5):
            await publish_message(url, "news", bytes(500))
            await read_message(pubsub)
        await pubsub.get_message()
        await send_parts(target, await source.copy_parts())
        await finish_move(source, target)
        await target.activate_service(2)
        await publish_message(url, "news", "new")
        return await read_message(standby_pubsub)

    assert run_scenario(fill_standby) == b"new"


def test_message_that_a_task_has_returned_holds_the_move_until_the_next_read(url: str) -> None:
    async def count_holds(source: LocalInstance) -> object:
        pubsub = await subscribe_channel(url, "jobs")
        await publish_message(url, "jobs", "job")
        await asyncio.create_task(pubsub.get_message(timeout=TIMEOUT_S))
        await asyncio.sleep(0)
        hold_count = len(source._state.holds)
        await pubsub.get_message()
        return hold_count, len(source._state.holds)

    assert run_scenario(count_holds) == (1, 0)


def test_ping_reaches_the_broker(url: str) -> None:
    async def send_ping(_: LocalInstance) -> object:
        await (pubsub := await subscribe_channel(url, "idle")).ping()
        async with redis.from_url(url) as client:
            while all(it["cmd"] != "ping" for it in await client.client_list("pubsub")):
                await asyncio.sleep(0.01)
        return (await pubsub.get_message())["type"]

    assert run_scenario(send_ping) == "pong"


def test_repeated_long_poll_gets_the_message_of_the_pause(url: str) -> None:
    is_subscribed, messages = asyncio.Event(), asyncio.Queue[bytes]()

    async def wait_for_job(_: Request) -> Response:
        pubsub = await subscribe_channel(url, "job")
        is_subscribed.set()
        messages.put_nowait(await asgi.wait_restartable(read_message(pubsub)))
        return Response()

    def create_service(context: Context) -> Any:
        return asgi.create_service(
            context, Starlette(routes=[Route("/", wait_for_job)]), allows_rollouts=True
        )

    async def publish_in_pause(source: LocalInstance) -> object:
        payload = len(REQUEST_HEAD).to_bytes(4, "little") + REQUEST_HEAD
        await source.send_event(Event.HTTP_REQUEST, 1, payload)
        await is_subscribed.wait()
        await send_parts(target := await create_instance(create_service), await source.copy_parts())
        await finish_move(source, target)
        await publish_message(url, "job", "done")
        await asyncio.sleep(0.1)  # The message must precede the repeated request.
        await target.activate_service(2)
        return await messages.get()

    assert run_scenario(publish_in_pause, create_service) == b"done"


def test_standby_drops_the_messages_of_the_last_holder_at_a_takeover(url: str) -> None:
    async def take_over(_: LocalInstance) -> object:
        standby, pubsub = await create_instance(), await subscribe_channel(url, "orders")
        await publish_message(url, "orders", "handled")
        subscriptions = standby._state.subscriptions
        assert subscriptions
        while not any(it.message_count for it in subscriptions._subscribers.values()):
            await asyncio.sleep(0.01)
        activation = {"activation": "fresh", "generation": 2}
        await standby.send_event(Event.ACTIVATE, 0, json.dumps(activation))
        await publish_message(url, "orders", "new")
        return await read_message(pubsub)

    assert run_scenario(take_over) == b"new"


def test_silent_connection_gets_pings_and_fails_without_replies(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("splice_sdk.redis._subscriber.PING_INTERVAL_S", 0.02)

    async def pause_broker(source: LocalInstance) -> object:
        subscriptions, _pubsub = (
            source._state.subscriptions,
            await subscribe_channel(own_url, "idle"),
        )
        assert subscriptions
        async with redis.from_url(own_url) as client:
            while all(it["cmd"] != "ping" for it in await client.client_list("pubsub")):
                await asyncio.sleep(0.01)
            await client.client_pause(1000 * TIMEOUT_S)
        while not (cause := subscriptions.find_blocker()):
            await asyncio.sleep(0.01)
        return cause

    with run_redis() as own_url:
        assert run_scenario(pause_broker) == "the broker of a subscription is unreachable"
