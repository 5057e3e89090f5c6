# The first start of an adapter turns its temporary files into the host's (open)

**Found by** an independent tester, a model.

**Symptom.** A file that a Go server's `main` creates in `/var/tmp` if it is absent is missing after a completed move. If `main` keeps it open for writing, every move is refused.

**Cause.** The sidecar first runs a program on the host, and starts it again in namespaces once it imports an adapter. The files of the first start remain, and the second sees them as the host's.

**Fix.** None yet. The sidecar would have to start each child in namespaces, and restart on the host only one that is no adapter. `SPLICE_NAMESPACES=on` avoids the first start.

**Rejected or failed.** Hiding the entries that appear during the first start would hide those of other programs too, and fail after a restart.

**Test.** `tests/known_bugs/scripts/files/first_start_of_adapter_hides_temporary_files.py`, which is expected to fail.
