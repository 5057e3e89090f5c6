"""The frame types of the sidecar protocol."""

from enum import IntEnum
from struct import Struct

PROTOCOL_VERSION = 3
ANSWERS_UPGRADES_FLAG = 1
ANSWERS_REQUESTS_FLAG = 2
GETS_PINGS_FLAG = 4
CHECKPOINTS_FLAG = 16
CHECKPOINTS_DURING_MOVES_FLAG = 32
MAX_PAYLOAD_BYTES = 256 << 20
HEADER = Struct("<IBQ")  # Payload length, type and id.


class Event(IntEnum):
    """The type of a frame from the sidecar to the service."""

    ACTIVATE = 1
    STOP = 2
    OPEN = 3
    DATA = 4
    BINARY_MESSAGE = 5
    TEXT_MESSAGE = 6
    FINISH = 7
    CLOSE = 8
    WRITABLE = 9
    STREAM_STATUS = 10
    CONNECTION_OPEN = 11
    DATAGRAM = 12
    CONNECTION_CLOSE = 13
    STREAM_OPENED = 14
    TIMER = 15
    PING = 16
    VERSION = 17
    WEBSOCKET_UPGRADE = 18
    HTTP_REQUEST = 19
    HTTP_CLOSE = 20
    WEBSOCKET_PING = 21
    WEBSOCKET_PONG = 22
    STREAM_CONNECTION = 23
    PREPARE = 32
    COPY = 33
    FREEZE = 34
    RESUME = 35
    PART = 36
    PART_REMOVED = 37
    RESTORE = 38
    SYNC = 39
    DRAIN = 40
    TRACK = 41
    CHECKPOINT = 42


class Command(IntEnum):
    """The type of a frame by which an active service acts on clients and timers."""

    SEND_BINARY = 64
    SEND_TEXT = 65
    BROADCAST_BINARY = 66
    BROADCAST_TEXT = 67
    FINISH = 68
    CLOSE = 69
    CLOSE_WEBSOCKET = 70
    RESET = 71
    PAUSE_READING = 72
    RESUME_READING = 73
    REQUEST_WRITABLE = 74
    REQUEST_STATUS = 75
    SEND_DATAGRAM = 76
    OPEN_STREAM = 77
    CLOSE_CONNECTION = 78
    SET_TIMER = 79
    CANCEL_TIMER = 80
    FINISH_CONNECTION = 81
    RESPOND = 82
    START_RESPONSE = 83
    FINISH_SERVICE = 84
    SEND_PING = 85
    SEND_PONG = 86
    SET_MOVE_BLOCKER = 87
    INTERRUPT = 88


class Reply(IntEnum):
    """The type of a frame by which the service takes part in the start or in a handover."""

    HELLO = 96
    PART = 97
    PART_REMOVED = 98
    COPIED = 99
    SNAPSHOT = 100
    RESTORED = 101
    FAILED = 102
    SYNCED = 103
    PONG = 104
    DRAINED = 105
    REFUSED = 106
