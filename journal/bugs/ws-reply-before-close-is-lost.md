# The `ws` adapter lost the last text reply before a client's Close frame

An independent tester of the clients and libraries, a model, found it. A client wrote three messages and a Close frame at once, and got two
replies and a clean close, in 20 of 20 connections and with no move. Release 0.3.0 has it too.

`Output` holds the last text for a microtask, to merge a loop of sends into a broadcast. No adapter had `handleFinish`, so the library's default
finished the stream first. `AdapterService.handleFinish` now flushes that text, also for Socket.IO.

A review of each command found two more ways to overtake held output, and both are fixed: the finish did not wait for a `Blob` that was being read,
and `process.exit()` directly after `send` skipped the microtask. There is no cost.

Tests: "reply precedes the answer to a Close frame of the same read" in `ws.test.ts`, and "an adapter's text that precedes an exit arrives" in `processes.test.ts`.
