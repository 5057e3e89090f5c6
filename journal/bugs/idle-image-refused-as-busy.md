# The move of an idle Redis was refused as too busy

**Finder.** An independent tester, a model.

**Symptom.** "The last round took 998 ms for 0 MB", after 7.5 s. With a client the same move took 0.2 s.

**Cause.** Between two rounds the SDK asked for another `poll_prepare`, but scheduled no turn for it. The loop slept until a heartbeat, and the wait counted as copying time.

**Fix.** `Source::next_deadline` is due at once while that poll is outstanding.

**Wrong guess.** The first test passed on 0.5.0, because rounds of just under 500 ms fit the default freeze timeout. It now uses 800 ms.

**Test.** `test_server_without_clients_moves` in `tests/test_image_resources.py`.
