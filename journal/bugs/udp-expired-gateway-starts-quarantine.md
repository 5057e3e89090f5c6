# With an expired gateway, a UDP port went into quarantine after it had passed on

Found by a developer, a model, by reading, and confirmed in the simulation. It was a regression of [the accounts](../udp-owner-changes.md), and never released.

**Symptom.** A gateway had expired, and had not been removed. A port passed on at once. From 5 s later, and for an idle timeout, the other gateways took its new players for former ones.

**Cause.** A gateway times its own quarantine from the moment when a change blocks, which every change does briefly. The timer ended only with the change, and that stays in the map for the expired gateway's return.

**Fix.** A quarantine that has not begun is cancelled when the change stops blocking.

**Cost.** A gateway that learns of a change in the last 5 s of the map's quarantine has none of its own, like one that learns of it afterwards.

**Test.** `expired_gateway_delays_no_port` in `splice-map`.
