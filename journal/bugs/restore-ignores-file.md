# A forced restore during an adoption succeeded without reading its file

Found by an independent tester of routing and durability, a model. The newer backup was not applied.

**Cause.** The call only ended the wait for force.

**Fix.** It refuses any backup but the one that is being adopted.

**Cost.** None.

**Test.** `silent_holder_in_a_shared_pool_blocks_the_restore_until_it_answers`.
