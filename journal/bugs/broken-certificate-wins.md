# A broken public certificate replaced, or won over, a valid one

**Cause.** Validity was checked in two of the four places that install or choose a certificate. An upgrade installed an expired one, and a
handshake took the first for its name. The PEM reader also skipped an intermediate whose marker was not alone on its line, as after `cat` of
a file without a final newline, or of one with a byte order mark.

**Fix.** A handshake ranks by validity. `--check`, an upgrade and new entries at SIGHUP refuse an invalid certificate, unless valid ones cover
all its names. A successor cannot inherit the last valid pair, because a predecessor of 0.4.0 does not send it. A first start still accepts
an expired one: it has nothing better, and other services need the gateway. Joined markers are separated, and a count of the markers refuses any other skipped
certificate. The cluster's own certificates use the same parser.

**Test.** `tests/test_gateway_certificates.py`.
