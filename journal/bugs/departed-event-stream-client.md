# A server learned only after 121 s that a client had left an event stream without chunks

An independent tester of the gateway's fixes, a model, found it. The client used HTTP/1.0, as nginx does by default.

**Cause.** A close and a half-close are the same FIN. Only new data tells them apart, and this body had no probe.

**Fix.** After the FIN and 1 s of silence between lines, `text/event-stream` gets one empty comment line, which its parser
ignores. Passing the FIN on would cut the response of a half-closed client again. An urgent byte would corrupt the body for
a client or proxy that reads it inline. No other body without chunks has a byte to spare, so keepalives find its client.

**Cost.** A half-closed client of such a stream gets two bytes that the server did not send.

**Test.** `test_server_learns_that_a_client_left_an_event_stream_without_chunks`.
