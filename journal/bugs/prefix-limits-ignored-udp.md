# The limits for each prefix did not count UDP flows

**Problem.** One address could hold any number of flows, as long as it answered.

**Fix.** A flow now counts with its prefix's connections. But a forger can open and confirm a victim's flows blindly, so one shared count would let it keep the victim
from TCP and QUIC too. QUIC solves that with a Retry, which plain UDP lacks. So a connection counts at most half the limit in flows, and flows have their own rate.
Wholly separate limits would allow twice the configured number, and this allows 1.5 times.

**Tests.** `test_prefix_limit_counts_udp_flows` and `flows_share_the_limit_but_leave_connections_half_of_it`.
