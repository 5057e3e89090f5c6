"""The forced move of a busy unmodified server stalls its clients far beyond the goal of 2 s.

The server rewrites one word in each page of 48 MiB of random data, 20 times a second, and the hosts' links carry
100 Mbit/s. SIGTERM of the holder starts the same forced move. In the control case the server is idle, and it moves
with force. A refused move is correct if the client is served. Needs gcc and `tc` with `tbf`.
"""

import subprocess

from harness import BASE_PORT
from known_support import (
    LineClient,
    build_forward_command,
    measure_max_stall,
    report_failures,
    run_in_namespace,
    run_lab_and_return,
    write_file,
)

MAX_STALL_S = 2
SOURCE = r"""
#include <netinet/in.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>
#include <unistd.h>
enum { HEAP_BYTES = 48 << 20 };
static volatile char heap[HEAP_BYTES], is_busy;
static void *rewrite_heap(void *unused) {
    for (;; usleep(50000))
        for (size_t offset = 0; is_busy && offset < HEAP_BYTES; offset += 4096) heap[offset]++;
}
int main(void) {
    for (size_t offset = 0; offset < HEAP_BYTES; offset += 4096) getrandom((char *)heap + offset, 4096, 0);
    pthread_t thread;
    pthread_create(&thread, NULL, rewrite_heap, NULL);
    struct sockaddr_in address = {AF_INET, htons(atoi(getenv("PORT")))};
    int listener = socket(AF_INET, SOCK_STREAM, 0), request_count = 0;
    if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 1)) return 1;
    FILE *client = fdopen(accept(listener, NULL, NULL), "r");
    for (char line[32]; fgets(line, sizeof line, client);) {
        is_busy |= line[0] == 'b';
        dprintf(fileno(client), "%d\n", ++request_count);
    }
}
"""


def measure_forced_move():
    move, stall_s = measure_max_stall(
        client, lambda: lab.run_command("move", "busy", "--force", timeout_s=120)
    )
    print(f"stall of {stall_s} s, outcome {move.get('outcome')}")
    return stall_s


with run_lab_and_return("--control-nodes=1", "--gateways=1", "--hosts=2") as lab:
    program = lab.directory.parent / "busy"
    subprocess.run(
        [
            "gcc",
            "-O1",
            "-w",
            "-pthread",
            write_file(program.parent, "busy.c", SOURCE),
            "-o",
            program,
        ],
        check=True,
    )
    for host in ("host-1", "host-2"):
        run_in_namespace(
            lab, host, "tc qdisc add dev private root tbf rate 100mbit burst 256kb latency 10ms"
        )
    lab.create_service(
        "busy", f"--listen=tcp://0.0.0.0:{BASE_PORT}", command=build_forward_command([program])
    )
    client = LineClient((lab.nodes["gateway-1"]["public_ip"], BASE_PORT), 60)
    assert measure_forced_move() < MAX_STALL_S, "control case: the idle server stalled"
    client.send_request("busy")
    stall_s = measure_forced_move()
report_failures(
    [f"the forced move stalled the client for {stall_s} s, over {MAX_STALL_S} s"]
    if stall_s >= MAX_STALL_S
    else []
)
