# A live gateway was expired or replaced while its holder could not answer control

Found by an independent tester of the control plane, a model. A gateway and a holder's host were cut off from control
only. The gateway's expiry, or a duplicate's registration, then reset its clients.

**Cause.** Control took the lack of an answer for a lack of links, even from an instance that could not get the query.

**Fix.** Both wait while another gateway hears a holder that control does not. A holder that nothing hears cannot be
told from a dead one, and waiting for it would block every later takeover, so that case remains
(`tests/known_bugs/scripts/isolated_gateway_expires.py`). Letting the holder keep an expired gateway's live link would not help: the expiry
exists to let a takeover replace that holder, and a fence must not leave such a link.

**Cost.** A rebooted gateway cannot register during such a partition, and waits `holder_timeout_ms` longer while any
holder is silent.

**Test.** `gateway_does_not_expire_while_control_cannot_query_a_live_holder` and
`duplicate_gateway_waits_while_control_cannot_query_a_live_holder`.
