# A forwarded server's reset overtook its complete response

An independent tester of the clients, a model, found it. A server refused an upload, and a third of its response
arrived.

**Cause.** The sidecar reset the stream at the failed write, with output unread. The gateway also kept a complete
response only if its request was complete.

**Fix.** The sidecar reads the output first. The gateway delivers any complete response, discards the rest of the
upload, and closes.

**Cost.** None.

**Test.** `test_response_precedes_the_reset_of_a_refused_upload`.
