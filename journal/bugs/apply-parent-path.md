# `apply` made a new revision if the file was named with `..`

Found by an independent tester of the operator's tools, a model. The program's path kept the `..`.

**Cause.** `std::path::absolute` does not resolve it.

**Fix.** It is resolved in the file's own path. Other links stay, such as one to the current release.

**Cost.** A definition that was stored with such a path gets one more pending revision.

**Test.** `path_of_the_file_does_not_change_its_definitions`.
