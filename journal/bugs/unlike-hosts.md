# Moves between unlike hosts changed registers, overran arrays, or blocked evacuations

**Finder.** An independent tester, a model.

**Registers.** Intel and AMD save AVX-512 and the protection keys at different offsets, and the target loaded the source's bytes.
The header now has the offsets, and a target with others refuses by name. Agents report theirs, so the scheduler picks a fit host. CPUs whose common states have equal offsets still exchange servers.

Converting the area was rejected. A thread inside a signal handler has another such area on a stack, which `sigreturn` loads. Nothing lists those frames, and a search for their magic numbers finds dead ones too.

**CPU numbers.** A server had sized an array by its first host's CPU count, and indexed it by `sched_getcpu`. An image now carries the smallest count of its hosts, and the skeleton's affinity is limited to the numbers below.
The cost is that a server uses no more CPUs than its smallest host had, until it restarts. A server that itself sets an affinity beyond them is not restrained.

**A host without image support.** It is the least loaded one, so it was chosen for every move. Agents report it now, and an image goes there only if no other host could take it.
A hard rule was rejected, because an adapter that allows rollouts can still move there with its declared state.

**Timer ids.** Before Linux 6.15 an id above 4,095 failed every move with a raw error. Such a target now creates and deletes the earlier timers up to id 262,143, and refuses by name beyond it.

The new facts travel as payloads of existing records, which 0.5.0 ignores, so images still move both ways during an upgrade, without these checks.

**Tests.** `memory.rs` in `crates/splice-image/tests/images`, and `host_without_image_support_or_with_another_register_layout_is_not_selected`.
