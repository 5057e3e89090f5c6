# A long `TMPDIR` kept a sidecar service from starting

**Symptom.** With a `TMPDIR` of 97 bytes, every start failed with "path must be shorter than SUN_LEN".

**Cause.** The sidecar binds its socket under that directory, and a socket's address has 107 bytes for its path.

**Fix.** If the path is too long, the sidecar opens the directory, and uses `/proc/PID/fd/N/socket`. Other paths stay, because a
container can mount them. Falling back to `/tmp` was rejected, because the agent's sandbox may deny it.

**Test.** `test_service_starts_with_a_long_temporary_directory`.
