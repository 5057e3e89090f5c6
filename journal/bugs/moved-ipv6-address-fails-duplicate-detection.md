# An evacuation succeeded although the moved IPv6 address was dead

**Found by** an independent tester, a model.

**Symptom.** With an address on the interface's subnet and a hook without `nodad`, the target's address was `dadfailed tentative`, and the source had removed its own.

**Cause.** The target adds the address while the source still has it, so the source answers the duplicate address detection. The check after the hook counted tentative addresses.

**Fix.** The helper turns `accept_dad` off on the target's interface for the evacuation, as it already changes the ARP settings. A tentative address is nobody's own address:
the hook counts as failed, and the source keeps forwarding. That covers another interface, and `all.accept_dad = 1`.

**Rejected.** The check alone leaves the manual's hook in an evacuation that never ends.

**Cost.** A helper that crashes in the evacuation leaves `accept_dad` at 0 until the next boot.

**Test.** `test_ipv6_address_on_the_subnet_is_usable_at_the_target`.
