# When a draining gateway may exit

## Problem

The test of five in-place upgrades failed unless its clients acknowledged promptly. A client that
acknowledges seconds late raises the gateway's round-trip estimate. After a close, QUIC keeps the
connection for three probe timeouts, which follow from that estimate, and the gateway counted it as a
client. Those clients lost nothing, but the old process stayed until the test had run out of
descriptors for new ones.

Reading that code showed the opposite fault for a prompt client. Its connection was gone about 80 ms
after its close, and the gateway exited while the client's acknowledged bytes were still in the tunnel's
log. `test_upload_to_a_frozen_service_outlives_a_gateway_shutdown` lost its upload that way. The long
closing period of a late client had hidden this, so shortening it alone would have lost more.

## Options

| option | outcome |
|---|---|
| Have the test's clients acknowledge promptly | The first version. It hid the delay, and is reverted. |
| Always end the closing period after a second | A slow client that lost the `CONNECTION_CLOSE` would get a stateless reset for a clean close. Not built. |
| Count a closed QUIC client until its frames are acknowledged | It leaves out TCP, where the service may have finished first. Not built. |
| **End the period early only in a draining gateway, and exit only once every tunnel is idle** | Built. Both tests pass. |

The cost: a gateway with unacknowledged frames for an unreachable instance waits until `shutdown_ms`.

## Two more losses after a clean close

Both were reproduced on real processes.

- **Paused datagrams failed a finished upload.** A closed client's last datagram waited for a blocked
  service until `linger_ms`. That timeout aborted the connection, and with it a complete stream that
  waited in the SDK. The gateway now drops the datagrams at that point. Dropping them at the close
  would be simpler, but would lose a client's last datagrams to every brief pause.
- **The reset of an unfinished stream overtook its input.** The gateway relayed every byte before
  `Reset`, but the SDK applied it at once and discarded what a paused stream had not read. Since the
  sidecar's [quota](sidecar-backpressure.md), that also hits services that never pause. A reset with
  code 0 now waits behind the input. A new frame type would have kept a client's own `RESET_STREAM`
  with code 0 prompt, but delivering input before such a reset is allowed anyway.
