/**
 * Carries the schedule of `setTimeout` and `setInterval` over. A callback cannot move, so the target
 * must start the same timer again. That one then gets the remaining delay of the source's.
 */

import type { Steps } from "../variables/steps.js";
import { describeSubjects, type Subject } from "./captures.js";
import { hashText, NATIVE_KEY } from "./function-key.js";
import type { Connection, Owned, Owner } from "./owner.js";
import type { Lineage } from "./timer-lineage.js";

const MAX_DELAY_MS = 2 ** 31 - 1;
const SUBJECTS_PER_STEP = 16;
/** Of more timers that have started since the scan, the others are matched by their connection. */
const MAX_PAUSE_SUBJECT_COUNT = 256;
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

export type TimerDetails = Pick<TrackedTimer, "id" | "isOfSetup" | "isRepeating" | "subject">;

export class TrackedTimer {
  /** Like `key`, but a bound function has the hash of its name. */
  readonly id: number;
  /** `clearTimeout` removes it from `timer`. */
  readonly callback: unknown;
  /** Whether the setup of its owner has started it. */
  isOfSetup = false;
  /** Whether its request was woken from a wait, so that it is no longer safe to repeat. */
  followsWake = false;
  /** Defined if no listener has started it. */
  lineage?: Lineage;
  subject?: Subject;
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
  ) {
    const { name } = timer._onTimeout;
    this.callback = timer._onTimeout;
    this.id = key === NATIVE_KEY && name.startsWith("bound ") ? hashText(name) : key;
  }

  /** A package's timer is mostly housekeeping. A promise's timer with `unref` is mostly a timeout. */
  get isRequired(): boolean {
    const { owner, location, timer } = this;
    if (this.lineage && !this.lineage.isStartedByTick) return false;
    const { affectsOnlySocket, socketKey } = this.subject ?? {};
    if (owner?.isClosed && affectsOnlySocket && socketKey === owner.connection.key) return false;
    if (owner?.isRestartable && !this.followsWake) return false;
    return location !== "" && (timer.hasRef() || this.id !== NATIVE_KEY);
  }

  getRemainingMs(now: number): number {
    const { _idleStart, _idleTimeout } = this.timer;
    const delayMs =
      this.#override?.startTime === _idleStart ? this.#override.delayMs : _idleTimeout;
    const remainingMs = _idleStart + delayMs - now;
    // Overdue timers get fractions of a millisecond, in the order of their deadlines.
    return this.suspendedDelayMs ?? (remainingMs >= 1 ? remainingMs : 1 / (2 - remainingMs));
  }

  suspendTimer(remainingMs: number): void {
    if (this.suspendedDelayMs === undefined) this.#setDelay(MAX_DELAY_MS);
    this.suspendedDelayMs = remainingMs;
  }

  resumeTimer(): void {
    if (this.suspendedDelayMs !== undefined) this.#setDelay(Math.max(1, this.suspendedDelayMs));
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

/** Resumes `timers` in the order of their deadlines, which is also that in which overdue ones fire. */
export function resumeTimers(timers: TrackedTimer[]): void {
  const getDelayMs = (timer: TrackedTimer) => timer.suspendedDelayMs ?? 0;
  for (const timer of timers.sort((left, right) => getDelayMs(left) - getDelayMs(right)))
    timer.resumeTimer();
}

/** Sets the `subject` of the application's timers among `timers`. */
export function readSubjects(timers: TrackedTimer[], maxCount = Infinity): void {
  const unread = timers
    .filter((it) => !it.subject && it.location && it.id !== NATIVE_KEY)
    .slice(0, maxCount);
  const subjects = describeSubjects(unread.map((it) => [it.callback, it.timer._timerArgs]));
  for (const [index, timer] of unread.entries()) timer.subject = subjects[index];
}

/** Reads the subjects ahead of the pause. */
export function* scanSubjects(timers: TrackedTimer[]): Steps {
  for (const timer of timers) timer.subject = undefined;
  for (let index = 0; index < timers.length; index += SUBJECTS_PER_STEP)
    yield void readSubjects(timers.slice(index, index + SUBJECTS_PER_STEP));
}

/** Suspends `timers`, so that none fires in two processes or counts the pause, and describes them. */
export function snapshotTimers(timers: TrackedTimer[]): {
  timers: TimerRecord[];
  timerDetails: string;
} {
  const now = getLoopTime();
  readSubjects(timers, MAX_PAUSE_SUBJECT_COUNT);
  const details = timers.map(
    ({ id, isOfSetup, isRepeating, subject }): TimerDetails => ({
      id,
      isOfSetup,
      isRepeating,
      subject,
    }),
  );
  const records = timers.map((tracked): TimerRecord => {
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
  return { timers: records, timerDetails: JSON.stringify(details) };
}
