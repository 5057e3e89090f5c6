# Proving that a Node listener can never continue

A rollout must wait for running work. But any client can ask for an acknowledgement that its listener ignores, and a `close` listener can
await a message that never comes. Waiting for those would refuse every rollout. Release 0.5.0 guessed, from a function's arity and from an
age of 60 s, and both guesses split real handlers.

| option | result |
|---|---|
| Wait for all of it. | Sound, but one client could then block deployments, and only `--force` would help. |
| An option that names the events without an acknowledgement | A declaration that a program can get wrong. |
| Close the client of a given-up acknowledgement. | The handler is still split. |
| Ask the garbage collector (chosen). | Exact in the safe direction: code that nothing can reach never runs. |

Each operation holds only a `WeakRef` to the function that ends it. A callback or a pending promise holds that function. If such work
still blocks a rollout after 50 ms, the adapter runs a full collection, and again every 2 s.

- An operation's owner leads to the socket, whose listeners lead to the promise. So a closed connection's operations get an owner without the socket.
- `deref` keeps its object alive until the end of the task, so the collection runs in a task of its own.

The cost is that collection, which stalls a large heap. It was not measured. Work that stays reachable but never ends refuses the rollout by name.

The pause at first had one collection, after 50 ms. A listener of 200 ms still held its callback then, so one busy client failed every rollout. The pause now collects every 50 ms, but only while no listener runs.
