# With `tcp_notsent_lowat`, an evacuation reset slow readers and reported success

**Found by** an independent tester, a model.

**Symptom.** With the sysctl at 16384, 6 to 10 of 100 downloads were reset.

**Cause.** The target writes a connection's unsent output after the commit. Its buffers are cut differently than at the source, so the limit refused the last part.

**Fix.** The socket has no limit during that write, and returns to the machine's afterwards. A write that fails for another reason is still only logged.

**Test.** `unsent_output_may_exceed_the_limit_of_the_importing_machine` in `splice-net-admin`.
