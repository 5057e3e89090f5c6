# `apply` failed on an editor's lock file

Found by an independent tester of the operator's tools, a model. The lock file was a dangling link.

**Cause.** Every error of the directory walk was fatal.

**Fix.** A dangling link is skipped if it is hidden or lacks a manifest's extension.

**Cost.** None.

**Test.** `dangling_link_is_an_error_only_if_it_is_named_as_a_manifest`.
