# A name server with delayed control traffic denied a new service

An independent tester of routing, a model, found it. With a delay of 5 s it answered NXDOMAIN after `service create` had
returned.

**Cause.** The map counted as current whenever a watch event arrived, however old.

**Fix.** NXDOMAIN also needs the answer to a heartbeat that was sent in the last 1.5 s. A delay of only the watch
connection is still not detected.

**Cost.** Unknown names get SERVFAIL more often if the round trip to control exceeds 0.5 s.

**Test.** `delayed_watch_events_do_not_deny_a_name`.
