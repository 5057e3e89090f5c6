# A connection whose destination was unlisted missed its gateway's new listener

## Problem

An open connection keeps its gateway when its destination leaves the lists. But an instance's view named gateways only while a list had an entry, so that
a change of the roster does not wake every instance. After an upgrade had changed `outbound.address`, a move's target dialled the old address, and the move failed.
For the same reason gateways stopped learning of that service's instances.

## Options

| option | result |
|---|---|
| Always name the gateways | Each change of a gateway wakes every instance of the cluster, also where nothing uses outbound connections. |
| The successor names its address on the inherited link | It misses a sidecar whose link is broken at that time, and leaves the gateways' list of instances stale. |
| Follow the counts in the heartbeats | Those are not replicated, so control nodes would give different views. |
| A flag on each service to which a list has ever applied | Chosen. It is never cleared, so such a service keeps the cost that it had with its list. |
