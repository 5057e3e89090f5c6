# A late CA file made an instance trust a retired root again

Found by an independent tester of the restore fixes, a model. An old certificate was accepted after `rotate-ca finish`.

**Cause.** Each change of the file added all of its roots.

**Fix.** Only roots that are new in the file are added.

**Cost.** None.

**Test.** `late_file_adds_no_root_that_it_already_had`.
