# Another protocol with the identifier `h3` lost streams

An independent tester of fixes, a model, found it. A stream that started with 0x01 or `!`, or was empty, stalled or was reset.

**Cause.** The check of early HTTP/3 requests withheld every stream that started like one until its head was complete.

**Fix.** Until either side sends SETTINGS, a stream is passed on as it arrives, and the gateway follows a copy. It withholds
only the bytes that would complete a head for another service, and rejects that request.

**Cost.** Such a split request gets H3_REQUEST_REJECTED, which a client may repeat, instead of 421. Another protocol's stream is
still refused if it starts with a HEADERS frame that names another service, or with one above 512 KiB whose first byte is 0.

**Test.** `test_another_protocol_gets_streams_that_start_like_a_request`, `test_early_request_is_checked_wherever_it_is_split`.
