/** Runs `handleDrain`, `handleFreeze` and `handleAbort` one at a time, and each to its end. */

import { isPending, resolveResult, waitWithTimeout } from "./awaiting.js";
import { MoveRefusedError } from "./holds.js";
import type { MoveInfo, Service } from "./service.js";
import type { InstanceState } from "./state.js";

/** An unfinished hook has a hold, so no snapshot or checkpoint falls inside it. */
export class MoveHooks {
  /** The unfinished drain or freeze hook. An abort keeps clients waiting for the latter until then. */
  #running?: { completion: Promise<unknown>; freezeDeadline?: number };
  /** The `handleAbort` that is queued behind that hook. */
  #queuedAbort?: Promise<void>;
  #hasCalledFreeze = false;
  #wasDrainOverdue = false;

  constructor(
    private readonly service: Service,
    private readonly state: InstanceState,
  ) {}

  /** With `isProtected`, it refuses the move if the hook stalls checkpoints, and so clients. */
  async callDrainHook(move: MoveInfo, isProtected: boolean): Promise<void> {
    const { holds, timeouts } = this.state;
    if (isProtected && this.#wasDrainOverdue) throw this.#buildDrainRefusal();
    const oldWork = holds.findBlocker(performance.now() - timeouts.refusal_age_ms);
    if (this.#queuedAbort && oldWork && !move.isForced) throw new MoveRefusedError(oldWork);
    if (this.#queuedAbort) await this.#queuedAbort.then(() => move.signal.throwIfAborted());
    if (isProtected) return this.#callProtectedDrainHook(move);
    const result = this.service.handleDrain?.(move);
    // An adapter's hook only waits, and ends at an abort.
    await (this.service.isBusy ? result : this.#awaitHook("handleDrain", result));
  }

  async #callProtectedDrainHook(move: MoveInfo): Promise<void> {
    const { timeouts } = this.state;
    const controller = new AbortController();
    move.signal.addEventListener("abort", () => controller.abort(move.signal.reason));
    const result = this.service.handleDrain?.({ ...move, signal: controller.signal });
    const outcome = Promise.resolve(this.#awaitHook("handleDrain", result));
    if (await waitWithTimeout(outcome, timeouts.drain_hook_ms)) return;
    controller.abort("the move was aborted");
    const completion = outcome.catch(() => {});
    if (!(await waitWithTimeout(completion, timeouts.drain_hook_end_ms)))
      this.#wasDrainOverdue = true;
    throw this.#buildDrainRefusal();
  }

  #buildDrainRefusal(): MoveRefusedError {
    return new MoveRefusedError(
      `handleDrain has blocked the replica for ${this.state.timeouts.drain_hook_ms / 1000} s; ` +
        "wait in isDrained instead, or force the move",
    );
  }

  /** Calls `handleFreeze`, unless this move has done so. */
  async callFreezeHook(move: MoveInfo): Promise<void> {
    if (this.#hasCalledFreeze) return;
    if (this.#queuedAbort) await this.#queuedAbort.then(() => move.signal.throwIfAborted());
    this.#hasCalledFreeze = true;
    const deadline = performance.now() + this.state.timeouts.freeze_hook_ms;
    await this.#awaitHook("handleFreeze", this.service.handleFreeze?.(move), deadline);
  }

  /** Resolves once client events may run. `handleAbort` may then still wait for a slow hook. */
  async callAbortHook(): Promise<void> {
    this.#hasCalledFreeze = false;
    // That call also stands for the moves that have failed since.
    if (this.#queuedAbort) return;
    if (this.#running?.freezeDeadline) {
      const { completion, freezeDeadline } = this.#running;
      if (!(await waitWithTimeout(completion, Math.max(freezeDeadline - performance.now(), 0))))
        console.warn("handleFreeze has outlasted the freeze timeout; client events resume");
    }
    if (!this.#running) return this.#runAbortHook();
    const hold = this.state.holds.acquireHold("handleAbort");
    this.#queuedAbort = this.#running.completion.then(async () => {
      if (this.state.phase !== "stopped") await this.#runAbortHook();
      this.#queuedAbort = undefined;
      hold.release();
    });
  }

  #awaitHook(name: string, result: unknown, freezeDeadline?: number): unknown {
    if (!isPending(result)) return;
    const hold = this.state.holds.acquireHold(name);
    const outcome = resolveResult(result, name).finally(() => {
      this.#running = undefined;
      hold.release();
    });
    this.#running = { completion: outcome.catch(() => {}), freezeDeadline };
    return outcome;
  }

  async #runAbortHook(): Promise<void> {
    try {
      await resolveResult(this.service.handleAbort?.(), "handleAbort");
    } catch (error) {
      console.error("the service failed in handleAbort:", error);
    }
  }
}
