# `apply` failed on the metadata files of macOS

Found by an independent tester of the operator's tools, a model. The directory had `._a.yaml` beside `a.yaml`.

**Cause.** Every file with a manifest's extension was read.

**Fix.** Names that start with `._` are skipped.

**Cost.** None.

**Test.** `metadata_file_of_macos_is_no_manifest`.
