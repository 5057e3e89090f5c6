# `--forward` in another address family than control's gives clients the trust of loopback

Found by a fixer of the sidecar, a model, as the remainder of [a fix](forward-loopback-trust.md). With `--forward=[::1]:0` on an IPv4
network, the server sees every client come from `::1`. **It is still open.**

**Cause.** The source address comes from the route to control, and none has the server's family.

**Attempt.** A host with only IPv4 still has link-local IPv6 addresses. In a network namespace, a socket bound to one could not
connect to `::1`: `ENETUNREACH`. So such a host has no usable source. Choosing among a dual-stack host's other addresses was not
built: the sidecar cannot tell them from other services' addresses, which vanish in a readdress. Refusing the option would stop
programs that work on 0.3.0.

**Test.** `tests/known_bugs/scripts/forward_in_other_family_uses_loopback.py`, expected to fail.
