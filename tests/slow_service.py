"""A sidecar service that reads slowly and never pauses a stream. Its argument is a directory.

It appends each datagram's index to `datagrams`, and each finished stream's CRC-32 to `checksums`.
Its datagram handler blocks while the file `block` exists, and its snapshot fails while `fail` does.
While `part` exists, it has one part, which takes longer than the freeze timeout to restore.
"""

import pickle
import sys
import time
import zlib
from pathlib import Path

from splice_sdk import Context, Service, run


class SlowService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.directory = Path(sys.argv[1])
        self.checksums: dict[int, int] = {}

    def snapshot(self) -> bytes:
        if (self.directory / "fail").exists():
            raise RuntimeError("scripted snapshot failure")
        return pickle.dumps(self.checksums)

    def restore(self, snapshot: bytes) -> None:
        self.checksums = pickle.loads(snapshot)

    def list_parts(self) -> list[int]:
        return [0] if (self.directory / "part").exists() else []

    def snapshot_part(self, key: int) -> bytes:
        return b"part"

    def restore_part(self, key: int, part: bytes | None) -> None:
        time.sleep(3)
        self.record_number("restored_parts", key)

    def handle_data(self, stream: int, data: bytes) -> None:
        time.sleep(0.002)
        self.checksums[stream] = zlib.crc32(data, self.checksums.get(stream, 0))

    def handle_finish(self, stream: int) -> None:
        self.record_number("checksums", self.checksums.pop(stream, 0))
        self.context.finish(stream)

    def handle_datagram(self, connection: int, data: bytes) -> None:
        while (self.directory / "block").exists():
            time.sleep(0.01)
        self.record_number("datagrams", int.from_bytes(data))

    def record_number(self, file_name: str, number: int) -> None:
        with (self.directory / file_name).open("a") as file:
            file.write(f"{number}\n")


if __name__ == "__main__":
    run(SlowService)
