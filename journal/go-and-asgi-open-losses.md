# Attempts at the losses and refusals of Go and ASGI that remain

A fixer, a model, ran each attempt on a copy of the library, and discarded it. In each pair, a harmless program and a harmful one have the same
visible state, so a change only exchanges a refusal for a silent loss.

## Go

| bug | attempt | result |
|---|---|---|
| A new client sees half of a hung handler's change. | Fail the snapshot while a mutex stays locked. | `--force` aborted, every request still hung, and SIGTERM then discarded the whole state with its confirmed transfers. |
| A handler's stopped timer runs again. An independent tester of the libraries, a model, found it. | Refuse if the restarts set more timers than the source has. | A program whose one-shot timer had only logged was refused. A fired timer and a stopped one both leave the runtime's heap, so a login timeout that checks `conn.State` would be refused too. |
| A pool of worker numbers refuses moves. | Hash a channel without its order. | The `pass` row of `TestLossRefusesTheMove` lost a queue of turns silently. |
| A constant with its load time refuses moves. | Ignore times in the comparison. | `TestPointerToAChangedVariableRefusesTheMove` lost an update silently. |
| A table of 300,000 entries refuses moves. | Raise the limit eightfold. | It moved, with a stall of 920 ms at load 50. A larger table then exceeds the freeze timeout without a name. |
| A departed client's timer refuses moves. | Exempt a timer that has captured no open connection. | A grace period never freed its seat. |
| An interface's value in a collection is reset. | Hash its dynamic value. | It found a `map[string]any`, but refused a slice of subscribers with their join times, and a table of commands with a scratch buffer. |
| A channel of `struct{}` is emptied. | Hash its length. | It found the tickets, but refused a rate limiter that a ticker fills. |
| A `sync.Map` is reset. | Hash its entries. | It found the scores, but refused a memo. |

These have an argument, and no attempt:

- A stripped executable has no symbols or types, and its variables share `.data` and `.bss` with the runtime's, which always change. The only
  possible check refuses every move, also of a program that declares all of its state.
- A handler's local variable is in the debugging information, but not whether the code reads it again. A comparison would refuse the last
  request's length as it would a counter. Deciding that needs an analysis of the machine code.
- A counter moves without the directory that it guards. No move carries files, so the result is the same with that counter in `State`.
- A timer records no creator, so a late timer of `HandleActivate` equals a handler's. A longer wait only moves the limit, and adds to the pause.

## ASGI

| bug | attempt | result |
|---|---|---|
| A connection's identifier is generated again. | Compare it like any string. | An endpoint whose `uuid4` only keys its registry was refused. |
| A third-party object in a local variable is reset. | Compare its pickle. | It found `MutableHeaders`, but refused a `random.Random()` and a `SequenceMatcher` whose reset no client sees. |
| A silent task's local variable is reset. | Check it like that of a task that sends. | A loop that only logs its count was refused. |
| A random argument of a task refuses moves. | Let the variable move. | The task kept the target's key while the variable had the source's, and a client saw both. |
| A local `Event` or `Future` is reset. | Compare whether it is set. | It found both, but refused an endpoint whose event only tells a watchdog of its last message. |
| A closure's variable is reset. | Compare its cells. | It found a counter, but refused a rate limiter's timestamp and a counter that is only logged. |
| A field's random default changes. | Refuse it if code after the startup instantiates the class. | It found the key, but refused lazily created settings and an unread trace id, which move exactly. |

The order of a set of strings has no attempt. It depends on its process's hash seed.

A library's random value, such as `tempfile.mktemp()`, has no attempt. The source code does not tell it from a path or an id that must stay with its process.

## Found late, with no attempt

An independent tester of the clients and libraries, a model, found these.

- An idle Go handler's own mutex resets all clients beside a hung handler. A mutex records no owner.
