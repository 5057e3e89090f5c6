# Without namespaces, a message of 788 to 791 bytes was reset as TLS

Found by an independent tester, a model.

**Symptom.** A protocol with a little-endian length prefix, such as MongoDB's, failed for those four lengths.

**Cause.** `14..17 03 00 00` is also the header of a short SSL 3.0 record.

**Fix.** Such a record counts only if it begins a ClientHello or a warning, or is empty and another handshake record follows. Two of those lengths still collide if their sixth byte is 1.

**Test.** `tls_is_refused_in_each_form_and_other_binary_protocols_pass`.
