# A match that finished without control restarted empty if its host then died

An independent tester of the known limits, a model, finished a match without a quorum and then destroyed its host. A new client got turn 1.

**Cause.** Only the host and control recorded a finish. The gateways, which had delivered it, knew nothing.

**Fix.** The holder announces the finish on each link ahead of the closes, as a payload of `Ping` that older gateways ignore. With a
replica the notice waits behind the gate like any output. Gateways list the finished generation in each heartbeat. A fence needs a
heartbeat of each gateway, so control learns of the finish before the next generation has a holder.

**Rejected.** Holding the closes until control has the report: no match could end without a quorum.

**Cost.** One link message for each finish. A match still restarts if its host and every gateway that it was linked to are lost before control returns.

**Tests.** `test_match_stays_finished_after_the_loss_of_its_host`, `gateway_reports_the_finish_before_or_after_the_exit` and
`gateway_cannot_finish_a_later_generation`.
