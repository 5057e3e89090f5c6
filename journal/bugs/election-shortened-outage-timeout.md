# An election during an outage fenced live holders without agents

Found by an independent tester of the core, a model. Two holders were cut off for 14 s. One second after the second
election in that time, both lost their state. Release 0.3.0 kept them.

**Cause.** The map summed the silence of interrupted timers, but not under which timeout. A new leader needs
`node_timeout_ms` to recognize an outage, and until then compared the sum with `holder_timeout_ms`.

**Fix.** The sum is scaled to `outage_timeout_ms`, so it means the same to every leader. A leader that cannot classify a
silence yet assumes an outage if `outage_node_count` holders are unheard. Ignoring the sum until then would have let
short terms defer a takeover forever.

**Cost.** Under terms shorter than `node_timeout_ms`, two dead holders without agents wait for 30 s of observed silence.

**Test.** `elections_do_not_shorten_the_outage_timeout` and `elections_do_not_extend_the_timeout_of_a_single_holder`.
