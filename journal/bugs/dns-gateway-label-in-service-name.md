# A service name with `--via--` resolved to another service's address

An independent tester of routing, a model, found it. `paris--via--lyon` resolved like `paris`.

**Cause.** The name server removed the label before any lookup.

**Fix.** A service's own name comes first. If it is also a real gateway's name for another service, only the addresses
of both remain.

**Cost.** None.

**Test.** `service_name_with_a_gateway_label_never_resolves_to_another_service`.
