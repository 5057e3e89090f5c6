# A veto or a slow restore made SIGTERM destroy a service

Found by an independent tester of the core, a model. Every attempt aborted until the holder exited, because one gateway was cut
off from control, or `restore` took 1.2 s.

**Cause.** A terminating holder's move was as cautious as any other.

**Fix.** Control forces its retries. A forced attempt overrides every veto. Without an agent there may be no second target, so the
first attempt may pause for 10 s, and overrides vetoes unless all gateways veto.

**Cost.** The clients of a gateway whose veto is overridden stall until it reaches the target, or control.

**Test.** `retry_of_a_terminating_holder_is_forced` and `final_attempt_of_a_terminating_holder_may_pause_for_longer`.
