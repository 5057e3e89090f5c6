# Bugs

- [Requests whose clients had left refused moves](abandoned-requests-refuse-moves.md)
- [An aborted move left an asynchronous `handle_freeze` half done](abort-abandons-freeze-hook.md)
- [A gateway that failed at its start sometimes ended with SIGABRT instead of status 1](abort-at-exit.md)
- [A TypeScript `handleFreeze` that never settled blocked all later moves and replicas](aborted-freeze-hook-leaks-hold.md)
- [An evacuation's last phase could reset the connections that it had moved](address-hook-outlives-its-evacuation.md)
- [An agent without its data overlooked a live holder](agent-overlooks-holder.md)
- [An upgrade of the agents made unchanged programs count as replaced](agent-upgrade-changes-digest.md)
- [One half-closed client blocked an evacuation to a target with a stateful firewall](conntrack-drops-replayed-fin.md)
- [The kept files of a service mixed two databases](previous-directory-mixes-files.md)
- [`apply` failed on an editor's lock file](apply-dangling-link.md)
- [`apply` failed on the metadata files of macOS](apply-macos-metadata.md)
- [`apply` refused a file with over 10,000 merge keys](apply-merge-keys.md)
- [`apply` made a new revision if the file was named with `..`](apply-parent-path.md)
- [A failed `--json apply --wait` printed the document of a success](apply-wait-json.md)
- [A cached ASGI result that is equal in every process refuses moves](asgi-cached-constant-refuses-moves.md)
- [An ASGI move silently changed a random key in a cached function, or one that a loop had stored in libraries' objects](asgi-cached-random-key-changes.md)
- [The ASGI adapter calls a cached `*args` or `**kwargs` function without arguments](asgi-cached-varargs-function-is-called.md)
- [`asgi.call_later` ran its function on copies of the objects](asgi-call-later-runs-on-copy.md)
- [A cancelled `loop.call_later` of an ASGI endpoint runs again after a move](asgi-cancelled-callback-runs-again.md)
- [A move restarted ASGI tasks that were cancelled or had ended](asgi-cancelled-tasks-restart.md)
- [An ASGI response with a relayed `Transfer-Encoding: chunked` header became status 500](asgi-chunked-header.md)
- [An ASGI move silently changed a constant that came from the clock](asgi-clock-values-differ.md)
- [An object of an unchanged module table became a copy if a connection's state held it](asgi-connection-state-forks-object.md)
- [An ASGI move silently reset what an endpoint had changed outside `websocket.state`](asgi-connection-values-are-lost.md)
- [A connection's value that could have no further effect refused every ASGI move](asgi-dead-values-refuse-moves.md)
- [An ASGI move lifted a mute whose deadline started as the current time](asgi-deadline-counts-as-timestamp.md)
- [An ASGI move lost delayed callbacks of built-in methods, and any task beside a `handle_activate` hook](asgi-delayed-work-lost.md)
- [A move arms an ASGI endpoint's disarmed `asyncio.timeout` again](asgi-disarmed-timeout-restarts.md)
- [A failing ASGI shutdown after a move ran the endpoints' `finally` blocks](asgi-failed-shutdown-unwinds.md)
- [A forced ASGI move reverted a variable while its clients stayed connected](asgi-forced-move-hides-lost-variable.md)
- [An ASGI move lifted a deadline in whole seconds or in milliseconds](asgi-integer-deadline-is-reset.md)
- [An ASGI move lost late changes of a large table, and counts that were only logged](asgi-large-table-changes-lost.md)
- [A library's task called an ASGI application outside the holder](asgi-library-task-not-gated.md)
- [The tasks of an ASGI lifespan ran outside the holder during a slow startup or shutdown](asgi-lifespan-task-outside-holder.md)
- [An ASGI move lifted an expiry, and forgot a finished task](asgi-live-values-count-as-dead.md)
- [An ASGI move silently reset local variables that were no plain numbers or strings](asgi-local-objects-are-lost.md)
- [An ASGI move lost four kinds of local variable without a refusal](asgi-local-variables-lost.md)
- [A random instance id in a log format, or a random startup delay, refused every ASGI move](asgi-logged-random-value-refuses-moves.md)
- [A repeated ASGI long poll missed a Redis message of the pause](asgi-long-poll-misses-message.md)
- [An ASGI move restarted a `for` loop around `receive`, and refused a `receive` in a `while` condition](asgi-loop-position-is-lost.md)
- [An ASGI move overwrote a constant table that shared objects with a changed list](asgi-merge-overwrites-constant.md)
- [An ASGI move lost a random constant, cached results, a `SimpleQueue` and a large `bytearray`](asgi-module-state-lost.md)
- [Seven kinds of ASGI module variable reverted in a move](asgi-module-variables-revert.md)
- [One deeply nested JSON message made an ASGI service unmovable](asgi-nested-json.md)
- [An ASGI move lost a delayed task that another task had created](asgi-nested-task-lost.md)
- [An ASGI loop under `asyncio.shield`, or of back-to-back thread calls, refused every move](asgi-periodic-work-refuses-moves.md)
- [An ASGI move lost the job of a worker that sent nothing itself](asgi-queue-worker-loses-jobs.md)
- [An ASGI move replaced a random key, but not the copy that the startup had stored in a library](asgi-random-value-stored-in-library.md)
- [The first ASGI revision with `restarts_ahead` restarted endpoints without their state](asgi-restart-ahead-lacks-state.md)
- [An ASGI restart that waited for a lifespan task stalled a move for 10 s, and then closed its client](asgi-restart-waits-for-lifespan-task.md)
- [An ASGI rollout dropped the end of a long queue](asgi-rollout-drops-queue-backlog.md)
- [An ASGI rollout replaced the new revision's lazily loaded file by the old one's](asgi-rollout-keeps-old-configuration.md)
- [An ASGI rollout gave clients each other's local variables](asgi-rollout-swaps-client-ids.md)
- [An ASGI move silently reset the attributes and scope entries of an endpoint that only sends](asgi-sender-values-are-lost.md)
- [An ASGI move turned a module's `object()` in the state into a copy](asgi-sentinel-becomes-copy.md)
- [An ASGI move skipped the rest of an endpoint's slow start](asgi-slow-start-skipped.md)
- [A send-only ASGI endpoint made a move drop the variables that its cleanup named](asgi-spectator-resets-variables.md)
- [An ASGI startup that fed its worker through a bounded queue did not finish](asgi-startup-blocks-on-bounded-queue.md)
- [An ASGI startup that slept for its own loop's first result did not get it](asgi-startup-misses-first-result.md)
- [An ASGI move silently kept the target's own random values, cached instances and table entries](asgi-startup-values-differ.md)
- [A reference to an ASGI application's `state` object became a copy in a move](asgi-state-back-reference.md)
- [An ASGI move splits an instance that is in both a module's variable and `state`](asgi-state-instance-is-split.md)
- [The declared state of an ASGI application lost slots, private attributes and deletions](asgi-state-loses-attributes.md)
- [An ASGI move lifts a deadline that is infinite, a century ahead, or in monotonic milliseconds](asgi-unusual-deadline-is-lifted.md)
- [An ASGI endpoint that looped on `asyncio.wait` lost the message that it was handling](asgi-wait-loop-loses-message.md)
- [A loop of `wait_for(to_thread(...))` or `gather(to_thread(...), ...)` refused every ASGI move](asgi-wrapped-thread-loop-refuses-moves.md)
- [An ASGI writer task lost the messages that it had taken](asgi-writer-task-loses-messages.md)
- [A background task's change never reached the replica of a service behind the sidecar](background-change-not-checkpointed.md)
- [A backtick in a regular expression hid a Node import, so the policy deployed a replaced module](backtick-hides-import.md)
- [The benchmark excused resets that Splice must not cause](benchmark-excuses-resets.md)
- [A burst of broadcasts with changing recipients reset healthy readers](broadcast-burst-with-changing-recipients.md)
- [A burst of small broadcasts reset healthy readers](broadcast-burst.md)
- [A replica's checkpoint fell inside an asynchronous `handle_freeze` or `handle_drain`](checkpoint-splits-hook.md)
- [Each checkpoint renewed the input quota of a stream behind a slow handler](checkpoints-renew-input-quota.md)
- [The chunk probe made a truncated response look complete](chunk-probe-completes-response.md)
- [After SIGTERM, a close ran after `handle_freeze` in Python and TypeScript, and its changes were lost](close-follows-early-freeze-hook.md)
- [A replicated service got a stream's close before its opening](close-precedes-stream-opened.md)
- [A browser's HTTP/2 request reached the service of another name](coalesced-http2-request.md)
- [A comment made a data file part of a Node program](comment-makes-data-file-a-program.md)
- [Refused requests filled the memory and disk of the control nodes](control-log-size.md)
- [A mere cordon cost the clients of a gateway without control](cordon-ends-redirect.md)
- [One flipped bit made a control node forget its last acknowledged write](corrupt-log-rollback.md)
- [Any later crash reverted a survivor of a halted deployment](crash-reverts-survivor.md)
- [The clients of a crashed forwarded server got a clean end](crashed-server-ends-cleanly.md)
- [The dashboard omitted the stalls of aborted moves](dashboard-aborted-stalls.md)
- [The dashboard forgot a dead gateway's connections at an election](dashboard-forgets-resets.md)
- [The dashboard counted a paused gateway's connections as lost](dashboard-presumed-resets.md)
- [The dashboard served a revoked key during a restore](dashboard-revoked-key.md)
- [The datagrams of an asynchronous handler that is 1 MiB behind are dropped](datagrams-behind-slow-handler.md)
- [A dead target kept a healthy standby out](dead-target-blocks-standby.md)
- [A name server with delayed control traffic denied a new service](delayed-name-server.md)
- [A server learned only after 121 s that a client had left an event stream without chunks](departed-event-stream-client.md)
- [A deposed holder handled another service's request](deposed-holder-unfenced.md)
- [A test counted the dial failures of a deleted service](dial-failures-of-a-deleted-service.md)
- [The name server closed all but 16 concurrent TCP connections](dns-concurrent-tcp-queries.md)
- [A service name with `--via--` resolved to another service's address](dns-gateway-label-in-service-name.md)
- [A drain ended if its gateway was stopped for long](drain-ends-at-expiry.md)
- [An HTTP/3 request that preceded SETTINGS reached another service](early-http3-request.md)
- [After an early status 200, a lost upload ended with a clean close](early-response-hides-lost-upload.md)
- [An election during an outage fenced live holders without agents](election-shortened-outage-timeout.md)
- [An image lost an empty datagram after an aborted freeze](empty-datagram-after-aborted-freeze.md)
- [A new, empty control cluster reset every client before the restore could run](empty-control-cluster.md)
- [After a restore, a host with an empty disk ended the wait for revocations](empty-host-admits-revoked-key.md)
- [A server without namespaces got a client's own `X-Forwarded-For` inside TLS](encrypted-claim-without-namespaces.md)
- [An evacuation counted lost services as moved](evacuation-counts-lost-service.md)
- [An evacuation deployed an overwritten program to an adapter service without an image](evacuation-deploys-adapter-program.md)
- [A forced evacuation deployed the pending revision](evacuation-deploys-pending.md)
- [An evacuation dropped the replica of a terminating holder whose target hung](evacuation-drops-last-replica.md)
- [A replica that was promoted during an evacuation stayed on the evacuated host](evacuation-left-promoted-replica.md)
- [A connection could not return to a machine with a stateful firewall](evacuation-meets-stale-conntrack-entry.md)
- [An evacuation never ended if a replica on the host belonged to a hung holder](evacuation-waited-for-hung-holder.md)
- [An update, or the move of an unreachable holder, deployed a failed build](failed-build-without-rollout.md)
- [A move that the service failed or refused in the pause ended the holder](failed-freeze-kills-holder.md)
- [A replica's failed restore destroyed a holder that was only paused](failed-promotion.md)
- [A revision that failed after a further update was not remembered as failed](failed-revision-not-latest.md)
- [A holder was failed over 2 s after its outage had ended](failover-after-outage-has-ended.md)
- [A failover during a finish skipped the close handlers and `handle_stop`](failover-in-finish-skipped-handlers.md)
- [A failover reset HTTP requests that were a few seconds old](failover-reset-young-upload.md)
- [A Go `Conn`'s methods deadlocked inside hooks and `Context.Call`](go-conn-deadlocks-in-hooks.md)
- [A killed helper process left a service that reset all new clients](killed-helper-leaves-half-dead-service.md)
- [A move lost a DNS answer that was in flight](move-loses-dns-answer.md)
- [A slow network replaced live holders and replicas](slow-network-drops-replicas.md)
- [A finished match's player reached the port's next owner](udp-former-owner.md)
- [The flows of finished matches filled a gateway](udp-former-flows-fill-gateway.md)
- [Two reasons were unreadable](unreadable-reasons.md)
- [An unused key from a machine with a fast clock escaped a revocation of its name](fast-clock-key.md)
- [Agents deleted services' files while a new control cluster waited for its restore](files-deleted-before-restore.md)
- [A finish killed a close handler after 1 s, so `handle_stop` never ran](finish-kills-close-handler.md)
- [A finishing service had no replica, and lost its output without a quorum](finish-was-not-replicated.md)
- [After slow handlers, a replicated service withheld its output for four times their duration](finished-handlers-delay-output.md)
- [A match that finished without control restarted empty if its host then died](finished-match-restarts.md)
- [One flapping gateway kept the services of a dead host down](flapping-gateway-blocked-takeover.md)
- [`--force-new-cluster` waited for the lost members after a reboot](forced-cluster-planned-members.md)
- [SIGTERM stalled a Python or TypeScript service with only synchronous handlers through its copy rounds](forced-drain-stalls-synchronous-service.md)
- [SIGTERM stalled a service for 5 s if its handlers waited for a timer](forced-drain-withholds-awaited-timers.md)
- [A forced evacuation dropped a replica that its holder still needed](forced-evacuation-drops-needed-replica.md)
- [A forced move stalls clients for 5 s if a handler waits for another client's input](forced-move-waits-for-withheld-input.md)
- [SIGTERM interrupted the first asynchronous handler since a move](forced-pause-interrupts-first-handler.md)
- [SIGTERM lost the state of a Python or TypeScript holder whose work outlasted the pause](forced-pause-outlasts-freeze-timeout.md)
- [Idle clients took the descriptors of a `--forward` sidecar's links](forward-descriptor-reserve.md)
- [An instance could empty the agent's files on Linux 5.13 to 6.1](truncation-before-landlock-3.md)
- [`--forward` gave remote clients the trust of loopback](forward-loopback-trust.md)
- [A forwarded server's reset overtook its complete response](forward-reset-overtakes-response.md)
- [A hold that `handle_freeze` took in a forced drain blocked the next checkpoint, in Python and TypeScript](freeze-hook-hold-blocks-checkpoint.md)
- [Moves less than 30 s apart kept an incomplete request open for good](frequent-moves-kept-incomplete-requests.md)
- [A full log pipe stopped an agent, a sidecar or an example](full-log-pipe-blocks.md)
- [A full send buffer dropped the gateway's own response or `close_notify`](full-send-buffer-drops-rejection.md)
- [A protected move's target slept between the slices of a copy that stalled its clients](gated-copy-sleeps.md)
- [A close or reset dropped input that the gateway had already read](gateway-dropped-read-input.md)
- [A gateway that was cut off from control missed a promotion](gateway-misses-promotion.md)
- [A gateway that was cut off from control lost its clients if it missed a redirect of 2 s](gateway-misses-redirect.md)
- [A live gateway was expired or replaced while its holder could not answer control](gateway-removed-without-holders-answer.md)
- [A timer that a goroutine of `HandleActivate` set counted as lost](go-activated-goroutine-timer.md)
- [A plain Go move silently lost a timer that only the first holder's `HandleActivate` set](go-activated-timer-is-lost.md)
- [A Go move lost the replies in a channel whose writer waits for a ticker](go-batch-writer-loses-replies.md)
- [A move of 64 or more Go clients with busy workers lost their requests](go-busy-workers-lose-requests.md)
- [A Go rate limiter, free list or `ready` channel refused moves, and SIGTERM reset all clients](go-channel-idioms-refuse-moves.md)
- [A Go move lost what was in a channel between a handler and its goroutine](go-channel-loses-messages.md)
- [A Go move silently lost a package's channel, a function variable or a timer](go-channels-and-functions-are-lost.md)
- [Other clients' close handlers withheld Go's `HandleConnectionClose`](go-connection-close-starves.md)
- [A Go state's pointer into a constant table refused moves, or made the pause search the whole table](go-constant-table-refuses-moves.md)
- [A Go service lost its last output at a finish, and ended on an error in `HandleAbort`](go-finish-and-abort.md)
- [A forced Go move stalled for 5 s if a handler waited for another event](go-forced-drain-stalls-waiting-handler.md)
- [A forced Go move crashed the holder if a handler was writing to a map](go-forced-move-crashes-holder.md)
- [A forced Go move dropped a timer without a reset, and an expired timer of `HandleActivate` hid a lost one](go-forced-move-drops-timer.md)
- [A forced Go move interrupted handlers that were about to finish](go-forced-move-interrupts-young-handlers.md)
- [A forced Go move missed some locked mutexes, and a surviving client saw half of a change](go-forced-move-misses-mutexes.md)
- [SIGTERM reset an undeclared Go variable, and kept every client connected](go-forced-move-resets-variable-silently.md)
- [A forced Go move silently carried half of an interrupted handler's change](go-forced-move-splits-critical-section.md)
- [A Go move lost a departed client's goroutine, or one that began in the drain](go-goroutine-is-lost.md)
- [A hold hid a Go server's socket feed](go-hold-hides-feed.md)
- [A Go hub that `HandleActivate` starts cost every client in a move](go-hub-resets-clients.md)
- [The idle timer of one hung Go connection made a forced move reset all clients](go-hub-timer-resets-all-clients.md)
- [One client's incomplete requests cost a Go server its state at SIGTERM](go-incomplete-requests-block-moves.md)
- [A Go service handled the input of clients that it had closed or refused](go-input-after-close.md)
- [A Go move is refused for an object that `LocalVariables` names, if an interface also refers to it](go-interface-alias-refuses-moves.md)
- [An idle Go handler's mutex behind an interface resets bystanders in a forced move](go-interface-mutex-resets-bystanders.md)
- [A Go move silently reset the application's data behind an interface](go-interface-values-are-lost.md)
- [A large table hid a locked Go mutex, so a connected client saw half of a change](go-large-table-hides-mutex.md)
- [The search for Go mutexes ends silently on a long path](go-long-list-hides-mutex.md)
- [A Go move dropped the fields beside an embedded `time.Time`](go-marshaler-drops-fields.md)
- [A Go move forked a pointer that a value with `MarshalBinary` shared](go-marshaler-forks-shared-pointer.md)
- [A forced Go move missed a locked mutex behind an interface, and a surviving client saw half of a change](go-mutex-behind-interface.md)
- [The search for Go mutexes outlasted the pause, so SIGTERM lost the state](go-mutex-search-outlasts-sigterm.md)
- [An oversized request left a Go handler blocked in `Read`](go-oversized-request-leaks-handler.md)
- [A Go move lost a player's queued replies, which it took for a shared pool](go-player-queue-counts-as-pool.md)
- [A Go constant with thousands of pointer keys made every move time out](go-pointer-keys-exceed-freeze-timeout.md)
- [A Go move turned a pointer to a package's constant or time zone into a pointer to a copy](go-pointer-to-constant-becomes-copy.md)
- [A move handed the input of a refused or closed QUIC connection to a Go service](go-refused-session-passes-move.md)
- [A Go long poll lost its message in a move, and later handlers overtook it](go-restartable-wait.md)
- [A shared pool of buffers counted as a Go connection's unsent replies](go-shared-pool-counts-as-replies.md)
- [A Go move replaced a time's zone by its offset](go-time-loses-zone.md)
- [A Go move silently reverted map values, late changes and variables named like caches](go-variables-are-lost.md)
- [Go's `Write` succeeded for ever after a client's `STOP_SENDING`](go-write-after-stop-sending.md)
- [One client's download stalled all of a Go server's clients for 5 s in a move](go-write-stalls-activation.md)
- [A pause of 1 s cut the response of a half-closed client](half-close-cuts-response.md)
- [A halted rollout left a restarting service down on the broken build](halted-rollout-strands-service.md)
- [One source's unfinished handshakes closed established HTTP connections](handshake-flood-closes-http.md)
- [A holder that was cut off from control waited for a replica that control had dropped](holder-misses-replica-drop.md)
- [A replicated source panicked if it sent from `handle_io` while its release waited for the replica](hook-after-gated-release.md)
- [A stale gateway gave a new owner's client to the old owner if `Host` differed from the TLS server name](host-header-bypasses-fence.md)
- [Concurrent HTTP/3 requests for the right service were rejected](http3-heads-rejected.md)
- [A hung service stalled another service's request for 10 s](hung-service-stalls-pooled-connection.md)
- [Other services' hung starts cost a terminating holder its state](hung-starts-block-moves.md)
- [A hung target that got no spare was not retried](hung-target-without-spare.md)
- [The idle timeout truncated a finished response for a slow reader](idle-timeout-truncates-response.md)
- [A deletion ignored the condition in its body](ignored-request-body.md)
- [Incomplete messages of clients kept a service from moving](incomplete-messages-blocked-moves.md)
- [After a disaster, `splice init` kept the lost control nodes in an unedited `operator.toml`](init-keeps-lost-control-addresses.md)
- [A repeated `splice init` overwrote an edited `operator.toml`](init-overwrites-operator-file.md)
- [A holder that reached only control still beat its replica in three cases](isolated-holder-kept-service.md)
- [A host that kept only control during a move got the service](isolated-host-wins-in-move.md)
- [Services without agents ignored `--concurrency`](join-ignores-concurrency.md)
- [Moves of services without agents ignored `max_active_moves` and `max_moves_per_gateway`](joins-ignore-budgets.md)
- [With `--json`, a malformed command line printed no document](json-usage-error.md)
- [A control node that had missed a revocation served the revoked key](lagging-node-revoked-key.md)
- [An inventory above 8 MiB blocked an adoption](large-inventory.md)
- [A late CA file made an instance trust a retired root again](late-ca-file.md)
- [The simulator's oracles accepted slow and needless failovers](lax-failover-oracle.md)
- [A link outage of 40 s reset a partly delivered HTTP request](link-outage-resets-request.md)
- [The death of a log relay destroyed its service](log-relay-death.md)
- [A log's rotation lost lines](log-rotation-loses-lines.md)
- [A long `TMPDIR` kept a sidecar service from starting](long-temporary-directory-stops-sidecar.md)
- [An accepted removal of a control node destroyed the quorum](member-removal-quorum.md)
- [A gateway that missed the announcements of a reused address stalled for 15 s more](missed-address-announcement.md)
- [A timestamp of `performance.now()` or another monotonic clock is wrong after a move](monotonic-timestamps-change.md)
- [A mount whose path is not UTF-8 kept an agent from starting instances](mount-path-blocks-starts.md)
- [A move of a finished service dropped the replica that held its last output](move-after-finish-dropped-replica.md)
- [One host's death around a move destroyed a replicated service](move-drops-replica.md)
- [Frequent moves deferred the close of a failed, paused stream for good](moves-deferred-close-of-paused-stream.md)
- [A new service made a cancelled policy round unfinished again](new-service-reopens-cancelled-round.md)
- [Every client of a Node service ran with the last user's `AsyncLocalStorage` store](node-async-store-leaks.md)
- [A move of many connections did not compare all captured variables](node-captured-variables-are-skipped.md)
- [A Node move restarts a module's cleared interval or ended loop](node-cleared-interval-restarts.md)
- [Close listeners got other events than on the stock frameworks](node-close-events-differ.md)
- [The TypeScript library handled the input of clients that the service had closed](node-closed-input-is-handled.md)
- [One faulty Socket.IO client blocked every unforced move](node-closed-session-blocks-moves.md)
- [A move silently changed several kinds of declared value](node-declared-values-change.md)
- [The Node adapters dropped a complete request whose client left during a drain](node-drain-drops-complete-request.md)
- [One slow handler stalled all new requests in a move of a TypeScript service](node-drain-stalls-requests.md)
- [Timers and `once` listeners that had ended ran again on the target](node-ended-timers-run-again.md)
- [A Node service that exited after `finishService` lost its output](node-exit-loses-output.md)
- [A Node adapter loses replies to messages that a TCP FIN directly follows](node-fin-loses-replies.md)
- [A forced move closed clients whose handlers blocked nothing, and an error in `handleAbort` ended the holder](node-forced-move-interrupts-young-handlers.md)
- [SIGTERM lost messages of a declared subscription](node-forced-move-loses-messages.md)
- [A forced move rolled shared state back for clients that stayed connected](node-forced-move-rolls-back-shared-state.md)
- [A forced Node move kept its clients although it had not scanned all variables](node-forced-move-skips-unscanned-variables.md)
- [A TypeScript handler that awaited its own stream's `handleWritable` hung for good](node-handler-awaits-writable.md)
- [A change of `socket.handshake` during a move rolled back](node-handshake-rolls-back.md)
- [A harmless `then` on a long-lived promise refuses a Node service's moves](node-harmless-promise-refuses-moves.md)
- [A move reverted functions, promises, signals, references and properties on Socket.IO's objects](node-hidden-state-reverts.md)
- [Several parts of `node:http` and `ws` differed from the stock server](node-http-differs-from-stock.md)
- [A Node move loses the first change of a large table that follows its scan](node-late-table-change-is-lost.md)
- [A move closed the clients whose connection listener awaited a module's `sleep`](node-listener-awaits-module-timer.md)
- [A timeout from a chained game loop was lost in a move](node-loop-timeout-is-lost.md)
- [The ws adapter discarded a message that crossed the server's Close frame](node-message-crosses-close-frame.md)
- [A Node move stopped a loop that starts after a module's delay](node-module-delay-never-resolves.md)
- [A module's fired timeout changed the moved state again](node-module-timeout-repeats-its-effect.md)
- [A module's fired timeout repeats its changes outside `state` after a move](node-module-timeout-repeats-other-changes.md)
- [A module's timeout that filled a local variable through a call did not run on the target](node-module-timeout-skips-local-variable.md)
- [An unforced move ignored the cause that `findMoveBlocker` returned](node-move-ignores-blocker.md)
- [A Node adapter's move made a frozen object writable](node-move-unfreezes-objects.md)
- [A move removed the password check of a Socket.IO namespace](node-namespace-loses-middleware.md)
- [A listener of `new_namespace` reset the restored state](node-new-namespace-resets-state.md)
- [One request with a UTF-8 header or path ended a Node service](node-non-ascii-header-ends-service.md)
- [A move lost a promise that a listener had not returned, once it was 5 s old](node-old-promise-is-lost.md)
- [A Node move resets the contents of built-in objects](node-opaque-objects-are-reset.md)
- [The checks of a Node move exceeded the freeze timeout with 8,000 connections](node-pause-with-many-connections.md)
- [One message with the key `__proto__` made a Node service unmovable](node-proto-key-blocks-moves.md)
- [A Node move replaces a module's random value](node-random-constant-changes.md)
- [A move let the input of a closed QUIC connection reach a TypeScript service](node-refused-session-moves.md)
- [A removed channel returned after a move](node-removed-channel-returns.md)
- [A module's repeated timeout stopped a game loop on `timers`](node-repeated-timeout-clears-moved-timer.md)
- [The undo of a module's repeated timeout also undid the writes of `handleActivate`](node-repeated-timeout-undoes-activation.md)
- [A move returned a connection to its login listener or login loop](node-replaced-listener-reverts.md)
- [Changes to Fastify's request and to private fields of a request's objects were lost](node-request-state-is-lost.md)
- [A Node response hung after its first `drain`](node-response-hangs-after-drain.md)
- [A restartable wait outlived its request, and let later handlers overtake it](node-restartable-wait-races.md)
- [A Node move crashed a target whose startup fills an object of `state` and then freezes it](node-restored-freeze-crashes-target.md)
- [A rollout removed the permission check of connected Socket.IO clients](node-rollout-drops-packet-middleware.md)
- [A Node move restarts a module's second `sleep` in full](node-second-sleep-restarts.md)
- [A standby handled every message since its start again](node-standby-replays-messages.md)
- [A reference to `state` becomes a copy in a Node move without `parts`](node-state-reference-forks.md)
- [An adapter stopped without waiting for its listeners](node-stop-does-not-await-listeners.md)
- [A TypeScript service could not learn of `STOP_SENDING`](node-stop-sending-is-not-reported.md)
- [Bytes vanished from the middle of a `createWebSocketStream`](node-stream-drops-buffered-input.md)
- [A target's module took jobs from a Redis queue before the move was refused](node-target-takes-queue-jobs.md)
- [The TypeScript test kit passed a `markDirty` that precedes an await and the change](node-test-kit-misses-early-mark.md)
- [`ServiceTester.startProgram` passed a program with an empty snapshot](node-test-kit-skips-comparison.md)
- [A module's repeated timeout wipes a typed array in `state`](node-timeout-undo-misses-buffers.md)
- [The target gave timers the deadlines of other timers](node-timers-are-mismatched.md)
- [After a move, the buffer of a typed array held the whole snapshot](node-typed-array-exposes-snapshot.md)
- [A changed variable was lost if the sample missed it](node-variables-are-sampled.md)
- [A withheld Redis consumer blocked the connection listeners that shared its client](node-withheld-consumer-blocks-shared-client.md)
- [A long poll that had taken its message lost it in a move](node-woken-long-poll-loses-message.md)
- [A move lost the answers of DNS queries, compressions and promises from a loop's body](node-work-is-not-awaited.md)
- [An instance dropped a root that it had taken from its file](old-announcement-removes-root.md)
- [A disk from when a control node was the only member accepted writes before the others called](old-disk-accepts-writes.md)
- [A disk from before the cluster grew started a second control cluster](old-disk-fork.md)
- [Another protocol with the identifier `h3` lost streams](other-protocol-under-h3.md)
- [A slow handler or hold stalled a replicated service repeatedly, or for good](overdue-checkpoint-stalled-service.md)
- [Timers that expired during a failover or a pause fired in the order of their keys](overdue-timers-reordered.md)
- [`--close-over` reset a forwarded request after 0.1 s](paced-drain-resets-forwarded-request.md)
- [The gateway discarded a closed client's input while its service had paused the stream](paused-input-timed-out.md)
- [A leader that paused repeatedly never replaced a dead host](pausing-leader-blocked-takeover.md)
- [The reshuffle policy deployed an overwritten module without a canary](policy-deploys-replaced-module.md)
- [A policy that readdresses never changes a replica's address](policy-keeps-replica-address.md)
- [A policy move that waits for the replica's lock fails an evacuation and delays a terminating holder](policy-move-blocks-evacuation.md)
- [The reshuffle policy moved services onto a host that was about to power off](policy-moves-onto-stopped-host.md)
- [The policy discarded a replica that it could not replace](policy-releases-irreplaceable-replica.md)
- [A new service kept its address for almost two intervals of the policy](policy-skips-new-services.md)
- [The reshuffle policy silently left addresses unchanged](policy-stops-silently.md)
- [Under the policy, an address could last almost two intervals](policy-two-intervals.md)
- [A promoted replica never reported the finish that it continued](promoted-replica-never-reported-finish.md)
- [A forwarded nginx no longer trusted the PROXY header](proxy-header-source.md)
- [The limits for each prefix did not count UDP flows](prefix-limits-ignored-udp.md)
- [An aborted step of a move continued in Python if a hook suppressed its cancellation](python-aborted-step-continues.md)
- [A Python long poll that other code had answered still took a message](python-answered-long-poll.md)
- [Python handled input of a stream or connection that the service had closed](python-closed-stream-input.md)
- [A Python service that exited right after `finish_service` lost its output](python-exit-after-finish.md)
- [SIGTERM stalled a Python service's clients for 5 s, and then closed some](python-forced-drain-stalls-waiting-handlers.md)
- [SIGTERM and `--force` interrupted Python handlers that blocked nothing](python-forced-move-interrupts-young-work.md)
- [A forced move could take a Python snapshot inside `context.call`](python-forced-snapshot-splits-call.md)
- [An error in `handle_abort` ended a Python service](python-handle-abort-error.md)
- [A Python handler that awaited its own stream's `handle_writable` hung for good](python-handler-awaits-writable.md)
- [After `wait_restartable`, a stream's later Python handlers overtook its request handler](python-handlers-overlap-after-wait.md)
- [A Python service could not learn that a QUIC client had stopped reading](python-is-not-told-of-stop-sending.md)
- [Python's test kit passed a handler that marked a part before an await and changed it afterwards](python-kit-misses-early-mark-dirty.md)
- [The shared Redis subscriber never noticed a silently dead connection](python-redis-ping-bypassed.md)
- [Two readers of one Redis channel swapped their backlogs in a move](python-redis-readers-swap-backlogs.md)
- [A forced move handed the streams of a refused WebTransport session to a Python service](python-refused-session-passes-forced-move.md)
- [A standby's Redis subscription overflowed while it waited, and was dead after the move](python-standby-subscription-overflows.md)
- [Frequent new Redis subscriptions aborted every move, so that SIGTERM lost the state](python-subscription-changes-defeat-moves.md)
- [A Redis message that `wait_for` returned could be lost in a move](python-subscription-wait-for.md)
- [An error in a `TaskGroup` left a Python request without an answer](python-task-group-error.md)
- [A quarantine of the only remaining host delayed a takeover by up to 10 minutes](quarantine-blocked-takeover.md)
- [Queued broadcasts lengthen a move's pause](queued-broadcasts-lengthen-pause.md)
- [Queued events ran before an asynchronous `handle_abort` had undone `handle_freeze`](queued-events-overtake-abort-hook.md)
- [A queued rollout took a service back from a newer revision](queued-rollout-reverts.md)
- [A busy QUIC client that silently waits for credit for a larger message never gets it](quic-busy-client-withheld-credit.md)
- [A QUIC close code was not sent while the congestion window was full](quic-close-code-lost.md)
- [Datagrams starved the streams of a congested QUIC connection](quic-datagrams-starved-streams.md)
- [A QUIC download starved another stream of its connection](quic-download-starved-stream.md)
- [`finish_connection` discarded an acknowledged upload behind a clean close](quic-finish-discarded-upload.md)
- [`finish_connection` dropped the reset of a stream](quic-finish-dropped-reset.md)
- [A QUIC client's fragments behind gaps escape the gateway's memory budget](quic-fragments-escape-budget.md)
- [About 16 full, paused QUIC streams block their connection's other streams](quic-many-paused-streams.md)
- [A paused QUIC stream blocked the other streams of its connection](quic-paused-stream-blocked-connection.md)
- [Backpressure on a QUIC stream failed its connection](quic-paused-stream-too-many-gaps.md)
- [A QUIC stream keeps the capacity of its reassembly index outside the gateway's memory budget](quic-reassembly-capacity.md)
- [A failed path validation left a stale loss timer, and all of quinn's assertions were off to hide it](quic-stale-loss-timer.md)
- [A gateway's pause closed a QUIC connection with `backlog_overflow`](quic-stream-burst-overflow.md)
- [A QUIC client with 225 to 255 open streams could never open another](quic-stream-limit-never-reopened.md)
- [A QUIC client that acknowledged nothing grew a gateway without bound](quic-unacknowledged-control-frames.md)
- [A QUIC client that waited for credit for a whole message hung](quic-withheld-credit.md)
- [A viewer could read an environment value that an error of `snapshot` or `restore` quoted](reason-shows-environment.md)
- [Rebalancing discarded a replica while no process could start](rebalancing-releases-replica.md)
- [After a gateway's crash, a redirecting source kept a lock that the service's next instance needed.](redirect-blocks-next-instance.md)
- [A source stopped redirecting while a gateway without control still had clients](redirect-ends-early.md)
- [After a gateway's crash, a service without agents lost its state at SIGTERM.](redirect-leaves-no-standby.md)
- [After a gateway's crash, an evacuated host could not be removed without force.](redirect-prevents-host-removal.md)
- [After a gateway's crash, redirecting sources delayed the signals of a host's shutdown.](redirects-delay-shutdown.md)
- [SIGHUP installed an expired certificate](reload-installs-expired-certificate.md)
- [A broken public certificate replaced, or won over, a valid one](broken-certificate-wins.md)
- [Five small faults at the gateway's ports](gateway-conformance.md)
- [The removal of a control node missed a key that it had got by a reload](reloaded-control-key.md)
- [`host remove` freed a shared address that stayed on the removed host](removed-host-keeps-address.md)
- [A repeated join lost the launch that it had committed](repeated-join.md)
- [A repeated revocation or change of members acted again despite its idempotency key](repeated-revocation.md)
- [Revoking a gateway's replaced key ended the gateway](replaced-gateway-key.md)
- [With a replica, SIGTERM closed the streams of young Python and TypeScript handlers](replica-defeats-forced-drain.md)
- [Control chose between holder and replica without asking whom the gateways reach](replica-query-ignored-gateways.md)
- [A replica was reported in sync although its program had failed to restore the state](replica-ran-failed-program.md)
- [`service restart` discarded a replica that was in sync](restart-discards-replica.md)
- [`service restart` during a granted move discarded a replica in sync](restart-in-move-discards-replica.md)
- [`service restart` of a replicated service deployed no replaced program, and hid a failed deployment](restart-keeps-replaced-program.md)
- [A service's own `PATH` hid its program](service-path-hides-program.md)
- [A restarted gateway encrypted tickets with an almost expired key](restarted-gateway-uses-expiring-ticket-key.md)
- [After a restore without the holder's agent, the next move deployed the backup's revision](restore-assumes-revision.md)
- [A restore could not adopt a holder whose host had changed its pool](restore-changed-pool.md)
- [A restore discarded the replica of a holder that had died with the control majority](restore-discards-replica.md)
- [A restore dropped the cordons and drains of nodes that had already registered](restore-drops-cordon.md)
- [A restore dropped a reshuffle policy that named a deleted service](restore-drops-policy.md)
- [A restore made waiting standbys exit](restore-ends-standbys.md)
- [A forced restore during an adoption succeeded without reading its file](restore-ignores-file.md)
- [After `--force-new-cluster`, a canary that died in the outage restarted on its bad revision for good](restore-keeps-dead-canary.md)
- [A repeated restore lowered the map version, and never finished](restore-lowers-version.md)
- [A restore deleted the services of a gateway group that was newer than the backup](restore-new-group.md)
- [A restore turned a newer host's service into an external one, and its agent then killed it](restore-new-host.md)
- [A restore ended the drain of an expired gateway, and reverted the policy's halt](restore-omits-safeguards.md)
- [After a restore, gateways no longer forwarded the packets of established QUIC connections](restore-quic-forwarding.md)
- [A rollback to 0.4.0 reset a silent QUIC client](rollback-resets-silent-quic-client.md)
- [A restore started the revision before the backup's running one](restore-reopens-trial.md)
- [A restore repeated a finished drain, and closed every client of that gateway](restore-repeats-drain.md)
- [A restored service waited for a gateway that had been replaced long before](restore-replaced-gateway.md)
- [A restore undid revocations that the same cluster had acknowledged](restore-revives-credentials.md)
- [A key that was revoked after the backup worked until an agent had answered the restore](restore-revoked-key.md)
- [A restore into a new cluster gave a newer service's clients to a deleted one](restore-shadows-service.md)
- [A restore fenced a live holder whose host was cut off from control](restore-silent-holder.md)
- [A forced restore skipped two services that had swapped URLs](restore-swapped-urls.md)
- [A disaster restore waits for `--force` if the host of a newer service is dead](restore-waits-for-dead-host.md)
- [`restore` failed if an external service had no instance](restore-waits-for-external.md)
- [The end of a partition fenced a live holder whose standby returned first](returning-standby-fenced-holder.md)
- [A revocation by name missed an unused key from the same second](revocation-issue-time.md)
- [A revoked key worked if no node answered a disaster restore in 15 s](revoked-key-without-nodes.md)
- [After a rotation of the authority, a control node's restart counted as a reboot](rotation-loses-mark.md)
- [A rotation of the authority made a revoked, unused key valid again](rotation-revives-key.md)
- [A rotation of the authority by the manual stranded a holder that was cut off or paused](rotation-strands-silent-holder.md)
- [A second kill of the holder within 60 s discarded a replica in sync](second-kill-discarded-replica.md)
- [A second restore made a replaced revision pending](second-restore-revision.md)
- [A Rust service that sent between its snapshot and its release ended, with all its state](send-in-pause-ends-holder.md)
- [The stop timeout killed a server during its final save](final-save-interrupted.md)
- [A rolling update replaced the holder with pods that could not join](unjoined-pod-counts-as-ready.md)
- [A shutdown abandoned a target that would have been ready in time](shutdown-abandons-slow-target.md)
- [`agent --stop-instances` exited with 0 after the loss of a hung holder](shutdown-hides-hung-holder.md)
- [`agent --stop-instances` exited with 0 after a replicated service had lost both instances](shutdown-hides-loss-of-replicated-service.md)
- [A gateway gave up acknowledged input at `shutdown_ms`](shutdown-hides-lost-input.md)
- [`agent --stop-instances` exited with 0 after it had lost services](shutdown-hides-lost-service.md)
- [The exit status of a shutdown misjudged a holder that had lost contact with its replica](shutdown-misjudges-lost-replica.md)
- [`agent --stop-instances` left behind an instance that survived its one signal](shutdown-misses-late-holder.md)
- [`agent --stop-instances` exits with 0 if a holder dies before it gets SIGTERM](shutdown-misses-loss-before-signal.md)
- [A shutdown lost the services that waited for a move budget](shutdown-outlasts-budget.md)
- [A shutdown lost most services whose starts competed for a core or a disk](shutdown-overloads-target-host.md)
- [A shutdown promoted a replica on a faulty host, although the holder could have moved](shutdown-promotes-faulty-replica.md)
- [A shutdown promotes a replica whose restore fails, if the target waits for that replica's lock](shutdown-promotes-replica-for-lock.md)
- [A host was quarantined because its shutdown had ended a starting target](shutdown-quarantines-host.md)
- [A shutdown lost a replicated service that `kill -9` would have kept](shutdown-releases-last-replica.md)
- [SIGTERM reset a pooled request that the gateway had just passed on](shutdown-resets-pooled-request.md)
- [`agent --stop-instances` destroyed services whose wrapper catches SIGTERM](shutdown-signals-wrapper.md)
- [One hung start made a shutdown lose a service](shutdown-waits-for-hung-target.md)
- [A second SIGKILL of the process behind a sidecar discarded its replica](sidecar-hides-kill-of-child.md)
- [After a move, a library did not know a QUIC stream's connection](sidecar-moved-stream-has-no-connection.md)
- [A shutdown or evacuation waited behind a rollout](sigterm-behind-rollout.md)
- [A veto or a slow restore made SIGTERM destroy a service](sigterm-move-never-forced.md)
- [Requests to a paused holder got 502 after a minute, not 504 after 10 s](silent-holder-gives-no-504.md)
- [A live holder without an agent was fenced for a target that was silent too](silent-target-counted-as-replacement.md)
- [Hosts that shut down together moved their services onto each other](simultaneous-shutdowns.md)
- [Holders that got SIGTERM together overloaded their target host, and all were lost](simultaneous-signals-overload-target.md)
- [A precautionary spare target lost a service in a shutdown without a fault](spare-target-loses-healthy-service.md)
- [A service found outdated files after a failover or takeover](stale-files-return.md)
- [A standby that returned just after an election fenced its live holder](standby-after-election-fenced-holder.md)
- [Status 421 broke an HTTP/2 session with a reduced header table](status-421-table-size.md)
- [An instance that had lost control never learned a new address or root](stranded-instances.md)
- [A waiting standby missed new control nodes and a new authority](stranded-standby.md)
- [A burst of short QUIC streams behind slow handlers closed a healthy connection](stream-burst-closes-connection.md)
- [A plain move ran `handle_open` after `handle_freeze`, and lost its changes](stream-open-follows-freeze-hook.md)
- [After an aborted forced move, Python ran `handle_open` before `handle_connection_open`](stream-opens-before-withheld-connection.md)
- [Most of the gateway's suspected resets and memory growth showed no broken promise](suspected-gateway-resets-and-growth.md)
- [Four suspected losses and hangs did not reproduce, or are stated limits](suspected-losses.md)
- [Three observations about operators' commands showed no broken promise](suspected-operator-leads.md)
- [TCP clients with ordinary traffic stayed stalled after their holder's pause](tcp-stall-after-pause.md)
- [An update of labels took a match out of its template](template-label-removed.md)
- [A template literal hid a Node import, so the policy deployed a replaced module](template-literal-hides-import.md)
- [A template gave a match another service's port](template-port-in-use.md)
- [An exit at the termination timeout counted as a crash, and discarded the replica](termination-counts-as-crash.md)
- [Three test kits passed an ignored removal of a part, and Go's passed a `MarkDirty` before an `Await`](test-kits-miss-part-bugs.md)
- [A replica took two short outages for one long silence, and deposed a healthy holder](two-outages-counted-as-one-silence.md)
- [A plain move ran a TypeScript `handleClose` after `handleFreeze`, and lost its changes](typescript-close-follows-freeze-hook.md)
- [`rollout undo` skipped a program that an evacuation or a restart had deployed](undo-after-evacuation.md)
- [After a restore, `rollout undo` reverted an older deployment of another service](undo-after-restore.md)
- [After one move during a rollout, `rollout undo` left the rollout running](undo-after-single-move.md)
- [An undo succeeded while the undone revision went everywhere](undo-misses-queued-services.md)
- [An undo reverted an older deployment of another service](undo-reverts-older-deployment.md)
- [Two unreachable holders without agents were never moved](unreachable-external-holders-never-moved.md)
- [Without a replica, a target that died at its activation lost the state](unreplicated-target-death.md)
- [An update during the first start was reported as running, and was not](update-during-first-start.md)
- [A successor with a slightly too low descriptor limit dropped idle HTTP connections](upgrade-descriptor-limit.md)
- [A connection whose destination was unlisted missed its gateway's new listener](unlisted-connection-misses-new-listener.md)
- [An upgraded gateway forgot the ticket keys of an earlier control leader](upgrade-loses-ticket-keys.md)
- [One client's waiting requests made a service unmovable, so that SIGTERM destroyed its state](waiting-requests-exceed-snapshot.md)
- [Chromium reported some clean WebTransport closes as errors](webtransport-clean-close-failed.md)
- [A timer that a forced move withheld fired after its cancellation, in Python and TypeScript](withheld-timer-fires-after-cancellation.md)
- [The `ws` adapter lost the last text reply before a client's Close frame](ws-reply-before-close-is-lost.md)
- [A queued move took the slot for which an evacuation had released a replica](move-takes-evacuated-replicas-slot.md)
- [After the loss of a zone, redirecting sources held the memory that replicas waited for](redirects-hold-memory.md)
- [A follower that applied a proposal late set its clock back, which revived expired tokens](late-proposal-sets-clock-back.md)
- [An agent without a free descriptor cut its instances off from control](agent-without-descriptors-mutes-instances.md)
- [Behind ECMP, an uncordon left outbound connections off, and a predecessor reset moved QUIC clients](shared-address-evacuation-leftovers.md)
- [Another process's descriptors in flight killed a forwarded server](descriptors-in-flight.md)
- [The agent read an instance's launch file without a limit](unbounded-launch-file.md)
- [With the shipped unit, an evacuation stopped at the first client of port 443](shipped-helper-cannot-import-low-ports.md)
- [`status` said that a spare gateway was shutting down](spare-gateway-is-listed-as-problem.md)
- [The first start of an adapter turns its temporary files into the host's (open)](adapter-first-start-hides-files.md)
- [An adapter's rollout continued its clients on an empty directory](adapter-rollout-abandons-files.md)
- [A public address ended up on no machine, or on two](address-on-no-machine-or-two.md)
- [A map that lacked an admission made a healthy gateway exit](admitted-key-refused-by-stale-map.md)
- [While only its agent was down, a server's restart gave its files up at once](agent-outage-gives-files-up.md)
- [A restarted agent marked the holder's files as outdated](agent-restart-outdates-live-files.md)
- [A stopping agent removed a running server's directory](agent-stop-removes-working-directory.md)
- [`asgi.run` dropped buffered file output at its exit](asgi-exit-drops-buffered-files.md)
- [Under the ASGI adapter, a shared Redis listener got no message](asgi-shared-listener-gets-nothing.md)
- [An ASGI startup that awaited a Redis message hung](asgi-startup-awaits-redis-message.md)
- [An automatic rollback restarted healthy unmodified servers empty](automatic-rollback-is-forced.md)
- [A ban was accepted beside gateways of 0.4.0 just after an election](ban-beside-unheard-gateway.md)
- [Without namespaces, a message of 788 to 791 bytes was reset as TLS](binary-protocol-reset-as-tls.md)
- [One blocked uploader failed an evacuation, or kept it from ending](blocked-uploader-cannot-be-imported.md)
- [After a move, Java could not see or kill its children](child-start-time-changes.md)
- [A forced move failed after `chroot`](chroot-fails-forced-move.md)
- [A drain, or a reload that changed `bind_wildcard`, reset clients whose `connect` had succeeded](closing-listener-resets-connecting-clients.md)
- [Two concurrent evacuations both said "can be powered off", and one of those gateways had the clients](concurrent-evacuations-fill-an-empty-gateway.md)
- [A burst of connections to an unmodified server reset accepted clients](connection-burst-resets-clients.md)
- [A move dropped the start of a corked datagram](corked-datagram-loses-start.md)
- [A process's CPU time goes back to 0 in a move](cpu-time-restarts.md)
- [At the descriptor limit, a killed worker's stream ended cleanly](crash-at-descriptor-limit.md)
- [One datagram opened a server's private UDP port on its host](datagram-opens-private-udp-port.md)
- [An adapter lost its files in a shutdown or an unforced evacuation that reported success](declared-transfer-leaves-files.md)
- [A move dropped an unaccepted connection that had been reset](deferred-connection-hides-reset-one.md)
- [Mappings of deleted files got wrong or separate copies](deleted-file-copies.md)
- [A server's replies to a departed client truncated that client's upload](discarded-replies-truncate-upload.md)
- [A restore adopted a grant that its source had already aborted](empty-cluster-discards-abort.md)
- [A move truncated the unread input of a client that had reset](ended-connection-loses-input.md)
- [A child's exit or a `dup2` ended other threads' calls, without a move](engine-interrupts-running-threads.md)
- [Under a root agent, the engine acted with root's rights for a server that had dropped them](engine-lends-root-rights.md)
- [The end of a final save to an outbound connection was discarded](exit-truncates-outbound-output.md)
- [After a move, an exposed port answered for another service](exposed-port-answers-for-other-service.md)
- [A failed program directory still started for a service with another entry script](failed-directory-under-other-script.md)
- [A failover right after a move restored a stale part](failover-restores-stale-part.md)
- [A short partition fenced a holder whose restart was then withheld](fence-before-withheld-start.md)
- [A fenced target's late confirmation cost a recalled source its state](fenced-target-confirmation-discards-state.md)
- [A forced move on one host started a second server on the same files](forced-move-precedes-final-save.md)
- [A forced rollout lost the final save of a server whose files were outside the agent's directory](forced-rollout-overwrites-final-save.md)
- [A client's own `X-Forwarded-For` reached a forwarded server](forged-address-on-raw-urls.md)
- [The freeze timeout could not end an image's pause](freeze-timeout-cannot-end-image-pause.md)
- [A Go rollout wrote a removed field into an embedded struct](go-removed-field-overwrites-embedded.md)
- [A Go revision could not remove a field that shared a pointer with a later one](go-removed-field-shares-pointer.md)
- [A half-closed outbound connection never got its keepalive options](half-closed-connection-lacks-keepalive.md)
- [A finished upload refused moves until a half-closed server had read it](half-closed-upload-refuses-move.md)
- [A hung program behind the sidecar lost its replica after 5 s](hung-child-loses-replica.md)
- [An idle QUIC connection delayed a forwarded server's restart by 5 s](idle-connection-delays-restart.md)
- [The move of an idle Redis was refused as too busy](idle-image-refused-as-busy.md)
- [With `tcp_notsent_lowat`, an evacuation reset slow readers and reported success](import-exceeds-notsent-lowat.md)
- [A move dropped TCP input behind an urgent byte](input-behind-urgent-byte.md)
- [One service's exits reversed a finished rollout on all services](late-exits-are-miscounted.md)
- [Ten resets on one service reversed a finished rollout](late-resets-halt-rollout.md)
- [After a short pause, an evacuation's target refused a batch for 30 s](late-syn-blocks-import.md)
- [A long error message left its move granted for good](long-reason-blocks-moves.md)
- [A server that listened only on loopback took public clients for local ones](loopback-listener-trusts-public-clients.md)
- [A scraper's idle connection refused every move](metrics-scraper-blocks-moves.md)
- [A move dropped ACLs, inode flags, reserved space and the host name](move-drops-file-attributes.md)
- [A move turned the reset of an outbound connection into a clean end](move-ends-aborted-upload-cleanly.md)
- [A move took memory that nobody had counted, and shared memory counted many times](move-exhausts-memory.md)
- [After a move, closed outbound connections used up the limit](move-leaks-closed-outbound-connections.md)
- [A move lost a deleted open file on NFS](move-loses-deleted-file-on-nfs.md)
- [A move lost the first answer to a server's datagram](move-loses-first-udp-answer.md)
- [A completed move rolled back synced writes](move-rolls-back-mapped-writes.md)
- [An evacuation succeeded although the moved IPv6 address was dead](moved-ipv6-address-fails-duplicate-detection.md)
- [Moves kept every file that a server had ever deleted](moves-fill-the-disk.md)
- [A move to release 0.5.0 broke a server's `/splice-host` paths](old-target-drops-alias-paths.md)
- [An operation showed no lost state although its canary had restarted empty](operation-omits-lost-state.md)
- [A connection to another program was answered by the calling server](outbound-connection-reaches-caller.md)
- [After a failed program had overwritten a script, a crashed service stayed down](overwritten-program-has-no-copy.md)
- [The engine replaced a server's own `SO_REUSEPORT` program](own-reuseport-program-replaced.md)
- [A Node subscription to `*` got other services' markers](pattern-gets-foreign-markers.md)
- [The gateways' peer port accepted revoked keys](peer-port-accepts-revoked-key.md)
- [One server's pipes blocked the moves of a whole host](pipe-limit-blocks-moves.md)
- [A power loss just after a move zeroed files that were synced long before](power-loss-after-move.md)
- [A bad program kept being deployed if its rollout had also changed a variable](program-with-revision-is-not-failed.md)
- [Many threads, or many descriptors of one inode, made the pause quadratic](quadratic-pause.md)
- [A move changed rare kinds of state](rare-descriptor-state-changes.md)
- [A move stepped `CLOCK_MONOTONIC_RAW`](raw-clock-steps.md)
- [A host's reboot after an upgrade in place kept its services down](reboot-fails-deployed-program.md)
- [A reboot unmounted a shared path under a running server](reboot-unmounts-shared-path.md)
- [A rollout that changed the Redis password repeated messages](redis-password-repeats-messages.md)
- [The replies to UNSUBSCRIBE and PING overtook messages, which were then lost](redis-replies-overtake-messages.md)
- [A lost Redis subscription left a silent gap](redis-reset-is-hidden.md)
- [A removed `udp://` URL cut an instance of 0.4.0 off from control](removed-udp-url-cuts-off-instance.md)
- [A replaced server's write reached the database after its successor's](replaced-instance-writes-after-successor.md)
- [A replica kept a program that had failed for another service](replica-keeps-failed-program.md)
- [A request in an unread `POST` body kept its forged address](request-hidden-in-unread-body.md)
- [The dashboard showed no resets after a gateway's upgrade and an election](resets-vanish-after-upgrade.md)
- [A restart, crash, forced rollout or restore abandoned synced files](restart-abandons-files.md)
- [After a restart, a UDP server sent to its players from the host](restarted-udp-server-reveals-host.md)
- [After a disaster restore, a rollout deployed nothing, and an evacuation deployed a replaced program](restore-forgets-images.md)
- [Revoking a control member's key had no effect](revoked-control-member-votes.md)
- [A revoked gateway kept its links](revoked-gateway-keeps-links.md)
- [A revoked gateway learned each new private address from its peers](revoked-gateway-learns-addresses.md)
- [Revoked key ids stay in the map (open)](revoked-keys-accumulate.md)
- [A robust mutex reported a dead owner after a move](robust-mutex-loses-owner.md)
- [A rollout that raised `pingInterval` disconnected every client](rollout-changes-heartbeat.md)
- [A rollout changed the subprotocol of open WebSockets](rollout-changes-subprotocol.md)
- [A new program's timer id cancelled a timer of the old program](rollout-confuses-timer-ids.md)
- [A rollout deleted the new attributes of Starlette's `State`](rollout-deletes-new-state-attributes.md)
- [A rollout forgot a running listener after 60 s](rollout-forgets-old-listener.md)
- [A Socket.IO rollout reordered one sender's broadcasts on other servers](rollout-reorders-broadcasts.md)
- [`rollout start` succeeded without deploying an unmodified server's replaced program](rollout-skips-replaced-server.md)
- [A rollout split a listener with a default or rest parameter](rollout-splits-acknowledged-listener.md)
- [A rollout split a typed array that a part shared with a socket](rollout-splits-buffer-of-part.md)
- [A rollout split an object that two parts shared, if `restore` built instances](rollout-splits-object-of-instances.md)
- [Services read, took and deleted each other's temporary files](services-share-temporary-files.md)
- [A move omitted parts of shared memory, or failed for it](shared-memory-incomplete.md)
- [Short connections from one IP stalled a whole unmodified server](short-connections-exhaust-relay-ports.md)
- [After SIGTERM, one hung start lost a holder whose timeout was under 30 s](short-deadline-has-no-retry.md)
- [After a refused reload, a shutdown moved no service](shutdown-after-refused-reload.md)
- [A shutdown during a restore stopped live holders after 25 s](shutdown-during-restore.md)
- [The sidecar silently dropped UDP input if many players waited](sidecar-drops-waiting-datagrams.md)
- [A move ended a relative sleep early](sleep-ends-early.md)
- [An upload hung for good with a small `client_socket_buffer_bytes`](small-receive-buffer-deadlock.md)
- [After a move, sockets and pipes belonged to root](sockets-belong-to-root.md)
- [Memory went back to older values after an `mremap` during a move](stale-write-protection.md)
- [`--stop-instances` moved nothing on a stalled disk](stalled-disk-blocks-shutdown.md)
- [A stalled disk hung the move of a service that uses no disk](stalled-disk-hangs-move.md)
- [After a move, a client's bytes got a child's start time](start-time-changes-client-bytes.md)
- [Subscription messages reached a Python service before `handle_abort` had ended](subscription-overtakes-abort-hook.md)
- [A takeover loaded files from before an earlier takeover](takeover-loads-outdated-files.md)
- [A takeover started on the half-copied files of an aborted move](takeover-loads-partial-copy.md)
- [A limit of tasks aborted the sidecar in a move, and a control node in a backup](task-limit-aborts-process.md)
- [A server could not replace its leftover in the host's temporary directories](temporary-link-blocks-leftover.md)
- [A restart or move undid a server's changes to the host's temporary entries](temporary-link-hides-changes.md)
- [A threaded server's blocking transfer was cut short](threaded-transfer-truncated.md)
- [A move lost expiries of POSIX timers](timer-expiries-lost.md)
- [An adopted former flow blocked its player on every IP](udp-adopted-flow-blocks-other-ips.md)
- [The answer to a moved server's datagram reached another service](udp-answer-reaches-other-service.md)
- [A UDP service beside remaining QUIC sockets was reported as served](udp-beside-quic-sockets.md)
- [Each UDP `bind` took time for every other UDP socket](udp-bind-slows-with-clients.md)
- [One datagram to a stopped daemon refused every move](udp-error-refuses-move.md)
- [UDP flows reached another worker after a move](udp-flows-change-workers.md)
- [A former player's record expired while its gateway was down](udp-lease-ends-in-outage.md)
- [The probes of a UDP group failed every move, and reached the server](udp-probes-fail-moves.md)
- [An unmodified UDP server's reply left from another address than the client had dialled](udp-reply-leaves-from-other-address.md)
- [A restore forgot every UDP flow](udp-restore-forgets-flows.md)
- [A former player reached the next match at its gateway's second IP](udp-second-ip.md)
- [A player whose flow was not recorded reached the next match](udp-unrecorded-flow.md)
- [The undo of a refused rollout took effect, failed, and asked for `--force`](undo-of-refused-rollout.md)
- [One `rollout undo` went back two deployments](undo-skips-deployment-on-trial.md)
- [A move dropped the Unix messages behind an empty one](unix-messages-behind-empty-one.md)
- [Moves between unlike hosts changed registers, overran arrays, or blocked evacuations](unlike-hosts.md)
- [One unread socket stopped the input of all players](unread-udp-socket-stalls-all-players.md)
- [A program that could not start was never failed, so its kept copy was not used](unstartable-program-is-not-failed.md)
- [A gateway's upgrade put a UDP port in quarantine](upgrade-quarantines-udp-port.md)
- [Behind a wrapper or the sidecar, a second signal from outside discarded a replica](wrapper-hides-external-signal.md)
- [A killed program never restarted while its wrapper ran](wrapper-outlives-program.md)
- [A wrapper that restarted its program made an empty process the holder](wrapper-restarts-program.md)
- [An idle outbound connection at a silent gateway delayed a restart by 65 s](silent-gateway-delays-restart.md)
- [A gateway that was powered off after its evacuation put UDP ports into quarantine](udp-evacuated-gateway-delays-ports.md)
- [With an expired gateway, a UDP port went into quarantine after it had passed on](udp-expired-gateway-starts-quarantine.md)
