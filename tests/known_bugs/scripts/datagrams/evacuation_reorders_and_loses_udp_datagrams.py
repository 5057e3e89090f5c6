"""A gateway's evacuation reorders a flow's UDP datagrams, and loses fragmented ones.

Four players each send up to 2,000 numbered datagrams a second while their address is evacuated 20 times. Two send
4,000 bytes, which are three IP fragments. The service counts the datagrams of each flow, and those that arrive after a
later one. The control case has as many moves of the service instead, and no evacuation.
"""

import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import BASE_PORT
from known_support import (
    ORDER_SERVICE_SOURCE,
    SDK_PATH_OPTION,
    build_sidecar_command,
    report_failures,
    run_lab_and_return,
    write_file,
)

ACTION_COUNT, SIZES = 20, [20, 20, 4000, 4000]


def query_counts(player):
    time.sleep(0.3)
    player.send(b"counts")
    return tuple(map(int, player.recv(99).split()))


def count_errors(actions):
    """Return the numbers of reordered, lost and sent datagrams."""
    players, sent_count = [socket.socket(type=socket.SOCK_DGRAM) for _ in SIZES], 0
    for player in players:
        player.settimeout(10)
        player.connect((ip, BASE_PORT))
        query_counts(player)
        query_counts(player)
    with ThreadPoolExecutor(1) as executor:
        results = [
            executor.submit(lambda it=it: (time.sleep(1), lab.run_command(*it))[1])
            for it in actions
        ]
        while not results[-1].done():
            for player, size in zip(players, SIZES):
                player.send((b"%d " % sent_count).ljust(size))
            sent_count += 1
            time.sleep(0.0005)
    assert not any("message" in it.result() for it in results), [it.result() for it in results]
    counts = [query_counts(player) for player in players]
    print(f"of {sent_count} datagrams of {SIZES} bytes, (received, reordered): {counts}")
    return (
        sum(it[1] for it in counts),
        sum(sent_count - it[0] for it in counts),
        sent_count * len(SIZES),
    )


with run_lab_and_return("--evacuation", "--control-nodes=1", "--gateways=2", "--hosts=2") as lab:
    program = [sys.executable, write_file(lab.directory.parent, "order.py", ORDER_SERVICE_SOURCE)]
    lab.create_service(
        "room",
        f"--listen=udp://0.0.0.0:{BASE_PORT}",
        SDK_PATH_OPTION,
        command=build_sidecar_command(program),
    )
    ip = lab.nodes["gateway-1"]["public_ip"]
    time.sleep(2)
    observed = count_errors([("move", "room")] * ACTION_COUNT)
    assert observed[:2] == (0, 0), f"control case: reordered, lost and sent datagrams: {observed}"
    print("control case: moves keep every datagram, in order")
    pairs = [("gateway-1", "gateway-2"), ("gateway-2", "gateway-1")] * (ACTION_COUNT // 2)
    reordered_count, lost_count, sent_count = count_errors(
        [("gateway", "evacuate", source, f"--to={target}") for source, target in pairs]
    )
failure = f"{ACTION_COUNT} evacuations reordered {reordered_count} and lost {lost_count} of {sent_count} datagrams"
report_failures([failure] if reordered_count or lost_count else [])
