# A removed `udp://` URL cut an instance of 0.4.0 off from control

**Found by** an independent tester, a model.

**Symptom.** It rejected every later view, so it could not move, and lost its state at a shutdown.

**Cause.** The record of the removal, with the URL, is part of each view.

**Fix.** A watcher of that release gets the view without such URLs.

**Rejected or failed.** Taking every call without a `User-Agent` for 0.4.0: the agent's relay omits that header, so current instances would have lost the refusal of stale UDP flows.

**Cost.** None.

**Test.** `test_url_is_refused_until_every_node_is_upgraded`.
