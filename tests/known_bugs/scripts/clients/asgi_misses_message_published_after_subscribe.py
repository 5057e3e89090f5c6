"""Under the ASGI adapter, `await subscribe(room)` and then `await publish(room)` often reaches nobody.

An endpoint joins a room and announces that in it. redis-py does not wait for the confirmation, but
the two commands reach Redis in order if both take one path. Splice carries the two connections
separately, and release 0.5.0 waited for the confirmation. The control case is uvicorn.

Needs the packages redis and uvicorn.
"""

from clients_support import *
from harness import report_result
from websockets.sync.client import connect

SOURCE = """
import redis.asyncio as redis
client = redis.from_url(REDIS_URL)

async def app(scope, receive, send):
    if scope["type"] != "websocket":
        return
    await receive()
    await send({"type": "websocket.accept"})
    async with client.pubsub() as pubsub:
        await pubsub.subscribe(scope["path"])
        receiver_count = await client.publish(scope["path"], "joined")
        await send({"type": "websocket.send", "text": str(receiver_count)})
        await receive()
"""


def count_misses(address):
    miss_count = 0
    for index in range(100):
        with connect(f"ws://{address}/{address}-{index}", proxy=None) as client:
            miss_count += client.recv(20) == "0"
    return miss_count


with create_cluster() as cluster:
    start_redis(cluster)
    assert (count := count_misses(start_uvicorn(cluster, "direct", BASE_PORT + 1, SOURCE))) <= 2, (
        f"control: {count}"
    )
    counts = [
        count_misses(create_asgi_service(cluster, name, port, f"OPTIONS = {options}\n{SOURCE}"))
        for name, port, options in [
            ("rollouts", BASE_PORT, {"allows_rollouts": True}),
            ("plain", BASE_PORT + 2, {}),
        ]
    ]
report_result(
    max(counts) <= 2,
    f"of 100 publications after `await subscribe`, {counts[0]} reached nobody with allows_rollouts, "
    f"{counts[1]} without it, and {count} under uvicorn",
)
