# A move dropped ACLs, inode flags, reserved space and the host name

**Found by** four independent testers, all models.

**Symptom.** A file's group got the rights of the ACL's mask, `chattr +S` ended, 32 MiB of `fallocate` became a hole, and `gethostname` changed.

**Cause.** The mirror copied only `user.*` attributes and blocks that were not zero, and a server had no UTS namespace.

**Fix.** It copies ACLs, flags and allocated extents. The flags for synchronous writes abort a move to a file system without them; hints such as `nodump` do not, since a directory may inherit them.
A target with another host name gives the restored program a UTS namespace with the old one.

**Rejected.** `SEEK_DATA` cannot find reserved space, which it reports as a hole, so the mirror uses `FIEMAP`. tmpfs and NFS lack that: there the space of a fully allocated file is kept, and that of a partly allocated one is not.

**Tests.** `access_control_lists_and_inode_flags_are_copied` and `reserved_space_stays_reserved` in `splice-mirror`, and `test_host_name_stays`.
