"""Answers each request with its number and the checksum of its parts.

Arguments: the number of parts, the bytes of each, and the seconds that `snapshot_part` takes.
Each `restore` shifts the keys of half of the parts, without `mark_dirty`.
"""

import sys
import time
import zlib
from collections.abc import Iterable

from splice_sdk import Context, InstanceInfo, Service, run

PART_COUNT, PART_BYTES, PART_DURATION_S = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])


class LargePartsService(Service):
    def __init__(self, context: Context) -> None:
        super().__init__(context)
        self.request_count = 0
        self.parts: dict[int, bytes] = {}

    def handle_activate(self, info: InstanceInfo) -> None:
        if not self.parts:
            self.parts = {key: (b"%d" % key).ljust(PART_BYTES) for key in range(PART_COUNT)}

    def handle_data(self, stream: int, data: bytes) -> None:
        self.request_count += 1
        checksum = sum(map(zlib.crc32, self.parts.values()))
        self.context.send(stream, b"%d %d\n" % (self.request_count, checksum))

    def list_parts(self) -> Iterable[int]:
        return list(self.parts)

    def snapshot_part(self, key: int) -> bytes | None:
        time.sleep(PART_DURATION_S)
        return self.parts.get(key)

    def restore_part(self, key: int, part: bytes | None) -> None:
        if part is None:
            self.parts.pop(key, None)
        else:
            self.parts[key] = part

    def snapshot(self) -> bytes:
        return b"%d" % self.request_count

    def restore(self, snapshot: bytes) -> None:
        self.request_count = int(snapshot)
        self.parts = {key + key % 2 * 2 * PART_COUNT: part for key, part in self.parts.items()}


if __name__ == "__main__":
    run(LargePartsService)
