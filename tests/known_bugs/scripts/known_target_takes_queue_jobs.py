"""Known (journal-j-z.md, row 6): a refused move must lose no job, and a fired timer must not repeat.

- lost_job_count: a module's BLPOP loop relays jobs. That feed refuses the move, but the target has taken jobs.
- bonus_count: a module's `setTimeout` has fired, and runs again after a move.

The control case has no move.
"""

import threading
import time

from harness import report_result
from node_support import REDIS_PRELUDE, WS_PRELUDE, NodeCluster, RedisClient, check_control_case

QUEUE = (
    WS_PRELUDE
    + REDIS_PRELUDE
    + """
async function consumeJobs() {
  for (;;) {
    const { element } = await subscriber.blPop(process.argv[3], 0);
    for (const client of wss.clients) client.send(element);
  }
}
consumeJobs();
await serve();
"""
)
TIMER = (
    WS_PRELUDE
    + """
const state = { bonusCount: 0 };
setTimeout(() => state.bonusCount++, 500);
wss.on("connection", (socket) => socket.on("message", () => socket.send(`${state.bonusCount}`)));
await serve({ state });
"""
)
JOB_COUNT = 400
EXPECTED = {"lost_job_count": 0, "bonus_count": 1}


def push_jobs(name):
    redis = RedisClient(redis_port)
    for index in range(JOB_COUNT):
        redis.call_command(f"RPUSH {name} {index}")
        time.sleep(0.01)


def run_case(name, moves):
    services = [
        cluster.create_service(f"{name}-queue", QUEUE, redis_port, name),
        cluster.create_service(f"{name}-timer", TIMER),
    ]
    queue_client, timer_client = (service.connect_client() for service in services)
    producer = threading.Thread(target=push_jobs, args=(name,))
    producer.start()
    time.sleep(1)
    for service in services if moves else []:
        service.move_service()
    producer.join()
    lost_job_count = JOB_COUNT - len(queue_client.collect_messages(1.5))
    return {
        "lost_job_count": lost_job_count,
        "bonus_count": int(timer_client.send_request("count")),
    }


with NodeCluster() as cluster:
    redis_port, _ = cluster.start_redis()
    check_control_case("no move", EXPECTED, run_case("control", False))
    observed = run_case("trigger", True)
report_result(observed == EXPECTED, f"expected {EXPECTED}; observed {observed}")
