# The checks of a Node move exceeded the freeze timeout with 8,000 connections

**Found by:** a developer of the Node adapters, a model, who measured the cost of comparing every connection.

**How it showed:** A ws server with captured variables, a registry and two timers for each of 8,000 clients did not
move. Release 0.3.0 moved it, and compared 16 clients.

**Cause:** The pause read every connection with input since the scan, which takes seconds. Each function of a connection
was read by itself, and each timer with a short callback had its stack formatted on the target.

**Fix:** The drain reads the active connections again, for as long as that halves their number. The functions of one
connection listener share a read, and a target knows a setup's timers from the source's record.

**Failed attempt:** That server still does not move reliably on a loaded machine. With a load average of about 40 on 32
cores, its snapshot and restore take 0.8 to 1.3 s, against 0.45 to 0.6 s in 0.3.0. No step has over 0.15 s of that. The
move is then aborted, and loses nothing. At a load average of 23, two of two moves completed, with a
stall of 1.7 s.

**Cost:** With 8,000 clients and that load, one captured object stalls a move for 1.3 s, against 0.08 s in 0.3.0, and
one captured `let` for 1.0 s. With 2,000 clients, the median pause of the ws chat example is 71 ms against 32, and that of
Socket.IO's 179 ms against 44 (`scripts/measure_adapters.py`, ten moves each, load average 40 to 54).

**Test:** `sdk/typescript/test/many-connections.test.ts` counts the inspector's calls in the pause.
