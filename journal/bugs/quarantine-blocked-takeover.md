# A quarantine of the only remaining host delayed a takeover by up to 10 minutes

Found by an independent tester of the known limits, a model. Another service had once failed to start there. The
simulator had hidden this by uncordoning hosts itself.

**Cause.** A fence needs a host outside quarantine, and nothing started on that host to end it.

**Fix.** Control starts a probe instance of the waiting service there, and its start ends the quarantine. Simply
counting the host would fence a live holder for a replacement that cannot start.

**Cost.** One more start. It needs format version 4.

**Test.** `quarantined_host_replaces_a_holder_only_if_the_service_starts_there`. The simulator no longer uncordons.
