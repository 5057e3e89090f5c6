# Moves less than 30 s apart kept an incomplete request open for good

An independent tester of the core, a model, suspected it from the code. A unit test confirmed it: a request was still
open after 65 s with a move every 13 s.

**Cause.** Each restore restarted the 30 s interval of the sweep, so that no instance reached its first one.

**Fix.** `StreamDetails` carries the time until the next sweep. A failover, or a move from release 0.3.0, still restarts
the interval, because an early sweep would reset a young request.

**Cost.** A few bytes in each move.

**Test.** `frequent_moves_do_not_extend_the_timeout_of_a_request`.
