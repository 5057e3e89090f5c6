# Chromium reported some clean WebTransport closes as errors

Found by a developer, a model, who tested QUIC fixes in Chromium. After `finish_connection`, `closed` rejected
with "Connection lost" in about 1% of the sessions, or more.

**Cause.** The gateway closed the QUIC connection as soon as the browser had answered the end of the session.
Chromium presumably handles that close before the task that reports the session's end.

**Fix.** The gateway waits 1 s after the answer, unless the browser closes the connection first.

**Cost.** Such a connection may exist 1 s longer.

**Test.** `countCleanCloses` in `test_webtransport_browser.py`.
