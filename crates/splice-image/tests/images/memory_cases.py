"""Cases of shared memory, deleted files and timers."""
