# Steps of the wall clock

## Problem

The map stores deadlines as Unix times. A takeover under a leader that was 10 minutes ahead delayed the restart by 10
minutes after the clock was corrected. By the same cause a step back stopped the reshuffle policy, and a step forward made
queued moves time out.

Certificates were worse. One that was issued 60 days ahead was not yet valid after the correction: with release 0.1.0,
`test_certificates_from_a_wrong_clock_work_after_its_correction` gets a reset from a healthy service.

## Options for timers

| option | result |
|---|---|
| Clamp each deadline where it is read | Rejected. It handles only steps back, and each new timer would need its own bound. |
| A logical clock that never follows the wall clock | Rejected. The API's `*_at_ms` fields and the audit trail would keep any error for good. |
| Two clocks in every proposal | Rejected. A move's times are both shown and used for timeouts, so each would be stored twice. |
| Advance by the monotonic clock, and follow a step with one proposal that shifts every timer | Chosen. |

Followers set their clock by the proposals that they apply, so a new leader's skew is a step like any other. After a
restart of all control nodes, a step forward cannot be told from downtime, and counts as downtime.

## Options for certificates

| option | result |
|---|---|
| Backdate every certificate to its authority's start | Rejected. Nodes of release 0.1.0 derive their renewal time from that field. |
| Renew whatever was issued in the future | Rejected alone. Renewal needs a valid certificate, and under a clock that is 100 days behind it would replace good certificates with ones that have expired. |
| Ignore the start of validity, and lengthen the lifetime by any step back | Chosen. |

The cluster never issues a certificate for later use, so the start of validity protected nothing. A control node still
renews its own postdated certificate, for curl and browsers.
