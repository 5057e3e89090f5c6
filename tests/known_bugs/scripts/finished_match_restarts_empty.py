"""A match whose players have seen its end must not start again with empty state.

The match finishes while control is unreachable, and its host dies 5 s later. The gateways, which delivered the clean close, stay up.
"""

import time

from known_support import (
    LISTEN_OPTION,
    PORT,
    Outcome,
    build_python_command,
    destroy_node,
    run_cases,
)
from support import run_lab, send_request, wait_until

SERVICE_SOURCE = """
from splice_sdk import Service, run

class Match(Service):
    turn_count = 0
    def snapshot(self): return b"%d" % self.turn_count
    def restore(self, snapshot): self.turn_count = int(snapshot)
    def handle_data(self, stream, data):
        self.turn_count += 1
        self.context.send(stream, b"turn %d\\n" % self.turn_count)
        if data.startswith(b"finish"):
            self.context.finish_service()

run(Match)
"""


def run_case(name):
    with run_lab() as cluster:
        host = cluster.create_service(
            "match", LISTEN_OPTION, command=build_python_command(cluster, SERVICE_SOURCE)
        )["holder"]["host"]
        client = cluster.connect_client("gateway-1", PORT, 10)
        assert send_request(client) == ["turn", "1"]
        # A surviving leader would keep the report in its log, and commit it later.
        leader = cluster.run_command("status")["leader"]
        stopped_nodes = (
            [leader, "control-2" if leader == "control-1" else "control-1"]
            if name == "no quorum"
            else []
        )
        for node in stopped_nodes:
            cluster.stop_node(node)
        if name == "host cut off from control":
            cluster.run_lab_command("partition", f"--from={host}", "--to=control")
        assert send_request(client, b"finish") == ["turn", "2"]
        assert client.recv(1) == b""
        client.close()
        time.sleep(5)
        destroy_node(cluster, host)
        for node in stopped_nodes:
            cluster.start_node(node)

        def is_deleted():
            return (
                cluster.run_command("service", "get", "match", timeout_s=5).get("code")
                == "not_found"
            )

        reply = wait_until(lambda: is_deleted() or cluster.query_ledger("gateway-1", PORT), 60)
        if isinstance(reply, list):
            return Outcome(False, f"a new client got {reply}")
        return Outcome(True, f"new clients are refused, deleted={is_deleted()}")


run_cases(
    run_case,
    ["control reachable"],
    ["no quorum", "host cut off from control"],
    "the finished match to stay finished",
)
