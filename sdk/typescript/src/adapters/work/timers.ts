/**
 * Carries the schedule of `setTimeout` and `setInterval` over. A callback cannot move, so the target
 * must start the same timer again. That one then gets the remaining delay of the source's.
 */

import { NATIVE_KEY } from "./function-key.js";
import type { Connection, Owned, Owner } from "./owner.js";

const MAX_DELAY_MS = 2 ** 31 - 1;
/** The key of the owner of what no client has caused, such as the restore hook. */
export const SERVICE_KEY = "service";

/** Node has no public way to read or change a timer's deadline. */
export interface InternalTimeout extends NodeJS.Timeout, Owned {
  _destroyed: boolean;
  _idleStart: number;
  _idleTimeout: number;
  _repeat: number | null;
  _timerArgs?: unknown[];
}

/** `location` is empty unless the target must have the timer. */
export type TimerRecord = [
  ownerKey: Connection["key"] | undefined,
  key: number,
  remainingMs: number,
  location: string,
  durationMs: number,
];

export class TrackedTimer {
  /** The remaining delay of a suspended timer. */
  suspendedDelayMs?: number;
  /** For a package's timer, its `location` if it turns out to call the application. */
  packageLocation?: string;
  /** The delay that `#setDelay` has given to the run that starts at `startTime`. */
  #override?: { startTime: number; delayMs: number };

  constructor(
    readonly timer: InternalTimeout,
    readonly key: number,
    /** The file and line that has started it, or empty for a package's own timer. */
    public location: string,
    /** Whether it is an interval, or was started by its own callback. */
    readonly isRepeating: boolean,
    readonly owner?: Owner,
  ) {}

  /** A package's timer is mostly housekeeping. A promise's timer with `unref` is mostly a timeout. */
  get isRequired(): boolean {
    const { owner, location, timer } = this;
    if (!owner || owner === owner.work.backgroundOwner || owner.isRestartable) return false;
    return location !== "" && (timer.hasRef() || this.key !== NATIVE_KEY);
  }

  getRemainingMs(now: number): number {
    const { _idleStart, _idleTimeout } = this.timer;
    const delayMs =
      this.#override?.startTime === _idleStart ? this.#override.delayMs : _idleTimeout;
    return this.suspendedDelayMs ?? Math.max(1, _idleStart + delayMs - now);
  }

  suspendTimer(remainingMs: number): void {
    if (this.suspendedDelayMs === undefined) this.#setDelay(MAX_DELAY_MS);
    this.suspendedDelayMs = remainingMs;
  }

  resumeTimer(): void {
    if (this.suspendedDelayMs !== undefined) this.#setDelay(this.suspendedDelayMs);
    this.suspendedDelayMs = undefined;
  }

  /** Keeps the timer's own duration, for its next repeat or `refresh`. */
  #setDelay(delayMs: number): void {
    const { timer } = this;
    const durationMs = timer._idleTimeout;
    timer._idleTimeout = delayMs;
    timer.refresh();
    timer._idleTimeout = durationMs;
    this.#override = { startTime: timer._idleStart, delayMs };
  }
}

/** Returns the time on the clock of `_idleStart`. */
export function getLoopTime(): number {
  const timer = setTimeout(() => {}, MAX_DELAY_MS) as InternalTimeout;
  clearTimeout(timer);
  return timer._idleStart;
}

/** Suspends `timers`, so that none fires in two processes or counts the pause, and describes them. */
export function snapshotTimers(timers: TrackedTimer[]): TimerRecord[] {
  const now = getLoopTime();
  return timers.map((tracked) => {
    const remainingMs = tracked.getRemainingMs(now);
    if (tracked.location || tracked.isRepeating) tracked.suspendTimer(remainingMs);
    const location = tracked.isRequired ? tracked.location : "";
    return [
      tracked.owner?.connection.key,
      tracked.key,
      remainingMs,
      location,
      tracked.timer._idleTimeout,
    ];
  });
}

/**
 * Suspends each of `timers` with the delay of its record, and clears those that `hasEnded` on the
 * source. Returns the required records that have no timer.
 */
export function restoreTimers(
  records: TimerRecord[],
  timers: TrackedTimer[],
  hasEnded: (timer: TrackedTimer) => boolean,
): TimerRecord[] {
  const unmatchedTimers = new Set(timers);
  let unmatchedRecords = records;
  const matchTimers = (
    getName: (ownerKey: unknown, key: number, durationMs: number) => unknown,
  ) => {
    if (unmatchedRecords.length === 0) return;
    const candidates = new Map<unknown, TrackedTimer[]>();
    for (const timer of [...unmatchedTimers].reverse()) {
      const name = getName(timer.owner?.connection.key, timer.key, timer.timer._idleTimeout);
      if (!candidates.get(name)?.push(timer)) candidates.set(name, [timer]);
    }
    candidates.delete(undefined);
    unmatchedRecords = unmatchedRecords.filter(([ownerKey, key, remainingMs, , durationMs]) => {
      const timer = candidates.get(getName(ownerKey, key, durationMs))?.pop();
      timer?.suspendTimer(remainingMs);
      return !(timer && unmatchedTimers.delete(timer));
    });
  };
  // Several timers may have one text, as all those that resolve a promise do.
  matchTimers((ownerKey, key, durationMs) => `${ownerKey} ${key} ${durationMs}`);
  matchTimers((ownerKey, key) => (key === NATIVE_KEY ? undefined : `${ownerKey} ${key}`));
  // A room's timer belongs to whichever connection came first, or to the restore hook.
  matchTimers((_, key) => (key === NATIVE_KEY ? undefined : key));
  for (const timer of unmatchedTimers) {
    if (timer.key === NATIVE_KEY || !hasEnded(timer)) continue;
    clearTimeout(timer.timer);
    unmatchedTimers.delete(timer);
  }
  // The callback of a new revision has another text. Without evidence, the delay stays its own.
  const spareCounts = new Map<unknown, number>();
  for (const { owner, isRequired } of unmatchedTimers) {
    const ownerKey = owner?.connection.key;
    if (isRequired) spareCounts.set(ownerKey, (spareCounts.get(ownerKey) ?? 0) + 1);
  }
  const takeSpare = (ownerKey: unknown) => {
    const count = spareCounts.get(ownerKey) ?? 0;
    spareCounts.set(ownerKey, count - 1);
    return count > 0;
  };
  return unmatchedRecords.filter(
    ([ownerKey, , , location]) => location && !takeSpare(ownerKey) && !takeSpare(SERVICE_KEY),
  );
}
