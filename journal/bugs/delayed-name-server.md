# A name server with delayed control traffic denied a new service

An independent tester of routing, a model, found it. With a delay of 5 s it answered NXDOMAIN after `service create` had
returned.

**Cause.** The map counted as current whenever a watch event arrived, however old.

**Fix.** A name server asks control four times a second which version its watch must reach. NXDOMAIN needs the version of a
question of the last 1.5 s. A first fix only required a prompt heartbeat, and missed a delay of the watch alone.

**Cost.** Unknown names get SERVFAIL more often if the round trip to control exceeds 0.5 s, and always from a
control node of release 0.3.0. Each question is a linearizable read.

**Test.** `test_name_server_with_a_delayed_watch_denies_no_new_name`.
