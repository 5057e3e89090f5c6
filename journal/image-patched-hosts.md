# Moving a process image to a patched host

## The problem

Hosts are evacuated to be patched, so the target often has another libc and kernel. Or the package was upgraded on the source, and the server
maps files that no longer have a name. The first images refused all of these, which would have blocked the most common reason for a move.

## Files that differ

Only the target knows which of its files differ, and records flowed only towards it.

| option | why not |
|---|---|
| Always send every mapped file | About 100 MB for Node and more for a JVM in every move, and no sharing of the page cache afterwards. |
| Fail, and let the next attempt send the files | The source would parse a refusal's text, and operators would see a failed attempt. |
| **Ask first** | One more round, which carries only paths and hashes. |

The answer travels as the payload of the handover's `Synced`, which was empty. A file that differs or is missing becomes a memfd on the target, so it
never touches a disk, and travels again in each later move. Two cases still refuse. A missing executable means that the program is not installed, so it would
fail at its next `open`. A file that differs and is only open, not mapped, may be meant to be the host's own.

## Files without a name

A deleted file that is open, and a deleted executable, can be read through `/proc`. A deleted library cannot: `/proc/PID/map_files` needs a capability of the host.

- Keeping a descriptor of every mapped file would be exact. But it takes descriptors from clients, and misses the libraries that JNI loaders extract, load and unlink within a millisecond.
- So the source reads the mapping through `/proc/PID/mem`. That shows the process's private changes too, so each process and base address gets its own copy.
  The one difference is that `MADV_DONTNEED` no longer undoes such a change. WebAssembly runtimes rely on that with memfds, so a private mapping of a memfd still refuses.

A file of `O_TMPFILE` is created that way again, because the program may `linkat` it later, which a memfd cannot be.

## Another vDSO

The C library has cached the addresses of the vDSO's functions. Hiding the vDSO from the start avoids the problem, but cost Redis 7 to 111% more CPU in a prototype.

The target instead puts a copy of the old vDSO at the old address, and overwrites each entry with a 12-byte jump to the new one. To later moves, that copy
is ordinary memory, so jumps chain. The old data pages become zeros, for which the old code falls back to a system call. That is how `getrandom` works on a kernel whose vDSO lacks it.

Zeros would make the coarse clocks read 0, but a stop already lets each thread leave the vDSO first. A thread whose signal handler has
interrupted the vDSO is not detected, and could read one such value.

The tests in CI make the vDSO differ by changing one byte of it.

## Two real kernels

`tests/two_kernels.py` makes one host of a lab a virtual machine: Debian's 6.12 under qemu's emulation of a Haswell, with a newer patch of libc.
Python, Redis and Node start there, move to this machine's 7.3 on an EPYC, and move once more. Their clients get every reply. Python's clocks never
step back, and its monotonic one stayed within 0.12 s of the test's own. The first runs found three things that one kernel could not show:

| symptom | cause | cure |
|---|---|---|
| Every capture failed with `ENODEV` on an emulated Westmere. | That CPU has no XSAVE, and the failure ended with one that has. | The probe of the host names it. |
| **Python crashed right after a completed move.** | glibc saves the registers on the stack when it binds a function lazily, in a frame that it sized at the start. The target's XSAVE also wrote the AVX-512 registers, over the resolver's arguments. | The target refuses, unless the service has `LD_BIND_NOW`. |
| The move back was refused. | 7.3's vDSO has a function for robust futexes that 6.12 lacks. | None. The cause is true, and a process that started since may use it. |

The wrong guess was that a CPU with every feature of the first one is always safe. The core dump had the return address in the resolver, its
mask in `rax`, and zeros as arguments. With `LD_BIND_NOW` the same move succeeded. XSAVEC skips registers that were never used, so a program
that started on a CPU with it should be safe. qemu 7.2 cannot emulate that, so it is not tested. The scheduler does not know this rule.

The emulation cost two attempts. With a thread for each CPU, qemu 7.2 crashed the guest's kernel at its boot. With one thread, three busy servers
starved the guest's agent, so they now run one after the other.
