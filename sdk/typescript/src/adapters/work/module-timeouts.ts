/** Decides what becomes on a target of the modules' timers, which wait for its activation. */

import { waitForBlockers } from "../../awaiting.js";
import type { PendingWork } from "./pending-work.js";
import { getLoopTime, type TrackedTimer } from "./timers.js";

export type TimeoutRecord = [key: number, durationMs: number];

export class ModuleTimeouts {
  #timers: [TrackedTimer, durationMs: number][];
  /** On a target, those that have fired on the source, each with its new delay. */
  #repeatedTimers = new Map<TrackedTimer, number>();

  /** Suspends the timers so far, because none may run on a target's initial state. */
  constructor(work: PendingWork) {
    const now = getLoopTime();
    for (const timer of work.listTimers()) timer.suspendTimer(timer.getRemainingMs(now));
    this.#timers = work.listTimers().map((it) => [it, it.timer._idleTimeout]);
  }

  /** Returns the ended timeouts that the target clears, and those that have prepared their process. */
  describeTimeouts(
    usesLocalVariable: (functions: unknown[]) => boolean,
  ): [ended: TimeoutRecord[], repeated: TimeoutRecord[]] {
    const [ended, repeated]: TimeoutRecord[][] = [[], []];
    for (const [{ timer, key, callback, isRepeating, lineage }, durationMs] of this.#timers) {
      if (!timer._destroyed || isRepeating) continue;
      // Node marks a timeout that is cleared before it fires.
      const isNeeded =
        timer._idleTimeout !== -1 &&
        (lineage?.hasOpenedResource ||
          lineage?.hasResolvedPromise ||
          usesLocalVariable([callback, ...(timer._timerArgs ?? [])]));
      if (!isNeeded) ended.push([key, durationMs]);
      // The target's timer of a loop continues the source's latest one.
      else if (!lineage?.isLoop) repeated.push([key, durationMs]);
    }
    return [ended, repeated];
  }

  /** Makes the timeouts of `records` due at the activation, in their order. */
  restoreTimeouts(records: TimeoutRecord[]): void {
    for (const [tracked, durationMs] of this.#timers) {
      if (!records.some((it) => it[0] === tracked.key && it[1] === durationMs)) continue;
      const delayMs = 1 - 1 / (2 + durationMs);
      tracked.suspendTimer(delayMs);
      this.#repeatedTimers.set(tracked, delayMs);
    }
  }

  /**
   * Undoes what each of those timeouts changes, because the moved state has its effect. Call it before
   * the timers resume. Input must wait for the result, or the listeners that they wake would be undone.
   */
  async repeatTimeouts(saveState: () => () => void): Promise<void> {
    const pendingTimers = new Set<TrackedTimer>();
    for (const [tracked, delayMs] of this.#repeatedTimers) {
      // Another delay is that of a pending timer of the source.
      if (tracked.suspendedDelayMs !== delayMs) continue;
      const { timer } = tracked;
      const callback = timer._onTimeout;
      pendingTimers.add(tracked);
      timer._onTimeout = (...values: unknown[]) => {
        timer._onTimeout = callback;
        pendingTimers.delete(tracked);
        const undoChanges = saveState();
        // This follows all microtasks that the callback causes, and precedes the next timer.
        queueMicrotask(() => process.nextTick(undoChanges));
        Reflect.apply(callback, timer, values);
      };
    }
    this.#repeatedTimers.clear();
    await waitForBlockers(() => [...pendingTimers].find((it) => !it.timer._destroyed), Infinity);
  }
}
