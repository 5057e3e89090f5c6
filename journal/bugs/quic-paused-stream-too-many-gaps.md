# Backpressure on a QUIC stream failed its connection

Found by an independent tester of the gateway, a model. 2,400 messages of 500, 20 and 20 bytes to a paused
stream ended in "too many gaps in stream buffer", on a path without loss.

**Cause.** quinn allows 1,024 fragments in a stream after merging them, and does not merge a fragment that
fills five sixths of its packet.

**Fix.** While a connection's window is enlarged, the decryption hook pads each packet with a fragment of 128
to 1,099 bytes, so that quinn merges it. A window holds too few longer fragments to reach the limit. Reading
the stream into another buffer was rejected, because quinn would grant it more credit, at the expense of the
other streams. The first attempt had no effect, because a packet's buffer had no spare capacity.

**Cost.** The buffer of a packet of 128 to 1,023 bytes is a fifth larger.

**Test.** `unread_stream_holds_a_whole_window_of_any_message_sizes`.
