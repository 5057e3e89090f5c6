# The QUIC fixes of 0.4.0 in Chromium

Most had run only with aioquic or quinn. A model ran these cases once on each I/O driver, with Chromium 156 and a debug build, besides
those of `tests/test_webtransport_browser.py`. They are not in CI, and were not run without the fixes.

| case | result |
|---|---|
| `finish_connection` beside a paused upload | The upload arrives whole, a later stream gets `0x5350`, and the close is clean. |
| The page closes beside a paused upload | The service gets the upload and the reason. |
| A reset, then `finish_connection` | Code 7 and a clean close, 50 of 50 times. |
| `close_connection` during a download on a path of 100 kB/s | `closed` rejects within 4 s. |
| Four downloads of 1 MB | Each has over a fifth when the first ends. |
| Requests beside 255 open streams | All 20 are answered. |
| A burst of 6,000 streams from the service | All arrive. |
| 2,700 messages of 500, 20 and 20 bytes to a paused stream | All arrive. |
| A reply beside 400 kB/s of datagrams on a path of 100 kB/s | It arrives. |
| Larger messages from a busy client, and from an idle one | Both arrive. |
| 250 concurrent HTTP/3 requests with heads of 2.8 kB | All are answered. |
| An HTTP/3 request on another service's connection | It gets 421, and never reaches that service. |

After that 421, Chromium's network log shows no new QUIC connection. If it had found HTTP/3 through `Alt-Svc`, it repeats the request
over TCP, which succeeds. With `--origin-to-force-quic-on` it repeats it on the same connection, and the page gets the 421.
