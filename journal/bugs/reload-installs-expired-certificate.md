# SIGHUP installed an expired certificate

An independent tester of the gateway, a model, found it. The periodic reload had rejected the same file.

**Cause.** A reload of the configuration replaced every pair without the validity check.

**Fix.** Such a pair keeps its previous certificate. If its file is new, the reload fails.

**Cost.** None.

**Test.** `test_reload_keeps_out_an_expired_certificate`.
