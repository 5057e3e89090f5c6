# Adapters move as process images

**Problem.** In 0.4.0 the Node adapters read V8's scopes, source text and asynchronous hooks to guess what a move would lose. That was
5,400 lines, and 15 known issues, most of them silent losses. Each repair found the next gap, and the pause grew two to four times
([node-variables.md](node-variables.md), [node-pause.md](node-pause.md)). A process image needs no guess, but only a `--forward` child had one.

## What carries the clients

| option | result |
|---|---|
| Give the program real sockets from the relay, so that the adapter does nothing until a rollout | Not built. The framework would then own the WebSocket framing, and a rollout would have to take half-parsed frames out of `ws`'s and uvicorn's private buffers. A 0.4.0 holder has its framing in the sidecar, so it could not hand over to such a program. |
| End the protocol session before the freeze, and have the restored library connect again | Not built. It needs a running event loop, so a blocked program could not move, and three libraries would need the step. |
| Teach the engine a Unix socket whose peer is the sidecar | Not built. It is a new kind of descriptor, for one use. |
| **Make the protocol's socket a TCP connection in the namespace** | The engine already carries such a connection's queues. The libraries only connect differently. |

The image's snapshot is then the bridge's own state: the two buffers, the quotas, the closed streams and the answers that are due. Of the
event window only the number of unanswered pings matters, and the rest is measured again.

TCP has one trap. A process that exits with unread input sends a reset, which discards its unsent output, and a Unix socket has no unsent
output. So an exiting library sends `Exit`, and reads until the sidecar's FIN.

## The sidecar cannot know an adapter before it runs

| option | result |
|---|---|
| A flag of `splice sidecar` | Every existing command would change, and one without the flag would lose its moves. |
| Namespaces for every child | Event handlers would get another pid, path and network, for nothing. |
| Restart the child after its hello | The whole startup would run twice, including a queue consumer's first pop. |
| **Restart it when the adapter is imported** | The library creates a file and blocks, which any language can do synchronously. Only the earlier imports run twice. |

Landlock forbids mounts, so the agent prepares namespaces for every command with `sidecar`. An event handler's sidecar ends them at its hello.

## An image's target starts no program

It must not run what is on its disk, but the SDK needs the program's message limits before the first record. Replacing the options later
would reach into the holder's shared settings. So the holder reports its hello to control, and the target's launch has it. The same field
says that the build is the holder's, which only control knows.

The source still begins with an offer, because a target may lack image support. That costs one round trip before the copy.

Such a target at first started the program on its disk, if the holder had the option. No agent had checked that program's digest, so an evacuation
deployed an overwritten file. Now the target refuses, and control repeats the attempt as a declared transfer, whose agent checks the digest.

## The new program consents

The first design let the running program's option decide, so that control could refuse a rollout at the request. But then adding the option,
as the refusal advises, would not help: the running program lacks it. The target decides instead, and its sidecar refuses the offer before the
child gets any state. The cost is that `--dry-run` cannot predict the first refusal.

A holder with the library of 0.4.0 sends no offer, so it hands over once without the option.

An unforced move never falls back to declared state after a refused image, because one log file would then turn every evacuation into a
silent reset. A forced move or a shutdown does, if the program has the option: the alternative loses all clients too.

## What the Node adapters keep

Three checks remain, each a count that a public interface gives: a socket that had a message listener gets one, a socket that had a packet
middleware gets one, and a namespace that the target creates has as many middlewares. The last two guard authorization.

Two behaviours went with the inference. A long poll no longer restarts on the target, because only the hooks could tell that it had taken
its message. And `noServer` always repeats the upgrade, where a regular expression over the callback's source had decided.

Bundles failed because the adapters loaded private files of `ws` and `socket.io` by path. They now take those symbols and classes from probe objects.

## Measurements

The chat examples with 2,000 clients, release build, 10 moves each. The load average was 100 to 150 on 32 cores, and 0.4.0 was not in the run.

| pause in ms | image | declared transfer |
|---|---|---|
| `ws` | 56 (35–68) | 143 (104–196) |
| Socket.IO | 56 (44–64) | 267 (197–331) |

The image's pause does not depend on the framework. The declared transfer lost its warm-up of V8's optimizer with the inference, and that may have
made it slower: 0.4.0 had 71 and 179 at a load of 40 to 54.

## What an image does not carry

- An orchestrator's holder has opened its Redis connection before it joined, so SIGTERM resets it, and a subscription misses about 15 messages at
  100 a second. With `allowsRollouts` that move is a declared transfer, and misses none.
