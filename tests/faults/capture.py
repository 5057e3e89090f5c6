"""Packet captures in a lab member's namespace."""

import contextlib
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from lab import Lab


@dataclass
class Capture:
    path: Path

    def count_packets(self, expression: str) -> int:
        """Count the packets captured so far that match the pcap filter `expression`."""
        with self.path.open("rb") as packets:
            command = ["tcpdump", "-nq", "-r", "-", expression]
            return subprocess.run(command, stdin=packets, capture_output=True).stdout.count(b"\n")

    def contains_text(self, text: str) -> bool:
        return text.encode() in self.path.read_bytes()


@contextlib.contextmanager
def capture_packets(lab: Lab, member: str, interface: str) -> Iterator[Capture]:
    capture = Capture(lab.directory / f"{member}-{interface}.pcap")
    command = ["tcpdump", "-npU", "-i", interface, "-w", "-"]
    with lab.enter_namespace(member), capture.path.open("wb") as output:
        process = subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE)
    with process:
        try:
            assert any(b"listening on" in line for line in process.stderr or ()), "tcpdump failed"
            yield capture
        finally:
            process.terminate()
