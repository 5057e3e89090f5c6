"""The Python ledger without parts: all of its state is serialized inside the pause."""

import marshal

from ledger import Ledger

from splice_sdk import run


class WholeSnapshotLedger(Ledger):
    def list_parts(self) -> list[int]:
        return []

    def snapshot(self) -> bytes:
        return marshal.dumps((self.total, self.accounts))

    def restore(self, snapshot: bytes) -> None:
        self.total, self.accounts = marshal.loads(snapshot)


if __name__ == "__main__":
    run(WholeSnapshotLedger)
