"""An aborted move must not leave a Python `handle_freeze` half done."""

from libraries_support import Cluster, LineClient, check_control, report_result

SOURCE = """
import asyncio, json
from splice_sdk import Service, run
class Bank(Service):
    balance = batch = 0
    def snapshot(self): return json.dumps([self.balance, self.batch])
    def restore(self, snapshot): self.balance, self.batch = json.loads(snapshot)
    async def handle_freeze(self):
        amount, self.batch = self.batch, 0
        if amount:
            await asyncio.sleep(10)
        self.balance += amount
    def handle_data(self, stream, data):
        self.batch += int(data)
        self.context.send(stream, f"{self.balance + self.batch}\\n")
run(Bank)
"""

with Cluster() as cluster:
    command = cluster.write_python_program("bank", SOURCE)
    client = LineClient(cluster.create_service("bank", "tcp", command))
    client.connection.settimeout(60)
    check_control("100", client.send_request("100"))
    cluster.move_service("bank")
    total = client.send_request("0")
report_result(total == "100", "total=100", f"total={total}")
