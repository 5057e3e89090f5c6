# A move to release 0.5.0 broke a server's `/splice-host` paths

**Found by** an independent tester, a model.

**Symptom.** In a mixed cluster, a server that kept the `realpath` of a file below the host's `/var/tmp` got `ENOENT` after a completed move to an old agent, and after the move back.

**Cause.** We had assumed that a server with empty private directories does not depend on them. The target restored it without them, and without their aliases.

**Fix.** A sidecar whose agent offers no private directories refuses such an image. The image has format version 2, so a sidecar of 0.5.0 refuses it too. Other images keep version 1.
Refusing only servers that have used an alias was rejected: `readlink` and `getcwd` are not reported, so the engine cannot tell.

**Cost.** A server that has started on an upgraded host moves only to upgraded hosts. A server that 0.5.0 has started moves in both directions.

**Test.** `test_server_with_private_directories_stays_off_the_previous_release`.
