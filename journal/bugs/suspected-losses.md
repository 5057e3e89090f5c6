# Four suspected losses and hangs did not reproduce, or are stated limits

A reader of the journal, a model, listed them. Another model examined them on debug builds.

| suspicion | attempt | result |
|---|---|---|
| A paced drain cuts a QUIC client's last output, because it infers delivery | 40 clients with 60,000 bytes of output each, `--close-over=0`, and 20% and then 40% of the packets to them dropped | All 80 got every byte. The inference stays, since quinn reports no acknowledgement without a FIN. A wrong one ends in an error, never in a clean close. |
| Control loses its quorum repeatedly after its leader's pause | Five control nodes on two CPUs, 400 services, and six pauses of the leader for 5 s | One election each, and a move completed 1.2 to 2.7 s after each pause began. The original run had 4,000 routes on an overloaded machine, and was not repeated. |
| Accepted datagrams are dropped | Read only | Behind an asynchronous handler they are dropped beyond 1 MiB with a warning, and behind a synchronous one at the gateway, before the log. P2 states both. Datagrams have no backpressure, so a bounded queue must drop some. |
| After a restore, a client reaches a URL's former owner | Read only | It takes a service that was not adopted, whose host and a gateway are both cut off from the new cluster. Those two see exactly what they would in an outage of control, in which P6 requires them to serve. |
