/** Decides what becomes on a target of the modules' timers, which wait for its activation. */

import { promiseHooks } from "node:v8";

import { waitForBlockers } from "../../awaiting.js";
import { OWNER, type Owned } from "./owner.js";
import type { PendingWork } from "./pending-work.js";
import { getLoopTime, resumeTimers, type TrackedTimer } from "./timers.js";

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
   * Runs those timeouts, and undoes what each changes, because the moved state has its effect.
   * Call it before the other timers resume.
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
        undoModuleChanges(saveState);
        Reflect.apply(callback, timer, values);
      };
    }
    this.#repeatedTimers.clear();
    resumeTimers([...pendingTimers]);
    await waitForBlockers(() => [...pendingTimers].find((it) => !it.timer._destroyed), Infinity);
  }
}

/**
 * Undoes the changes of the running callback and of its microtasks. It keeps those of a microtask
 * that has an owner, such as a listener or `handleActivate` that has awaited the callback.
 */
function undoModuleChanges(saveState: () => () => void): void {
  let undoChanges: (() => void) | undefined = saveState();
  const stopHook = promiseHooks.onBefore((promise) => {
    if ((promise as Owned)[OWNER]) {
      undoChanges?.();
      undoChanges = undefined;
    } else undoChanges ??= saveState();
  });
  // This follows all microtasks that the callback causes, and precedes the next timer.
  queueMicrotask(() =>
    process.nextTick(() => {
      stopHook();
      undoChanges?.();
    }),
  );
}
