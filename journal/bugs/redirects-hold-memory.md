# After the loss of a zone, redirecting sources held the memory that replicas waited for

In `workloads/zone-loss.toml`, the instances' reported memory rose from 11.7 to 19.8 GiB while the zone was down.

**Causes.** About 4 GiB were the report's fault: it kept adding the last sample of each killed host, beside the replicas that had replaced its
instances. The other 4 GiB were the sources of about 130 moves. Each redirects for the silent gateways, for up to 60 s, and keeps its state until it exits.
Control ended such a redirect if a launch waited for its address or instance slot, but not for its memory.

**Fix.** It also does so on each host that lacks the memory for a waiting move or replica. The report counts a killed node as 0.

**Rejected.** Ending redirects for a silent zone: its gateways may only be cut off, and the redirect then saves their clients. Freeing the state at the
release: `handle_stop` still runs on it. So the memory is still in use for that minute if nothing else needs it.

**Test.** `extended_redirect_ends_only_if_a_waiting_replica_needs_its_memory` failed without the fix.
