# Three observations about operators' commands showed no broken promise

An independent tester of the operator's tools, a model, noted them. A fixer, a model, read the code and ran none of them.

- **`splice reload` fails from another network namespace.** Its socket is abstract, so it belongs to the node's namespace. The command
  sends no signal and fails, but its message blamed the node's release. The message and the manual now name the namespace.
- **A failed or cancelled evacuation still drops a replica later.** The release stays open, and ends when the holder answers. That
  holder is alive and gets a new replica, as after a successful evacuation.
- **If all hosts shut down together, a holder can move to one whose `--stop-instances` has returned.** Such a host is the documented
  last choice, since the holder would otherwise exit with its state.
