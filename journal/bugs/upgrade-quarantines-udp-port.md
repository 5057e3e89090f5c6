# A gateway's upgrade put a UDP port in quarantine

Found by an independent tester, a model. No release had this bug.

**Symptom.** A player joined just before `gateway --upgrade`. When the port changed its owner within the next minute, the next match got no player for 65 s.

**Cause.** The successor read the marks of ports with unreported flows as those of a crash, although it had imported those flows, and reported them again.

**Fix.** The upgrade's offer lists the ports whose clients the flow tables may lack: those with a dropped change, with the mark of an earlier crash,
or with an unreported ended flow, which may be only a fingerprint. The successor treats only those marks as a crash's. An offer without the list changes nothing.

**Rejected.** A final account by the predecessor. It would make an upgrade depend on control.

**Not covered.** A port that has an unreported ended flow at the moment of the offer still passes on by a quarantine.

**Test.** `upgrade_quarantines_only_ports_whose_clients_the_flow_tables_may_lack`.
