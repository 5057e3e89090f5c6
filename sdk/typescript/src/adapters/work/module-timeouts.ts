/** Decides what becomes on a target of the modules' timers, which wait for its activation. */

import { promiseHooks } from "node:v8";

import { waitForBlockers } from "../../awaiting.js";
import { OWNER, type Owned } from "./owner.js";
import type { PendingWork } from "./pending-work.js";
import { moduleTimeoutCounts } from "./resources.js";
import { getLoopTime, resumeTimers, type TrackedTimer } from "./timers.js";

/** A loop with more iterations and no pending timer more likely awaits I/O than has ended. */
const MAX_ENDED_COUNT = 100;

export type TimeoutRecord = [key: number, durationMs: number];

/** Release 0.3.0 sends none. */
export interface TimeoutHistory {
  /** By each `name` that has no pending timer, how many timeouts the modules have started. */
  endedCounts: Map<number | string, number>;
  /** By `getDelayKey`, the remaining delay of each pending timeout of the modules outside a loop. */
  pendingDelays: Map<string, number>;
  /** The modules' intervals whose tick has resolved a promise of the startup. */
  resolvingIntervals: TimeoutRecord[];
  /** The first timeouts of the modules' loops that have no pending timer. */
  endedLoops: TimeoutRecord[];
}

export class ModuleTimeouts {
  #timers: [TrackedTimer, durationMs: number][];
  /** On a target, those that have fired on the source, each with its new delay. */
  #repeatedTimers = new Map<TrackedTimer, number>();
  /** The suspended timers that those have started. */
  #startedTimers: TrackedTimer[] = [];
  #sourceHistory?: TimeoutHistory;
  #restoreTime = 0;
  /** Its `endedCounts`, less the runs that this process undoes. */
  #remainingCounts: TimeoutHistory["endedCounts"] = new Map();
  /** The timers whose next run is undone. */
  #undoneTimers = new WeakSet<TrackedTimer>();

  /** Suspends the timers so far, because none may run on a target's initial state. */
  constructor(
    private readonly work: PendingWork,
    /** Returns the function that undoes the changes of the timer from `location`. */
    private readonly saveState: (location: string) => () => void,
  ) {
    const now = getLoopTime();
    for (const timer of work.listTimers()) timer.suspendTimer(timer.getRemainingMs(now));
    this.#timers = work.listTimers().map((it) => [it, it.timer._idleTimeout]);
  }

  /** Returns the ended timers that the target clears, and those that have prepared their process. */
  describeTimeouts(
    usesLocalVariable: (functions: unknown[]) => boolean,
  ): [ended: TimeoutRecord[], repeated: TimeoutRecord[]] {
    const [ended, repeated]: TimeoutRecord[][] = [[], []];
    const pendingKeys = new Set(this.work.listTimers().map((it) => it.key));
    for (const [{ timer, key, callback, isRepeating, lineage }, durationMs] of this.#timers) {
      const isInterval = timer._repeat !== null;
      // The target could clear the wrong one of several intervals with one callback.
      if (!timer._destroyed || (isRepeating && (!isInterval || pendingKeys.has(key)))) continue;
      // Node marks a timeout that is cleared before it fires.
      const isNeeded =
        (isInterval || timer._idleTimeout !== -1) &&
        (lineage?.hasOpenedResource ||
          lineage?.hasResolvedPromise ||
          usesLocalVariable([callback, ...(timer._timerArgs ?? [])]));
      if (!isNeeded) ended.push([key, durationMs]);
      // The target's timer of a loop continues the source's latest one.
      else if (!lineage?.isLoop) repeated.push([key, durationMs]);
    }
    return [ended, repeated];
  }

  describeHistory(): TimeoutHistory {
    const listRecords = (isIncluded: (tracked: TrackedTimer) => unknown) =>
      this.#timers.flatMap(([it, durationMs]): TimeoutRecord[] =>
        isIncluded(it) ? [[it.key, durationMs]] : [],
      );
    const pendingLineages = new Set(this.work.listTimers().map((it) => it.lineage));
    const endedCounts = new Map(this.#sourceHistory?.endedCounts);
    for (const [name, count] of moduleTimeoutCounts) {
      if (count > MAX_ENDED_COUNT) endedCounts.delete(name);
      else endedCounts.set(name, Math.max(count, endedCounts.get(name) ?? 0));
    }
    for (const tracked of this.work.listTimers())
      if (!this.#undoneTimers.has(tracked)) endedCounts.delete(tracked.name);
    const now = getLoopTime();
    const pendingTimeouts = this.work
      .listTimers()
      .filter(({ owner, lineage }) => !owner && !lineage?.isLoop && !lineage?.parent?.isLoop);
    return {
      endedCounts,
      pendingDelays: new Map(
        pendingTimeouts.map((it) => [getDelayKey(it), it.getRemainingMs(now)]),
      ),
      resolvingIntervals: listRecords((it) => it.isRepeating && it.lineage?.hasResolvedPromise),
      endedLoops: listRecords(
        (it) => !it.isRepeating && it.lineage?.isLoop && !pendingLineages.has(it.lineage),
      ),
    };
  }

  /** Makes the timeouts of `records` due at `repeatTimeouts`, in their order. */
  restoreTimeouts(records: TimeoutRecord[], history?: TimeoutHistory): void {
    this.#makeDue(records);
    this.#sourceHistory = history;
    this.#restoreTime = performance.now();
    this.#remainingCounts = new Map(history?.endedCounts);
    for (const [tracked] of this.#findTimers(history?.endedLoops ?? [])) this.#undoIfEnded(tracked);
  }

  /**
   * Runs those timeouts, and undoes what each changes, because the moved state has its effect.
   * Call it before the other timers resume. The timers that they start stay suspended.
   * With `stopsAtLoop`, it leaves the first one that may continue a pending timer, and all later ones.
   */
  async repeatTimeouts(stopsAtLoop = false): Promise<void> {
    const entries = [...this.#repeatedTimers].sort((left, right) => left[1] - right[1]);
    const loopIndex = entries.findIndex(
      ([{ name }]) => this.#sourceHistory?.endedCounts.get(name) !== 1,
    );
    this.#repeatedTimers = new Map(stopsAtLoop && loopIndex >= 0 ? entries.splice(loopIndex) : []);
    const dueTimers = entries.flatMap(([tracked, delayMs]) =>
      // Another delay is that of a pending timer of the source.
      tracked.suspendedDelayMs === delayMs && !tracked.timer._destroyed ? [tracked] : [],
    );
    const pendingTimers = new Set(dueTimers);
    for (const tracked of dueTimers) {
      this.#undoNextRun(tracked, (startedTimers) => {
        pendingTimers.delete(tracked);
        const now = getLoopTime();
        for (const it of tracked.timer._destroyed ? startedTimers : [tracked, ...startedTimers])
          it.suspendTimer(it.getRemainingMs(now));
        this.#startedTimers.push(...startedTimers);
      });
    }
    resumeTimers(dueTimers);
    await waitForBlockers(() => [...pendingTimers].find((it) => !it.timer._destroyed), Infinity);
  }

  /** Runs the timers that an unfinished connection listener may await. Call it at the activation. */
  async resumeAwaitedTimers(): Promise<void> {
    const { resolvingIntervals = [], endedLoops = [] } = this.#sourceHistory ?? {};
    this.#makeDue(resolvingIntervals);
    await this.repeatTimeouts();
    this.#startedTimers.push(...this.#findTimers(endedLoops).map(([tracked]) => tracked));
    this.resumeStartedTimers();
  }

  resumeStartedTimers(): void {
    resumeTimers(this.#startedTimers.splice(0).filter((it) => !it.timer._destroyed));
  }

  #findTimers(records: TimeoutRecord[]): [TrackedTimer, durationMs: number][] {
    return this.#timers.filter(
      ([{ key, timer }, durationMs]) =>
        !timer._destroyed && records.some((it) => it[0] === key && it[1] === durationMs),
    );
  }

  #makeDue(records: TimeoutRecord[]): void {
    for (const [tracked, durationMs] of this.#findTimers(records)) {
      const delayMs = 1 - 1 / (2 + durationMs);
      tracked.suspendTimer(delayMs);
      this.#repeatedTimers.set(tracked, delayMs);
    }
  }

  #restoreDeadline(tracked: TrackedTimer): void {
    const delayMs = this.#sourceHistory?.pendingDelays.get(getDelayKey(tracked));
    if (delayMs === undefined || tracked.isRepeating) return;
    this.#sourceHistory?.pendingDelays.delete(getDelayKey(tracked));
    tracked.suspendTimer(delayMs - (performance.now() - this.#restoreTime));
    tracked.resumeTimer();
  }

  #undoIfEnded(tracked: TrackedTimer): void {
    const isEnded = (this.#remainingCounts.get(tracked.name) ?? 0) > 0;
    if (isEnded && tracked.timer._repeat === null) this.#undoNextRun(tracked);
  }

  /**
   * Also undoes the run of each timeout that this run starts, if that has ended on the source. Such a
   * timeout keeps its delay, because it may race against I/O.
   */
  #undoNextRun(tracked: TrackedTimer, handleEnd?: (startedTimers: TrackedTimer[]) => void): void {
    const { timer, location, name } = tracked;
    this.#remainingCounts.set(name, (this.#remainingCounts.get(name) ?? 0) - 1);
    this.#undoneTimers.add(tracked);
    const callback = timer._onTimeout;
    timer._onTimeout = (...values: unknown[]) => {
      timer._onTimeout = callback;
      this.#undoneTimers.delete(tracked);
      const listModuleTimers = () => this.work.listTimers().filter((it) => !it.owner);
      const previousTimers = new Set(listModuleTimers());
      undoModuleChanges(
        () => this.saveState(location),
        () => {
          const startedTimers = listModuleTimers().filter((it) => !previousTimers.has(it));
          for (const it of startedTimers) {
            this.#undoIfEnded(it);
            this.#restoreDeadline(it);
          }
          handleEnd?.(startedTimers);
        },
      );
      Reflect.apply(callback, timer, values);
    };
  }
}

function getDelayKey({ name, timer }: TrackedTimer): string {
  return `${name} ${timer._idleTimeout}`;
}

/**
 * Undoes the changes of the running callback and of its microtasks. It keeps those of a microtask
 * that has an owner, such as a listener or `handleActivate` that has awaited the callback.
 */
function undoModuleChanges(saveState: () => () => void, handleEnd: () => void): void {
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
      handleEnd();
    }),
  );
}
