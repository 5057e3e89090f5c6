"""Short outbound connections of several services use up their gateway's ports, and stall every service's database.

Four servers each make 200 connections a second to one database, which is far below what one host's ports allow.
A fifth server only uses one established connection. In the control case the database closes first, so the gateway
keeps no `TIME_WAIT` socket.
"""

import asyncio
import socket
import sys
import threading
import time

from stress_support import (
    BASE_PORT,
    BINARY,
    SERVER_SOURCE,
    Client,
    StallProbe,
    raise_descriptor_limit,
    report_result,
    run_lab,
)

BUSY_SERVER_COUNT, CONNECTIONS_PER_S, DURATION_S = 4, 200, 45
LOAD_CODE = """
import asyncio, collections
results = collections.Counter()
async def run_query():
    try:
        async with asyncio.timeout(5):
            reader, writer = await asyncio.open_connection(*{address})
            try:
                writer.write({request})
                await (reader.read() if {request} == b"quit\\n" else reader.readline())
                results["answered"] += 1
            finally:
                writer.close()
    except OSError as error:
        results[type(error).__name__] += 1
async def run_queries():
    start_time = time.monotonic()
    async with asyncio.TaskGroup() as tasks:
        for index in range({rate} * {duration_s}):
            await asyncio.sleep(start_time + index / {rate} - time.monotonic())
            tasks.create_task(run_query())
thread = threading.Thread(target=asyncio.run, args=(run_queries(),))
thread.start()
"""


async def serve_database(listener):
    async def answer_queries(reader, writer):
        try:
            while (line := await reader.readline()) not in (b"", b"quit\n"):
                writer.write(line)
        except OSError:
            pass
        writer.close()

    await (await asyncio.start_server(answer_queries, sock=listener, backlog=4096)).serve_forever()


def run_case(clients, address, request):
    observer, *busy_clients = clients
    for client in busy_clients:
        code = LOAD_CODE.format(
            address=address, request=request, rate=CONNECTIONS_PER_S, duration_s=DURATION_S
        )
        assert client.run_code(code) is None
    with StallProbe(
        lambda: observer.run_code("database.sendall(b'query\\n'); database.recv(100)"), 0.05
    ) as probe:
        results = [
            client.run_code("thread.join(); result = dict(results)") for client in busy_clients
        ]
    is_correct = (
        all(set(it) == {"answered"} for it in results)
        and probe.get_max_stall_s() < 2
        and not probe.error
    )
    return (
        is_correct,
        f"short connections: {results}; the fifth server's established connection: {probe}",
    )


raise_descriptor_limit()
with run_lab(
    "--control-nodes=1", "--hosts=2", "--gateways=1", "--set=gateway.worker_count=1"
) as lab:
    with socket.socket(type=socket.SOCK_DGRAM) as route_probe:
        route_probe.connect((lab.nodes["gateway-1"]["ip"], 1))
        addresses = [(route_probe.getsockname()[0], BASE_PORT + 100 + index) for index in range(2)]
    for address in addresses:
        threading.Thread(
            target=asyncio.run, args=(serve_database(socket.create_server(address)),), daemon=True
        ).start()
    clients = []
    for index in range(BUSY_SERVER_COUNT + 1):
        lab.create_service(
            f"server-{index}",
            "--listen",
            f"tcp://0.0.0.0:{BASE_PORT + index}",
            command=[
                BINARY,
                "sidecar",
                "--forward",
                "127.0.0.1:0",
                "--",
                sys.executable,
                "-c",
                SERVER_SOURCE,
            ],
        )
        clients.append(
            Client(
                socket.create_connection(
                    (lab.nodes["gateway-1"]["public_ip"], BASE_PORT + index), 100
                )
            )
        )
    time.sleep(1)
    assert clients[0].run_code(f"database = socket.create_connection({addresses[0]})") is None
    is_correct, description = run_case(clients, addresses[0], b"quit\n")
    assert is_correct, f"control case: {description}"
    is_correct, description = run_case(clients, addresses[1], b"query\n")
report_result(is_correct, description)
