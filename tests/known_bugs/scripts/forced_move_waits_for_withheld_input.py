"""A forced move must not stall clients for a handler that waits for the input which it withholds.

Two clients take turns, and each handler waits for the other client's next message.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
import asyncio
from splice_sdk import Service, run
class Game(Service):
    next_turn = None
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    async def handle_data(self, stream, data):
        if self.next_turn:
            self.next_turn.set()
        self.next_turn = asyncio.Event()
        self.context.send(stream, data)
        await self.next_turn.wait()
run(Game)
"""

with Cluster() as cluster, ThreadPoolExecutor() as executor:
    address = cluster.create_service("game", "tcp", cluster.write_python_program("game", SOURCE))
    clients = itertools.cycle([LineClient(address), LineClient(address)])
    for client in itertools.islice(clients, 4):
        client.connection.settimeout(60)
        check_control("a", client.send_request("a"))
    move = executor.submit(cluster.move_service, "game", "--force")
    stall_s, reply = 0.0, "a"
    while reply == "a" and not move.done():
        start_time = time.monotonic()
        reply = next(clients).send_request("a")
        stall_s = max(stall_s, time.monotonic() - start_time)
        time.sleep(0.05)
print(f"longest stall: {stall_s:.2f} s")
report_result(stall_s < 2, "a stall under 2 s", f"is_stalled={stall_s >= 2}")
