# A Node move loses the first change of a large table that follows its scan

**Found by:** a developer of the Node adapters, a model, from reading the code.

**How it showed:** A price in a `Map` of 20,000 rows reverted, if it changed between the scan and the pause.

**Cause:** Only the scan reads a table of over 4,096 entries, and JavaScript reports no writes.

**Failed attempt:** The pause digested every table again. In single runs on a loaded machine, it grew from 25 to 68 ms with 20,000 rows, and from 36 to 947 ms with 300,000. That reaches the freeze timeout, so a program with a constant table would no longer move.

**Status:** Open, as are a package's variables and state that looks like a cache. Both normally differ between healthy processes, so a comparison would refuse most programs.

**Test:** `tests/known_bugs/scripts/node_late_table_change_is_lost.py`, which is expected to fail.

**Since 0.5.0** [a process image](../adapter-images.md) replaces this mechanism and its tests: see `tests/test_node_images.py`.
