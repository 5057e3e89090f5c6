# An update during the first start was reported as running, and was not

Found by an independent tester of the operator's tools, a model. The first holder ran revision 1.

**Cause.** The instance that was starting stayed, and its readiness reset the running revision.

**Fix.** A first instance whose revision was replaced is stopped.

**Cost.** One more start.

**Test.** `update_replaces_a_first_instance_that_is_starting`.
