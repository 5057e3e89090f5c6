"""A forced move must serve clients while it copies the parts that changed during its drain.

The target needs 3 s to restore them, so a loaded machine only lengthens the stall.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
import asyncio, os, time
from splice_sdk import Service, run
PART = os.urandom(100_000)
class Game(Service):
    def snapshot(self): return b""
    def restore(self, snapshot): pass
    def snapshot_part(self, key): return PART
    def restore_part(self, key, part): time.sleep(0.01)
    def handle_drain(self):
        for key in range(300):
            self.context.mark_dirty(key)
    async def handle_data(self, stream, data):
        await asyncio.sleep(0.001)
        self.context.send(stream, data)
run(Game)
"""

with Cluster() as cluster, ThreadPoolExecutor() as executor:
    command = cluster.write_python_program("game", SOURCE)
    client = LineClient(cluster.create_service("game", "tcp", command))
    client.connection.settimeout(60)
    check_control("a", client.send_request("a"))
    move = executor.submit(cluster.move_service, "game", "--force")
    stall_s = 0.0
    while not move.done():
        start_time = time.monotonic()
        client.send_request("a")
        stall_s = max(stall_s, time.monotonic() - start_time)
        time.sleep(0.01)
print(f"longest stall: {stall_s:.2f} s")
report_result(stall_s < 2, "a stall under 2 s", f"is_stalled={stall_s >= 2}")
