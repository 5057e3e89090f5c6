/** Lets running work end just before the pause, which would interrupt it or time out. */

import { runQueuedCallbacks, waitForBlockers } from "./awaiting.js";
import type { MoveHooks } from "./hooks.js";
import type { Scheduler } from "./scheduler.js";
import type { MoveInfo, Service } from "./service.js";
import type { InstanceState } from "./state.js";

export class Quiescence {
  constructor(
    private readonly service: Service,
    private readonly state: InstanceState,
    private readonly scheduler: Scheduler,
    private readonly hooks: MoveHooks,
    private readonly move: MoveInfo,
  ) {}

  async quiesceService(): Promise<void> {
    // An adapter has held its work back since its drain.
    if (this.service.isBusy) return;
    if (this.move.isForced) return this.#finishYoungHandlers();
    if (this.service.handleDrain) return;
    this.scheduler.suspendRequests();
    const { requestHandlers, timeouts } = this.state;
    const isRunning = () => [...requestHandlers.values()].some((it) => it.isRunning);
    await this.#waitWhile(isRunning, timeouts.request_delay_ms);
  }

  /** Withholds new events until the move ends, and waits for the young work of earlier ones. */
  async #finishYoungHandlers(): Promise<void> {
    const { holds, timeouts } = this.state;
    const hasFreezeHook = this.service.handleFreeze !== undefined;
    // A running handler may wait for a timer, or for input, in which case the hook ends it.
    this.scheduler.withholdEvents({ includesTimers: false });
    if (hasFreezeHook) await this.#waitForEventWork(timeouts.freeze_hook_delay_ms);
    const needsInput = !hasFreezeHook && (await this.#waitUnlessInputIsNeeded());
    this.move.signal.throwIfAborted();
    this.scheduler.withholdEvents({ includesTimers: true });
    if (needsInput) return;
    const earlierHolds = new Set(holds.listBackgroundHolds());
    if (hasFreezeHook && this.#listEventWork(Infinity).length > 0) {
      this.scheduler.withholdNotifications();
      await this.hooks.callFreezeHook(this.move);
    }
    const hookHolds = new Set(holds.listBackgroundHolds().filter((it) => !earlierHolds.has(it)));
    await this.#waitForEventWork(timeouts.blocking_age_ms, Infinity);
    // They would block a replica's checkpoint, and so the pause that is meant to end them.
    const listHookHolds = () => holds.listBackgroundHolds().filter((it) => hookHolds.has(it));
    await this.#waitWhile(() => listHookHolds().length > 0, timeouts.interrupt_ms);
    holds.abandonHolds(Infinity, listHookHolds());
  }

  /**
   * Waits for the running work, or returns true if only the withheld input can end it. Once no work
   * has ended for a while, that input is delivered. Work that ends at once needed it.
   */
  async #waitUnlessInputIsNeeded(): Promise<boolean> {
    const { holds, timeouts } = this.state;
    const startTime = performance.now();
    let [work, progressTime] = [this.#listEventWork(startTime), startTime];
    await this.#waitWhile(() => {
      const previousCount = work.length;
      work = this.#listEventWork(startTime);
      if (work.length !== previousCount) progressTime = performance.now();
      const isStalled = performance.now() >= progressTime + timeouts.input_stall_ms;
      return work.length > 0 && !(isStalled && this.scheduler.hasSuspendedQueue());
    }, Infinity);
    if (work.length === 0) return false;
    this.scheduler.resumeRequests();
    this.scheduler.resumeQueues();
    await runQueuedCallbacks();
    this.move.signal.throwIfAborted();
    this.scheduler.withholdEvents({ includesTimers: false });
    const remainingWork = new Set(holds.listEventWork(-Infinity, startTime));
    if (work.some((it) => !remainingWork.has(it))) return true;
    await this.#waitForEventWork(timeouts.blocking_age_ms);
    return false;
  }

  #listEventWork(latestTime: number) {
    const { holds, timeouts } = this.state;
    return holds.listEventWork(performance.now() - timeouts.blocking_age_ms, latestTime);
  }

  #waitForEventWork(timeoutMs: number, latestTime = performance.now()): Promise<void> {
    return this.#waitWhile(() => this.#listEventWork(latestTime).length > 0, timeoutMs);
  }

  async #waitWhile(predicate: () => boolean, timeoutMs: number): Promise<void> {
    await waitForBlockers(() => predicate() || undefined, timeoutMs, this.move.signal);
    this.move.signal.throwIfAborted();
  }
}
