# Design journal

Each entry records one decision: the problem, the options with their measurements, what failed, and the
reason for the choice. An entry describes the code as it was then. The [manual](../docs/README.md) describes
the current product, and [experiments/](../experiments/README.md) keeps the code of options that lost.

## Moves and their stall

- [One symmetric `Attach` for moves, readdresses and broken links](tunnel-resume.md)
- [Credit that is backed by memory, and can be taken back](stream-credit.md)
- [One handover state machine, and an instance without I/O](instance-core.md)
- [Moving large state](large-state.md)
- [The stall of a move](stall.md)
- [Stall baselines](stall-baselines.md)
- [Several storms on one cluster](storm-rounds.md)
- [Where the time of a full-size storm goes](storm-time.md)
- [What sets the storm's stall on one machine](stall-cause.md)
- [Batching only while a loop competes for a CPU](batching-under-load.md)
- [Clients that stayed stalled after a pause](pause-recovery.md)
- [State copies when addresses are scarce](scarce-addresses.md)
- [Extending the link and checkpoint formats](wire-versions.md)
- [Raising a format version only on request](versions-on-request.md)
- [One record for every loss](loss-records.md)
- [Recalling a service from a lost target](recall.md)

## Process images

- [The process image engine, CRIU and the prototype](image-engine.md)
- [An image is exact, or it is refused](image-exactness.md)
- [Namespaces for an unmodified server, without root](child-namespaces.md)
- [UDP flows to an unmodified server](udp-forward.md)
- [Outbound connections in a session of the process](outbound-sessions.md)
- [A process image through the existing handover, and the baseline for images](image-handover.md)
- [The working directory of a process image](image-working-directory.md)
- [The files that a process image writes outside its working directory](image-host-files.md)
- [The pause of an image](image-pause.md)
- [A program that outpaces its link](image-convergence.md)
- [Which hosts can take a process image](image-placement.md)
- [Faults in the move of a process image](image-faults.md)
- [Moving a process image to a patched host](image-patched-hosts.md)
- [A moved file keeps its device and inode numbers](image-inode-numbers.md)
- [One thread traces a forwarded server for all its life](image-call-tracing.md)
- [A ptrace stop must not end a blocking call](image-blocking-calls.md)
- [Watches, named sockets, direct I/O and System V IPC in an image](image-ipc.md)
- [Replicas of unmodified servers, which are not built](image-replicas.md)
- [One current copy of a service's files](current-copy-of-files.md)
- [Proving that a moving file has not changed](image-exact-files.md)
- [An oracle for the memory and files of process images](image-oracle.md)
- [Continuing the transfers of a threaded server](image-threaded-transfers.md)
- [A fixed hash for `SO_REUSEPORT` groups of UDP sockets](image-udp-groups.md)
- [Private temporary directories](private-temporary-directories.md)

## Gateways

- [The gateway's core](gateway-core.md)
- [The gateway's event loop](gateway-event-loop.md)
- [Flows of plain UDP](udp-flows.md)
- [UDP floods beyond one core](udp-floods.md)
- [Sharing a gateway's capacity](gateway-admission.md)
- [Reconnect waves](reconnect-waves.md)
- [Moves after a gateway's loss](gateway-loss.md)
- [Upgrading a gateway with its connections](gateway-upgrade.md)
- [Evacuating a gateway to another machine](gateway-evacuation.md)
- [Evacuating UDP flows and outbound connections](evacuation-of-flows-and-legs.md)
- [Evacuating a gateway behind ECMP](shared-addresses.md)
- [Closing a drained gateway's clients](paced-drain.md)
- [Choosing a service's gateways](gateway-affinity.md)
- [Authoritative DNS](dns.md)
- [Cheaper handshakes after a gateway crash](client-handshakes.md)
- [Client socket buffers and the clean close](client-socket-buffers.md)
- [TLS streams without idle buffers](tls-streams.md)
- [A TLS record layer whose state can be exported](tls-record-layer.md)
- [One matcher for listen URLs](listen-matcher.md)
- [Routing each HTTP request](http-request-routing.md)
- [Failures of an HTTP exchange](http-failures.md)
- [The client's address in a forwarded server's HTTP headers](forwarded-headers.md)
- [Fencing a change of a URL's owner](route-fence.md)
- [New clients while a holder has no link](new-clients-without-a-link.md)
- [A gateway that loses its links and its map at once](cut-without-a-map.md)
- [The close reason of a deleted service](deletion-reason.md)
- [One owner for each movable address](movable-address-owners.md)
- [When a UDP port passes to its next owner](udp-owner-changes.md)

## The cost of a message

- [Measuring the cost of a message](cost-per-message.md)
- [The gateway's cost beside HAProxy and nginx](gateway-cost.md)
- [Which link redesign gains most at the fleet's shape](link-designs.md)
- [One link per service, or one per host](host-links.md)
- [Link packets that carry no message](link-overhead.md)
- [Merging the small writes of a link](link-write-merging.md)
- [io_uring for small messages, and epoll for everything else](io-uring.md)
- [The cost of the TLS path](tls-path-cost.md)
- [The cost of the UDP path, and of TLS in release 0.5.0](udp-path-cost.md)
- [An instance's cost for each message, and the stall at production traffic](instance-cost.md)
- [One latency budget, and why capacity did not rise](latency-budget.md)
- [One link for a service's TCP and QUIC clients](link-sharing.md)
- [An instance's cold turns, and the cost of a QUIC broadcast](cold-turns.md)
- [The gateway's profile and roofline](gateway-roofline.md)

## QUIC

- [Which QUIC library](quic-libraries.md)
- [Routing QUIC packets to workers and gateways](quic-routing.md)
- [QUIC input: delivery before the end, and limits on its cost](quic-input.md)
- [Moving QUIC connections to another process](quic-transfer.md)
- [Bounding QUIC memory](quic-memory.md)
- [Patching quinn during the build](quinn-patches.md)
- [Resets of QUIC clients on a lossy path](quic-resets.md)
- [The QUIC fixes of 0.4.0 in Chromium](quic-chromium.md)
- [When a draining gateway may exit](quic-shutdown.md)
- [WebTransport in the gateway](webtransport.md)
- [The cost of QUIC in the gateway](quic-cost.md)
- [The cost of QUIC at the fleet's shape](quic-fleet-cost.md)
- [AF_XDP for QUIC clients](quic-xdp.md)

## The control plane

- [Scheduler: a planner on the leader, with budgets and pacing](scheduler.md)
- [A shutdown is an evacuation with a deadline](shutdown-deadline.md)
- [Placing services by load](host-balance.md)
- [How a control node knows that its disk is current](control-disk-evidence.md)
- [Hedged calls to control nodes](control-failover.md)
- [Gateways with delayed control traffic](control-delay.md)
- [Control nodes under a reconnection storm](control-overload.md)
- [Control throughput and watch fan-out](control-throughput.md)
- [Control at five fleets](control-scale.md)
- [Control in the loss of a zone](control-zone-loss.md)
- [A control node's memory in the soak](control-memory.md)
- [The control node's imports](control-modules.md)
- [Changing the control plane's formats after a release](stored-formats.md)

## Failures and recovery

- [Takeover and restore: what counts as evidence](takeover.md)
- [One policy for deciding that a holder is lost](loss-policy.md)
- [Finishing a move whose source is lost](lost-source.md)
- [The data path of replicas](replica-data-path.md)
- [Choosing between a holder and its replica](replica-control.md)
- [Probes between a holder and its replica](replica-liveness.md)
- [Replicas on a congested network](replica-congestion.md)
- [A move never costs a replica](move-protection.md)
- [The stall and the CPU time of replicated moves](replicated-move-stall.md)
- [A gateway without control asks its peers](peer-routes.md)
- [A replica must show that a gateway reaches it](replica-probes.md)
- [A failover in 150 ms](failover-timers.md)
- [A replica changes its address](replica-readdress.md)
- [Recovering without an operator](unattended-recovery.md)
- [Powering off a host that died with a gateway](fence-command.md)
- [Fencing a lost zone](zone-fencing.md)
- [Repair after the loss of a zone](zone-repair.md)
- [Adopting live holders after a restore](restore-adoption.md)
- [A second process with a node's identity](duplicate-nodes.md)
- [Steps of the wall clock](clock-steps.md)
- [Hung holders](health-checks.md)

## Operations and security

- [Bans, and limits for each client prefix](bans.md)
- [Revisions, trials and rollouts](revisions.md)
- [Starts that find a failed program](failed-programs.md)
- [Finding the imports of a JavaScript file](javascript-imports.md)
- [Judging a build by its clients](judging-revisions.md)
- [Applying thousands of definitions](apply.md)
- [Reloading, and rotating the certificate authority](reload.md)
- [One list of problems, and the stall that gateways measure](truthful-status.md)
- [Alerts](alerts.md)
- [Logs across moves](service-logs.md)
- [Instances that outlive their agent](agent-supervision.md)
- [Keeping instances apart on a host](instance-confinement.md)
- [Identity in certificates, and the cost of a handshake](certificates.md)
- [Revoking keys](key-revocation.md)
- [Node tokens](node-tokens.md)
- [Viewers, matchmakers and templates](roles.md)

## The SDK, the sidecar and the libraries

- [The shape of the SDK](sdk-api.md)
- [How a stream's end reaches the service](stream-endings.md)
- [Isolating clients inside an instance](client-isolation.md)
- [An instance's memory under pressure](instance-memory.md)
- [HTTP requests in services](http-in-services.md)
- [Finishing a service](match-lifecycle.md)
- [A sidecar instead of language bindings](sidecar.md)
- [Backpressure through the sidecar](sidecar-backpressure.md)
- [The lifetime of the sidecar's child](sidecar-child.md)
- [One state machine for the sidecar's child](sidecar-state-machine.md)
- [The sidecar's CPU time for each message](sidecar-cpu-time.md)
- [The CPU time of a forwarded message, against nginx](forward-cost.md)
- [Asynchronous code in the Python and TypeScript libraries](async-libraries.md)
- [Adapters move as process images](adapter-images.md)
- [Adapters for Socket.IO, ws and ASGI](adapters.md)
- [Exact moves under the Node adapters](node-exactness.md)
- [Exact adapters: the sidecar, ASGI and Go](adapter-parity.md)
- [Undeclared state in ASGI and Go, and forced evacuations](undeclared-state.md)
- [Bounded checks of undeclared state in Python and Go](bounded-checks.md)
- [Undeclared state in Node](node-variables.md)
- [Bounding the Node variable checks](node-variable-budget.md)
- [The Node adapters' pause](node-pause.md)
- [ASGI and Go: process images for moves, and a contract for rollouts](asgi-and-go-contract.md)
- [The Go library](go-library.md)
- [The test kit](test-kit.md)
- [Proving that a Node listener can never continue](abandoned-work.md)
- [Replacing a PubSub's connection, and not its methods](redis-connection.md)

## Testing and measuring

- [Baseline](baseline.md)
- [The figures of release 0.1.0](figures-0.1.0.md), [of 0.2.0](figures-0.2.0.md) and [of 0.3.0](figures-0.3.0.md)
- [What the fixes of 0.4.0 cost](figures-0.4.0.md)
- [Attempts at the losses and refusals of Go and ASGI that remain](go-and-asgi-open-losses.md)
- [Full-size runs on one machine](one-machine-runs.md)
- [Production traffic and failures on many machines](fleet-runs.md)
- [The loss of a zone on many machines](zone-loss-fleet.md)
- [What broke at full size](full-size.md)
- [The benchmark harness](benchmark-harness.md)
- [The load generator](load-generator.md)
- [Network faults without netem](network-faults.md)
- [Faults at exact handover steps, on real processes](fault-matrix.md)
- [A history test with overlapping faults](history-test.md)
- [Simulating the production state machines](simulation.md)
- [Coverage-guided fuzzing](fuzzing.md)
- [Which packages the test build optimizes](test-build.md)
- [Finding intermittent test failures](intermittent-failures.md)
- [Two test failures that the clients caused](test-client-races.md)
- [Tests that fail by chance](test-timing.md)

## Bugs

[bugs/](bugs/README.md) has one entry for each fixed or attempted bug, with its cause and its test.
