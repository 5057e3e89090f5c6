"""A refused move must lose no job. A module's loop relays the jobs that a script pops, as BullMQ's does.

That feed refuses the move, but the target has taken jobs. The control case has no move.
"""

import threading
import time

from harness import report_result, wait_until
from node_support import REDIS_PRELUDE, WS_PRELUDE, NodeCluster, RedisClient, check_control_case

SOURCE = (
    WS_PRELUDE
    + REDIS_PRELUDE
    + """
async function consumeJobs() {
  for (;;) {
    const job = await subscriber.eval("return redis.call('lpop', KEYS[1])", { keys: [process.argv[3]] });
    for (const client of job ? wss.clients : []) client.send(job);
  }
}
consumeJobs();
await serve();
"""
)
EXPECTED = {"lost_job_count": 0}


def run_case(name, has_move):
    service = cluster.create_service(name, SOURCE, redis_port, name)
    client, redis = service.connect_client(), RedisClient(redis_port)
    redis.call_command(f"RPUSH {name} first")
    assert client.receive_message(30) == "first"
    mover = threading.Thread(target=service.move_service if has_move else lambda: time.sleep(1))
    mover.start()
    job_count = 0
    while mover.is_alive():
        redis.call_command(f"RPUSH {name} {job_count}")
        job_count += 1
        time.sleep(0.002)
    assert wait_until(lambda: redis.call_command(f"LLEN {name}") == "0", 30)
    while job_count > 0 and client.receive_message(10) is not None:
        job_count -= 1
    cluster.run_command("service", "delete", name)
    return {"lost_job_count": job_count}


with NodeCluster() as cluster:
    redis_port, _ = cluster.start_redis()
    check_control_case("no move", EXPECTED, run_case("control", False))
    observed = run_case("trigger", True)
report_result(observed == EXPECTED, f"expected {EXPECTED}; observed {observed}")
