"""A request that no instance accepts must get status 504 after `timeouts.connect_ms` (10 s).

The holder is stopped with SIGSTOP while it has no client. Requests are sent 15 s and 30 s later, long
after its link has timed out. The trigger is one more request, 1 s after the signal.
"""

import concurrent.futures
import http.client
import os
import signal
import time

from gateway_support import create_python_service, start_cluster
from harness import BASE_PORT, report_result

MAX_DURATION_S = 13
SOURCE = """
import os

class Api(StatelessService):
    def handle_http_request(self, stream, request, body):
        self.context.respond(stream, 200, str(os.getppid()))

run(Api)
"""


def send_request(name, delay_s=0):
    """Returns the response, and the time that it took."""
    time.sleep(delay_s)
    start_time = time.monotonic()
    connection = http.client.HTTPConnection(
        cluster.nodes["gateway-1"]["public_ip"], BASE_PORT, timeout=90
    )
    connection.request("GET", f"/{name}")
    return connection.getresponse(), round(time.monotonic() - start_time)


def request_from_stopped_holder(name, delays_s):
    holder_pid = int(send_request(name)[0].read())
    time.sleep(2)
    os.kill(holder_pid, signal.SIGSTOP)
    try:
        results = pool.map(send_request, [name] * len(delays_s), delays_s)
        return [(response.status, duration_s) for response, duration_s in results]
    finally:
        os.kill(holder_pid, signal.SIGCONT)


def is_correct(results):
    return all(status == 504 and duration_s <= MAX_DURATION_S for status, duration_s in results)


with start_cluster() as cluster, concurrent.futures.ThreadPoolExecutor(3) as pool:
    for name in ["first", "second"]:
        create_python_service(cluster, name, SOURCE, f"ws://0.0.0.0:{BASE_PORT}/{name}")
    results = request_from_stopped_holder("first", [15, 30])
    assert is_correct(results), f"the control case gave {results}"
    print(f"control case: (status, seconds) = {results}")
    results = request_from_stopped_holder("second", [1, 15, 30])
report_result(
    is_correct(results),
    f"expected (status, seconds) = (504, 10) for each request; observed {results}",
)
