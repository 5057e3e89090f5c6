# A short partition fenced a holder whose restart was then withheld

Found by an independent tester, a model. The state was lost, and nothing replaced it.

**Cause.** The check for a replacement counted only capacity. It also counted hosts that were stopping their instances.

**Fix.** Control cannot know which files a host has, or has kept. If a failed program may have overwritten the service's, a probe must start it
somewhere before the fence, as on a quarantined host. Never fencing such a service was rejected, because a dead host's services would stay
down beside a kept copy. Probing for every service was rejected, because one old failure would slow all takeovers.

**Cost.** Those takeovers take one more start.

**Test.** `silent_holder_is_fenced_only_once_its_program_has_started_elsewhere`, in `failed_builds/withheld_starts.rs` of `splice-map`.
