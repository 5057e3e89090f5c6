# A mere cordon cost the clients of a gateway without control

Found by an independent tester of the core, a model. A service on a cordoned host of a shared pool moved or was readdressed, while the gateway could not reach that host for 9 s.

**Cause.** To let an evacuation [free the host's addresses](redirect-prevents-host-removal.md), every cordoned host of a shared pool ended its redirects.

**Fix.** Only a host with an evacuation does. For any other, [`host remove` is refused](removed-host-keeps-address.md) while a source redirects.

**Cost.** A cordon counts as an evacuation while an earlier evacuation of that host is still listed.

**Test.** `cordon_without_an_evacuation_ends_no_redirect`.

**Open.** A second independent tester, a model, showed both costs on a cluster. The refused removal harms no client,
so the fix stays. The cordon after an earlier evacuation needs a mark on the host that `uncordon` clears, which was not built.

**Since release 0.5.0** the removal succeeds. An agent that is stopped with only such sources left waits up to 25 s for them, stops them, and reports their exits
(`test_emptied_host_can_be_removed_after_a_gateway_has_crashed`).
