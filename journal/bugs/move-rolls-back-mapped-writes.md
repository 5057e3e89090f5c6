# A completed move rolled back synced writes

**Found by** three independent testers, all models, and by a model's review of the code.

**Symptom.** A server changed a file through a mapping, synced and unmapped it, and found the older content after a move. A counter in `/dev/shm` went back in 11 of 12 moves.

**Cause.** The mirror took an equal change time as proof. It knew mappings only from samples of `maps`, of which the first two rounds had none, and an unreadable `maps` counted as empty. A long `write` could be overtaken too.

**Fix.** [A file is skipped only by proof](../image-exact-files.md), which also lists the rejected options and the cost. Holes are no longer read.

**Tests.** The first two of `tests/test_image_copies.py`, which lost 885 and 24 writes on 0.5.0, and `file_is_skipped_only_if_it_was_read_after_a_stop_and_was_never_mapped` in `splice-mirror`. No test has a real long `write`, or NFS.
