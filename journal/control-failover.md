# Hedged calls to control nodes

## Problem

A killed control node refuses connections at once. A paused or cut-off one gives no sign, and its
kernel even completes TCP handshakes. Heartbeats and move reports must get past it well within the
time after which a host counts as silent.

## Options

- **A short timeout for each attempt.** In a storm, healthy calls can be that slow too. Each would be
  cancelled and start over with a new TLS handshake, so overload would feed itself. Not built.
- **Every call to every node.** No delay, but three to five times the load at all times. Not built.
- **Hedging.** After 400 ms the call also goes to the next node, and the first attempt keeps running.
  The load is bounded by one attempt for each node. Chosen. It relies on all attempts of a write
  sharing one idempotency key.

## Result

With one follower of three paused, 36 `service get` commands, each a new process that picks a random
node, took 45 to 76 ms (26 of them) or 409 to 414 ms (10). See `experiments/launch_burst.py`. A
long-lived client pays once, since it then prefers the node that answered.

A long poll is hedged only after its own wait, so it is slower to leave a paused node. A watch
stream is left after two missed keepalives.
