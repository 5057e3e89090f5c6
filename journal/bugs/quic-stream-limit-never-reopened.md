# A QUIC client with 225 to 255 open streams could never open another

Found by an independent tester of the gateway, a model. Beside 230 open streams, 26 requests were answered. A
client that wrote first on its fifteenth stream hung, and Chromium got 253 unidirectional streams.

**Cause.** quinn announces a limit only after an eighth of it is freed, and ignores `STREAMS_BLOCKED`.
HTTP/3's own streams counted against the limit.

**Fix.** The gateway has quinn announce every increase, grants the maximum on `STREAMS_BLOCKED`, and adds
HTTP/3's streams. An earlier attempt granted the maximum from the start, which cost 34 kB for each connection.

**Cost.** Up to one `MAX_STREAMS` frame for each stream.

**Test.** `test_client_may_open_its_last_permitted_stream_repeatedly`,
`test_client_may_write_first_on_a_stream_beyond_the_initial_limit`, and `openAllStreams` in Chromium.
