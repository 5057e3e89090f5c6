#!/usr/bin/env python3
"""Builds the fuzz targets and runs each on one core. Needs `cargo install --locked cargo-fuzz`.

Corpora, logs and failing inputs are kept under fuzz/target/runs.
"""

import argparse
import shutil
import struct
import subprocess
import sys
from pathlib import Path

FUZZ_DIRECTORY = Path(__file__).resolve().parent
ROOT = FUZZ_DIRECTORY.parent
GOLDEN_DIRECTORY = ROOT / "tools/splice-golden/0.2.0"
UPGRADE_SAMPLES = ROOT / "tools/splice-golden/gateway-upgrade-1/samples.txt"
# The offsets of quinn's states in quic_tunnel.bin.
QUINN_STATE_RANGES = [(353, 4118), (4459, 5890)]

UPGRADE_REQUEST = (
    b"GET /a HTTP/1.1\r\nHost: a.test\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n"
    b"Sec-WebSocket-Protocol: a, b\r\n\r\n"
)
BODIES = [
    b"Content-Length: 2\r\nExpect: 100-continue\r\nUpgrade: h2c\r\n\r\nok",
    b"Transfer-Encoding: chunked\r\nConnection: close\r\n\r\n2;x=y\r\nok\r\n0\r\nA: b\r\n\r\n",
]
# A fragmented text message around a ping, then a close.
WEBSOCKET_FRAMES = bytes.fromhex("018100000000 61 898000000000 808100000000 62 888200000000 03e8")
QPACK_REQUEST = (
    b"\0\0\xcf\xd7\x50\x06a.test\x51\x02/a\x27\x02:protocol\x0cwebtransport\x5f\x4b\x01o"
)
HELLO_TYPE = 96
SETTINGS = b'{"message_limit_bytes":1,"backlog_limit_bytes":2,"ping_interval_ms":3}'
RESPONSE_HEAD = b'{"status":200,"headers":[["Content-Length","2"],["a","b"]]}'
# The end of a name, type A, class IN, and an OPT record.
DNS_QUERY_SUFFIX = "00 0001 0001 00 0029 04d0 00000000 0000"
# Data, a KeyUpdate, data and close_notify.
TLS_RECORDS = bytes.fromhex("1701 61 1605 1800000101 1701 62 1502 0100")
# Each follows its EtherType.
IP_HEADERS = [
    "0800 4500001d 00004000 40110000 c0000201 c0000202",
    "86dd 60000000 00091140" + " 20010db8 00000000 00000000 00000001" * 2,
]
UDP_DATAGRAM = "0001 0002 0009 0000 61"
CLOSE_CAPSULE_FRAME = bytes.fromhex("0008 6843 05 00000007 78")


def read_hexadecimal_column(path: Path, first_word: str, column_index: int) -> list[bytes]:
    rows = [line.split() for line in path.read_text().splitlines()]
    return [bytes.fromhex(row[column_index]) for row in rows if row[:1] == [first_word]]


def list_quinn_states() -> list[bytes]:
    """Return the states in the sample tunnel."""
    tunnel = UPGRADE_SAMPLES.with_name("quic_tunnel.bin").read_bytes()
    return [tunnel[start:end] for start, end in QUINN_STATE_RANGES]


def list_seeds() -> dict[str, list[bytes]]:
    """Returns the initial inputs of each target: the golden bytes, where a format has them."""
    messages = read_hexadecimal_column(GOLDEN_DIRECTORY.parent / "0.4.0/samples.txt", "message", 1)
    requests = [b"POST http://b.test/b?c HTTP/1.1\r\n" + body for body in BODIES]
    responses = [b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 200 OK\r\n" + body for body in BODIES]
    requests.append(UPGRADE_REQUEST + WEBSOCKET_FRAMES)
    responses.append(b"HTTP/1.1 101 Switching Protocols\r\n\r\n")
    session = bytes([1, len(QPACK_REQUEST)]) + QPACK_REQUEST + CLOSE_CAPSULE_FRAME
    chunk_len = b"\x06"
    return {
        "backup": [(ROOT / "crates/splice-map/tests/golden/backup-v1.bin").read_bytes()],
        "client_packet": [
            bytes.fromhex("060006 01000002 0303 01"),
            bytes.fromhex("0b000161 04040701 0200000000 310162"),
            bytes.fromhex("c3 00000001 08 0000000000000000 00 00 449e") + bytes(1182),
            bytes.fromhex("01 00c000020101 00c000020202 00 00 0161"),
            b"PROXY TCP4 192.0.2.1 192.0.2.2 1 2\r\n",
            b"PROXY TCP6 2001:db8::1 2001:db8::2 1 2\r\n",
            b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c" + bytes(12),
        ],
        "dns": [
            bytes.fromhex("0001 0100 0001 0000 0000 0001") + name + bytes.fromhex(DNS_QUERY_SUFFIX)
            for name in [b"\1a\4test", b"\6via--g\1x\1b\4test", b"\1c\4test", b"\4test"]
        ],
        "ethernet_frame": [bytes(12) + bytes.fromhex(it + UDP_DATAGRAM) for it in IP_HEADERS],
        "http_exchange": [
            chunk_len + request + b"\0" + response for request in requests for response in responses
        ],
        "link": [
            (GOLDEN_DIRECTORY / "link_input.bin").read_bytes(),
            *(len(message).to_bytes(2, "little") + message for message in messages),
        ],
        "log_record": [bytes([version]) + bytes(64) for version in (1, 2, 3)],
        "manifest": [
            b'[[services]]\nname = "a"\nlisten = ["tcp://0.0.0.0:1"]\ncommand = ["b"]\nenv.A = "c"',
            b"services:\n- name: a\n  listen: [tcp://0.0.0.0:1]\n  command: [b]\n  env: {A: !c d}",
            b'{"services": [{"name": "a", "listen": [], "command": ["b"]}]}',
        ],
        "program_imports": [
            b"\0" + Path("/bin/true").read_bytes(),
            b"\1from .a import (b as c, d)\nimport e.f",
            b"\2import a from './a'; require('b')",
            b"\3exec splice sidecar -- python a.py",
            b'\4{"main": "a.js"}',
        ],
        "quic_state": list_quinn_states(),
        "service_input": [chunk_len + request for request in requests],
        "sidecar": [
            (GOLDEN_DIRECTORY.parent / "0.1.0/sidecar_snapshot.bin").read_bytes(),
            struct.pack("<IBQQQ", len(SETTINGS) + 16, HELLO_TYPE, 2, 3, 31) + SETTINGS,
            struct.pack("<IBQI", len(RESPONSE_HEAD) + 4, 83, 4, len(RESPONSE_HEAD)) + RESPONSE_HEAD,
            *read_hexadecimal_column(ROOT / "sdk/conformance/golden/version-1.txt", "service", 2),
        ],
        "signed_token": [bytes(8), bytes(9)],
        "text": [
            b"wss://[::1]:443/a/../%2f?server_name=*.a.test&alpn=http/1.1",
            b"192.0.2.1-192.0.2.9:1000-2000",
            b"splice://gateway/a",
            b"gateway.limits.a=[1]",
            b"splice://instance/" + b"1" * 32 + b"/" + b"2" * 32,
        ],
        "ticket": [bytes.fromhex("0400002c") + bytes(8) + b"\x20" + bytes(35)],
        "tls_records": [chunk_len + bytes([flags]) + TLS_RECORDS for flags in range(12)],
        "transfer": [(GOLDEN_DIRECTORY / "transfer.bin").read_bytes()],
        "upgrade": [
            tunnel + responses[0]
            for tunnel in read_hexadecimal_column(UPGRADE_SAMPLES, "upgrade_tunnel", 1)
        ],
        "upgrade_flows": read_hexadecimal_column(UPGRADE_SAMPLES, "upgrade_flows", 1),
        "upgrade_socket": [
            # The type's index, the last packet's header and the format version.
            chunk_len + bytes([index, 1, 1]) + message
            for index, name in enumerate(["offer", "reply", "transfer", "report", "directive"])
            for message in read_hexadecimal_column(UPGRADE_SAMPLES, f"upgrade_{name}", 1)
        ],
        "webtransport": [chunk_len + QPACK_REQUEST, chunk_len + session],
        "webtransport_session": [
            bytes.fromhex("0c04 4054 00 61") + bytes([0, len(session)]) + session + b"\1\2\0a"
        ],
    }


def start_target(name: str, seeds: list[bytes], seconds: int) -> subprocess.Popen[bytes]:
    run_directory = FUZZ_DIRECTORY / "target/runs" / name
    (run_directory / "corpus").mkdir(parents=True, exist_ok=True)
    for index, seed in enumerate(seeds):
        (run_directory / f"corpus/seed-{index}").write_bytes(seed)
    [binary] = FUZZ_DIRECTORY.glob(f"target/*/release/{name}")
    command = ["nice", str(binary), f"-max_total_time={seconds}", "-timeout=20", "corpus"]
    with (run_directory / "log").open("wb") as log:
        return subprocess.Popen(command, cwd=run_directory, stdout=log, stderr=log)


def main() -> None:
    seeds = list_seeds()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=600)
    parser.add_argument("--target", action="append", choices=seeds, help="default: all")
    arguments = parser.parse_args()
    # The targets use the dependency versions of the product.
    shutil.copy(ROOT / "Cargo.lock", FUZZ_DIRECTORY)
    # Sanitizers need a nightly toolchain, and the parsers have no unsafe code.
    build_command = ["cargo", "fuzz", "build", "--sanitizer=none", "--codegen-units=16"]
    subprocess.run(build_command, cwd=ROOT, check=True)
    names = arguments.target or seeds
    processes = {name: start_target(name, seeds[name], arguments.seconds) for name in names}
    failed_names = [name for name, process in processes.items() if process.wait() != 0]
    if failed_names:
        sys.exit("\n".join(f"failed: see fuzz/target/runs/{name}/log" for name in failed_names))


if __name__ == "__main__":
    main()
