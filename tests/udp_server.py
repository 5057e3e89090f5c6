"""An unmodified UDP server that answers as the ledger does, and evaluates what follows a `=`."""

import os
import socket
import sys
import time
import zlib
from collections import defaultdict
from typing import Any

ip, port = sys.argv[1], int(os.environ["PORT"])
server = socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET, socket.SOCK_DGRAM)
server.bind((ip, port))
accounts: defaultdict[Any, tuple[int, int]] = defaultdict(lambda: (0, 0))
total = 0
exec(sys.argv[2])
while True:
    request, client = server.recvfrom(65536)
    if request.startswith(b"="):
        server.sendto(repr(eval(request[1:], globals() | {"time": time})).encode(), client)
        continue
    sequence, checksum = accounts[client]
    accounts[client] = sequence, checksum = sequence + 1, zlib.crc32(request, checksum)
    total += 1
    server.sendto(b"%d %08x %d server 0 %s" % (sequence, checksum, total, request), client)
