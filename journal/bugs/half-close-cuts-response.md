# A pause of 1 s cut the response of a half-closed client

An independent tester of known issues, a model, found it. Another one saw it in an aborted move.

**Cause.** After 1 s without output the gateway passed the client's FIN on, which a service takes for a departure.

**Fix.** The FIN is passed on only after the socket has failed. Between chunks the gateway instead sends a leading zero
of the next size, which a departed client answers with a reset.

**Cost.** A client that leaves a silent body without chunks is noticed only at the next output or by TCP keepalives.

**Test.** `test_response_continues_after_a_half_close_and_a_pause`,
`test_service_learns_that_a_client_left_a_silent_response`.
