# With the shipped unit, an evacuation stopped at the first client of port 443

An independent tester, a model, found it by following the manual on network namespaces, with each unit's user and capabilities.

**Symptom.** `--dry-run` passed. The evacuation then moved six of seven connections, and retried the last one every second with
"network helper: Permission denied". It could no longer be cancelled. No client was lost, but the machine could not be emptied.

**Cause.** An import binds the connection's public address, which needs `CAP_NET_BIND_SERVICE` for a port below 1024. The helper's unit lacked it.
The one test with the unit's privileges used a high port.

**Fix.** The unit has the capability, and a helper without it does not start, so `--dry-run` fails too. Checking only the ports in use was rejected:
a service can add a low port during an evacuation. The unit also has `CAP_NET_RAW` now, without which the manual's own address hook failed in `arping`.

**A wrong guess.** In the same run every client stalled for 38 s after a gateway's reboot, which looked like a fault of the evacuation. The tester's
bridge had taken a new MAC address from the new veth device. With a fixed address, the longest stall of the whole runbook was 105 ms.

**Tests.** `test_connection_returns_through_a_firewall_with_the_privileges_of_the_shipped_unit` now uses port 443. `test_helper_does_not_start_without_the_bind_capability`.
