# A disk from when a control node was the only member accepted writes before the others called

Found by the fixer of control, a model, as a remainder of its fix. The node exited at the first call of a member, and
those writes were lost.

**Cause.** The node elected itself at once, which raced with the others' next attempt to connect.

**Fix.** Without a mark, the only member delays its election by six election timeouts. If every other member is
unreachable for longer, no fix is possible: the node's disk, configuration and traffic then equal those of a real
cluster of one after a reboot, which must start alone.

**Cost.** A cluster of one node serves 3.6 s later at its first start and after a reboot.

**Test.** `disk_of_the_only_member_accepts_no_write_before_later_members_can_call`.
