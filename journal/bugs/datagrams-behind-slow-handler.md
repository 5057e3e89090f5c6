# The datagrams of an asynchronous handler that is 1 MiB behind are dropped

**Found by:** an independent tester of the known issues, a model.

**How it showed:** Of 3,000 datagrams of 1,000 bytes behind a handler of 6 s, 931 arrived, with a warning. A synchronous handler got 209.

**Cause:** The library bounds a connection's queue at 1 MiB. The [guarantees](../../docs/guarantees.md) state that exception.

**Why it stays:** QUIC datagrams have no flow control, so nothing slows their sender, and a service that handles them more slowly than they arrive must drop some or run out of memory.
Only the place of the loss can change. Pausing the connection in the sidecar moves it to the gateway, which keeps 64 KiB: that is the synchronous case, which delivers fewer.
It would also hold the connection's streams, and so deadlock a datagram's handler that waits for one. No client can tell the two losses apart, because the gateway acknowledges the packets in both cases.
