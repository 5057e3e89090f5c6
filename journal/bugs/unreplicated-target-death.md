# Without a replica, a target that died at its activation lost the state

An independent tester, a model, killed a target in `handle_activate` while the source's host was healthy. Another one killed it, alone or with its agent,
before it had even read the release. The clients were reset and the service started empty, for SDK services and process images alike.

**Cause.** The source stopped its service, or killed its frozen processes, in the turn of its release. From then on the target had the only copy.

**Fix.** The source keeps its frozen state until the target has survived its activation. If the target is lost first, control fences it and asks every gateway
whether it has accepted anything from it. If none has, the source resumes in a new epoch. [The design's entry](../recall.md) has the options, the costs and the remaining limits.

**What was wrong before.** This entry used to argue that no fix exists, from these designs:

| design | why it fails |
|---|---|
| Resume the source if control has not heard of the activation | The target may have answered through a gateway that is cut off from control, and died then. Control and the source see the same in both runs. |
| Gate the target until the source acknowledges the activation | A granted move must finish without a quorum, also if the source dies after its release. The window only moves. |
| The target marks its first turn on its host, and the agent reports an exit without the mark | A dead host reports nothing. |
| The same, but a third instance restores the source's checkpoint | Each source would keep a second copy of its state. |
| A temporary replica for each move | It doubles each move's processes and copies, and its removal is again a last step. |
| Run the target's hook before the release (built, and undone) | An instance that never held the service stored its epoch as a fencing token, also in a healthy move whose slow hook reached the freeze timeout. The database then rejected the real holder for good. |

They all ask the source, control or the target's host. None asks the gateways, which alone know whether output has left.

**Tests.** `tests/test_recall.py`, `target_that_is_lost_before_it_has_an_effect_costs_no_state` in the simulator, and `tools/splice-sim/tests/recall_model.rs`.
