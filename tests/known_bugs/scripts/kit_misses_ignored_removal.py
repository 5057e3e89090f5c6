"""The test kit must fail a service whose `restore_part` ignores a removal.

The control case omits `mark_dirty`, which the kit finds.
"""

from libraries_support import check_control, report_result

from splice_sdk import Service
from splice_sdk.testing import MoveError, ServiceTester


class Rooms(Service):
    marks_parts = True

    def __init__(self, context):
        super().__init__(context)
        self.rooms = {}

    def handle_message(self, stream, text):
        if text == "add":
            self.rooms[1] = b"room"
        if text == "remove":
            del self.rooms[1]
        if self.marks_parts:
            self.context.mark_dirty(1)
        self.context.send(stream, str(len(self.rooms)))

    def list_parts(self):
        return list(self.rooms)

    def snapshot_part(self, key):
        return self.rooms.get(key)

    def restore_part(self, key, part):
        if part is not None:
            self.rooms[key] = part

    def snapshot(self):
        return b""

    def restore(self, _):
        pass


def is_bug_found(marks_parts):
    Rooms.marks_parts = marks_parts
    try:
        with ServiceTester(Rooms) as tester:
            client = tester.connect_websocket()
            for text in ("add", "count", "remove", "count"):
                tester.send_message(client, text)
    except MoveError:
        return True
    return False


check_control(True, is_bug_found(marks_parts=False))
is_found = is_bug_found(marks_parts=True)
report_result(is_found, "a failure", "that" if is_found else "a pass")
