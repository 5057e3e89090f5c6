# Requests to a paused holder got 502 after a minute, not 504 after 10 s

An independent tester of the gateway, a model, found it. One request was sent before the link timed out.

**Cause.** That request entered the tunnel, where it waits for `tunnel_ms`. Its client also counted as established, and
later clients stall beside those.

**Fix.** A request whose `Open` is unacknowledged does not count. Without established clients, a request to a holder that
has been quiet for 100 ms stays outside the tunnel until a ping is answered.

Giving 504 to a request that is already in the tunnel was tried, and failed the simulator's check of P2: only the
acknowledgement may be lost, and a request that has reached its service must survive the outage. So a request within
100 ms of the holder's last sign of life still waits as an established client does.

**Cost.** One round trip to the holder for a request to an idle service.

**Test.** `unacknowledged_request_does_not_count_as_an_established_client`,
`request_to_a_quiet_holder_waits_for_its_answer_or_times_out`.
