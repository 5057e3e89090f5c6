#!/usr/bin/env python3
"""Prints what the steering of shared addresses costs a packet of an open TCP connection.

It repeats the attached program with BPF_PROG_TEST_RUN, so the caches are warm.
It needs root, and x86-64.
"""

import ctypes
import os
import re
import socket
import statistics
import struct
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from shared_addresses import SHARED_IP, run_shared_lab, set_next_hops
from test_gateway_evacuation import connect_client

SYS_BPF, BPF_PROG_TEST_RUN, BPF_PROG_GET_FD_BY_ID = 321, 10, 13
TCX_NEXT = -1
ROUND_COUNT, REPEAT_COUNT = 51, 10_000


def call_bpf(command: int, attributes: bytes) -> tuple[int, bytes]:
    buffer = ctypes.create_string_buffer(attributes, len(attributes))
    result = ctypes.CDLL(None, use_errno=True).syscall(SYS_BPF, command, buffer, len(attributes))
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result, buffer.raw


def build_frame(client: socket.socket) -> bytes:
    """Return an acknowledgement from `client`. The program reads no checksum."""
    (source_ip, source_port), (ip, port) = client.getsockname(), client.getpeername()
    ips = socket.inet_aton(source_ip) + socket.inet_aton(ip)
    header = struct.pack("!BxH4xBBxx", 0x45, 40, 64, socket.IPPROTO_TCP) + ips
    segment = struct.pack("!HH8xBB6x", source_port, port, 5 << 4, 0x10)
    return bytes(12) + b"\x08\x00" + header + segment


def measure_duration_ns(program: int, frame: bytes) -> int:
    data = ctypes.create_string_buffer(frame)
    layout = "IiIIQQII"
    request = struct.pack(
        layout, program, 0, len(frame), 0, ctypes.addressof(data), 0, REPEAT_COUNT, 0
    )
    _, verdict, *_, duration_ns = struct.unpack(layout, call_bpf(BPF_PROG_TEST_RUN, request)[1])
    assert verdict == TCX_NEXT, "the program has not found the connection"
    return int(duration_ns)


with tempfile.TemporaryDirectory() as directory, run_shared_lab(Path(directory)) as machines:
    gateway = machines.lab.gateways[0]
    set_next_hops(machines, [gateway])
    client, _ = connect_client(machines.create_ledgers(1)[0], SHARED_IP)
    descriptions = (it.read_text() for it in Path(f"/proc/{gateway.helper_pid}/fdinfo").iterdir())
    # The helper loads the ingress program last.
    program_id = max(map(int, re.findall(r"prog_id:\s+(\d+)", "".join(descriptions))))
    program = call_bpf(BPF_PROG_GET_FD_BY_ID, struct.pack("I", program_id))[0]
    with client, machines.lab.enter_namespace(gateway.name):
        durations = [measure_duration_ns(program, build_frame(client)) for _ in range(ROUND_COUNT)]
print(f"{statistics.median(durations)} ns ({min(durations)} to {max(durations)})")
