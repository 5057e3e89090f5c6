# `status` said that a spare gateway was shutting down

An independent tester, a model, found it by following the patching runbook. That asks for a spare gateway, and for a status without problems before each machine.

**Symptom.** A gateway without a public address was listed for good as "shutting down, or has no free descriptor". Its planned reboot was a critical problem,
and no command showed which gateway had which address.

**Cause.** Such a gateway sets `is_refusing_clients`, to stay out of endpoints and DNS. The list of problems knew only that flag's two older causes.
A gateway with only `shared_networks` and the default `public_ips` set it too, although it serves clients.

**Fix.** Control derives "spare" from what gateways already report, so no format changed. A spare is no problem, and its silence is a warning like a drained gateway's.
That holds only while another live gateway of its group has an address, so a wrong `public_networks` on every gateway is still listed.
Only a gateway with `public_networks` can lose its addresses. `gateway list` shows them.

**Test.** `test_evacuated_gateway_is_a_spare_and_no_problem`.
