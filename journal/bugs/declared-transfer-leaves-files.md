# An adapter lost its files in a shutdown or an unforced evacuation that reported success

Found by an independent tester, a model. Its image was refused, and its clients continued on another host without a synced file.

**Cause.** The fallback to declared state was chosen because it loses less than the holder's exit. That ignored the files.

**Fix.** With files, only an operator's `--force` lets that fallback leave their host, and the move then reports a loss. After SIGTERM of the process alone it stays on the host.

**Cost.** Such an evacuation fails. A shutdown resets the clients, and the service waits for the reboot, as an unmodified server does.

**Test.** `only_an_operator_can_force_declared_state_away_from_the_files`, in `files.rs` of `splice-map`.
