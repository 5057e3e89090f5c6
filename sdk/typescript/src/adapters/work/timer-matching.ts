/** Decides on a target which of its timers are those of the source, and which have ended there. */

import { NATIVE_KEY } from "./function-key.js";
import type { SetupTimer } from "./listeners.js";
import {
  getLoopTime,
  readSubjects,
  type TimerDetails,
  type TimerRecord,
  type TrackedTimer,
} from "./timers.js";

/** Two deadlines count as the same within this time, which is the default freeze timeout. */
const DEADLINE_TOLERANCE_MS = 1000;
/** A callback that resets the variable of its timer expects a later connection to start another. */
const RESETTING_CALLBACK = /[^=!]= ?(null|undefined|false)\b|\bdelete\b/;

/** What the source knows of the timers that are no longer pending. */
export interface TimerHistory {
  /** The `id` of each timer that any connection's setup has started. */
  setupIds: Set<number>;
  /** The modules' timers that have ended, and have left nothing behind in their process. */
  endedModuleTimers: [key: number, durationMs: number][];
}

/** A record or a timer of the target. */
interface Candidate {
  ownerKey: unknown;
  key: number;
  id: number;
  durationMs: number;
  remainingMs: number;
  isOfSetup?: boolean;
  isRepeating?: boolean;
  subject?: TrackedTimer["subject"];
}

type Expected = Candidate & { record: TimerRecord };
type Actual = Candidate & { tracked: TrackedTimer };

export class TimerMatcher {
  /** The records that could belong to several of the target's timers, with other deadlines. */
  readonly ambiguousRecords: TimerRecord[] = [];
  /** Those without a partner so far. */
  #expected: Set<Expected>;
  #actual: Set<Actual>;
  /** In an edited program, the owner and key of each record. */
  #pendingNames: Set<string>;

  constructor(
    records: TimerRecord[],
    /** In the order of `records`. Release 0.3.0 sends none. */
    details: TimerDetails[],
    timers: TrackedTimer[],
    private readonly history: TimerHistory | undefined,
    /** Whether callbacks may have another text than on the source. */
    private readonly isEdited: boolean,
  ) {
    const now = getLoopTime();
    this.#pendingNames = new Set(isEdited ? records.map(([owner, key]) => `${owner} ${key}`) : []);
    this.#expected = new Set(records.map((it, index) => describeRecord(it, details[index])));
    this.#actual = new Set(timers.map((it) => describeTimer(it, now)));
  }

  /**
   * Suspends each timer with the delay of its record, and clears those that have ended on the source.
   * Returns the required records that have no timer.
   */
  restoreTimers(): TimerRecord[] {
    const sourceKeys = new Set(Array.from(this.#expected, ({ key }) => key));
    const targetKeys = new Set(Array.from(this.#actual, ({ key }) => key));
    this.#matchByOwner();
    this.#matchBySubject();
    for (const timer of this.#actual) if (this.#hasEnded(timer)) this.#clearTimer(timer);
    if (this.isEdited) this.#matchEditedTimers(sourceKeys, targetKeys);
    return Array.from(this.#expected, (it) => it.record).filter(([, , , location]) => location);
  }

  /** Most timers need no more than this, which reads no closure. */
  #matchByOwner(): void {
    const isIdentifiedByOwner = ({ subject, ownerKey, isOfSetup }: Candidate) =>
      isOfSetup || !subject?.features.length || subject.socketKey === ownerKey;
    this.#matchGroups(
      (it) => isIdentifiedByOwner(it) && `${it.ownerKey} ${it.key} ${it.durationMs}`,
      (records, timers) => {
        if (timers.length === 1 || !records[0].subject?.features.length)
          this.#pairInOrder(records, timers);
      },
    );
  }

  /** A room's timer belongs to whichever connection came first, or to the restore hook. */
  #matchBySubject(): void {
    const ids = new Set(Array.from(this.#expected, ({ id }) => id));
    this.#readSubjects([...this.#actual].filter(({ id }) => ids.has(id)));
    const pairTimers = (records: Expected[], timers: Actual[]) => this.#pairTimers(records, timers);
    this.#matchGroups(
      ({ id, subject }) => subject?.socketKey !== undefined && `${id} ${subject.socketKey}`,
      pairTimers,
    );
    // Release 0.3.0 sends no subject.
    this.#matchGroups(
      (it) =>
        it.id !== NATIVE_KEY &&
        !("record" in it && it.subject && !it.isOfSetup) &&
        `${it.id} ${it.ownerKey}`,
      (records, timers) => records.length === timers.length && pairTimers(records, timers),
    );
    this.#matchGroups(
      ({ id }) => id !== NATIVE_KEY && `${id}`,
      (records, timers) => {
        // A connection's ended timer can continue only as one that was restarted for its subject.
        const restarts = records.filter(
          (it) => !it.isOfSetup && it.subject?.socketKey === undefined,
        );
        const features = new Set(restarts.flatMap(listFeatures));
        const ownerKeys = new Set(records.map((it) => it.ownerKey));
        const canContinue = ({ subject }: Actual) =>
          restarts.length > 0 &&
          subject?.socketKey === undefined &&
          (features.size === 0 || subject?.features.some((it) => features.has(it)));
        pairTimers(
          records,
          timers.filter(
            (it) => !isOfSourceSetup(it) || ownerKeys.has(it.ownerKey) || canContinue(it),
          ),
        );
      },
    );
  }

  /** Pairs timers of one callback by their subjects, or else by their deadlines. */
  #pairTimers(allRecords: Expected[], allTimers: Actual[]): void {
    const timersByFeature = indexUniqueValues(allTimers, listFeatures);
    const votes = new Map<Expected, Map<Actual, number>>();
    for (const [feature, record] of indexUniqueValues(allRecords, listFeatures)) {
      const timer = timersByFeature.get(feature);
      if (!record || !timer) continue;
      const counts = votes.get(record) ?? new Map<Actual, number>();
      votes.set(record, counts.set(timer, (counts.get(timer) ?? 0) + 1));
    }
    for (const [record, counts] of votes) {
      const [best, second] = [...counts].sort((left, right) => right[1] - left[1]);
      if (best[1] !== second?.[1] && this.#actual.has(best[0])) this.#pairTimer(record, best[0]);
    }
    const listRecords = () =>
      allRecords.filter((it) => this.#expected.has(it)).sort(compareDeadlines);
    const listTimers = () => allTimers.filter((it) => this.#actual.has(it)).sort(compareDeadlines);
    this.#pairByConnection(listRecords(), listTimers());
    this.#pairByDeadline(listRecords(), listTimers());
    const [records, timers] = [listRecords(), listTimers()];
    // Exchanging two intervals only shifts their ticks.
    const isHarmless = records.every((it) => !it.record[3]) || timers.every((it) => it.isRepeating);
    if (isHarmless || timers.length <= 1) {
      this.#pairInOrder(records, timers);
      return;
    }
    for (const record of records.slice(0, timers.length)) {
      this.#expected.delete(record);
      this.ambiguousRecords.push(record.record);
    }
    for (const timer of records.length > 0 ? timers : []) this.#actual.delete(timer);
  }

  #pairByConnection(records: Expected[], timers: Actual[]): void {
    const timersByOwner = indexUniqueValues(timers, (it) => [it.ownerKey]);
    for (const [ownerKey, record] of indexUniqueValues(records, (it) => [it.ownerKey])) {
      const timer = timersByOwner.get(ownerKey);
      if (record && timer) this.#pairTimer(record, timer);
    }
  }

  /** Both arguments are sorted by deadline. */
  #pairByDeadline(records: Expected[], timers: Actual[]): void {
    const pairs: [Expected, Actual][] = [];
    for (const timer of timers) {
      const record = records[pairs.length];
      if (record && Math.abs(compareDeadlines(record, timer)) <= DEADLINE_TOLERANCE_MS)
        pairs.push([record, timer]);
    }
    if (pairs.length === records.length) for (const pair of pairs) this.#pairTimer(...pair);
  }

  #matchEditedTimers(sourceKeys: Set<number>, targetKeys: Set<number>): void {
    const isEdited = (it: Expected | Actual) =>
      "record" in it
        ? it.record[3] !== "" && !targetKeys.has(it.key)
        : it.tracked.isRequired && !sourceKeys.has(it.key) && !isOfSourceSetup(it);
    const pairInOrder = (records: Expected[], timers: Actual[]) =>
      this.#pairInOrder(records, timers);
    this.#matchGroups((it) => isEdited(it) && `${it.ownerKey} ${it.durationMs}`, pairInOrder);
    const endedTimers = new Map<unknown, SetupTimer[]>();
    const clearEndedTimers = (isSame: (ended: SetupTimer, timer: Actual) => boolean) => {
      for (const timer of [...this.#actual].filter((it) => it.isOfSetup && it.id && isEdited(it))) {
        const ended =
          endedTimers.get(timer.ownerKey) ?? this.#listEndedSetupTimers(timer, targetKeys);
        const index = ended.findIndex((it) => isSame(it, timer));
        endedTimers.set(
          timer.ownerKey,
          ended.filter((_, other) => other !== index),
        );
        if (index >= 0) this.#clearTimer(timer);
      }
    };
    clearEndedTimers(([, durationMs], timer) => durationMs === timer.durationMs);
    // Without evidence of which is which, each keeps its own delay.
    const keepDelays = (records: Expected[], timers: Actual[]) => {
      for (const [index, timer] of timers.slice(0, records.length).entries())
        this.#pairTimer(records[index], timer, timer.remainingMs);
    };
    this.#matchGroups(
      (it) => isEdited(it) && it.isOfSetup !== false && `${it.ownerKey}`,
      keepDelays,
    );
    clearEndedTimers(([, , isRepeating], timer) => !isRepeating && !timer.isRepeating);
    this.#matchGroups(
      (it) => isEdited(it) && "all",
      (records, timers) => {
        // The target may start a timer again with its whole duration, or with what remains of it.
        for (const record of records) {
          const isSimilar = (it: Actual) =>
            it.durationMs === record.durationMs ||
            (it.isRepeating && record.isRepeating !== false) ||
            Math.abs(compareDeadlines(it, record)) <= DEADLINE_TOLERANCE_MS;
          const index = timers.findIndex(isSimilar);
          if (index >= 0) keepDelays([record], timers.splice(index, 1));
        }
      },
    );
  }

  /** Returns the timers of the source's setup of a connection whose callbacks the target lacks. */
  #listEndedSetupTimers({ tracked, ownerKey }: Actual, targetKeys: Set<number>): SetupTimer[] {
    return (tracked.owner?.sourceSetup?.timers ?? []).filter(
      ([key]) => !targetKeys.has(key) && !this.#pendingNames.has(`${ownerKey} ${key}`),
    );
  }

  #hasEnded(timer: Actual): boolean {
    const { tracked, key, id, durationMs } = timer;
    if (id === NATIVE_KEY) return false;
    if (!tracked.owner) {
      const isSame = (it: [number, number]) =>
        it[0] === key && (it[1] === durationMs || key !== NATIVE_KEY);
      return this.history?.endedModuleTimers.some(isSame) ?? false;
    }
    if (isOfSourceSetup(timer)) return true;
    if (!timer.isOfSetup || timer.isRepeating || !this.history?.setupIds.has(id)) return false;
    // On the source, the setup of a connection that has left started this timer for its room.
    this.#readSubjects([timer]);
    return (
      timer.subject?.socketKey === undefined && !RESETTING_CALLBACK.test(`${tracked.callback}`)
    );
  }

  #readSubjects(timers: Actual[]): void {
    readSubjects(timers.map(({ tracked }) => tracked));
    for (const timer of timers) timer.subject = timer.tracked.subject;
  }

  /** Calls `match` for each name that both records and timers have. */
  #matchGroups(
    getName: (candidate: Expected | Actual) => string | false,
    match: (records: Expected[], timers: Actual[]) => unknown,
  ): void {
    if (this.#expected.size === 0) return;
    const groups = new Map<string | false, [Expected[], Actual[]]>();
    for (const record of this.#expected) {
      const name = getName(record);
      if (name && !groups.get(name)?.[0].push(record)) groups.set(name, [[record], []]);
    }
    for (const timer of this.#actual) groups.get(getName(timer))?.[1].push(timer);
    for (const [records, timers] of groups.values()) if (timers.length > 0) match(records, timers);
  }

  #pairInOrder(records: Expected[], timers: Actual[]): void {
    for (const [index, timer] of timers.slice(0, records.length).entries())
      this.#pairTimer(records[index], timer);
  }

  #pairTimer(record: Expected, timer: Actual, remainingMs = record.remainingMs): void {
    timer.tracked.suspendTimer(remainingMs);
    this.#expected.delete(record);
    this.#actual.delete(timer);
  }

  #clearTimer(timer: Actual): void {
    clearTimeout(timer.tracked.timer);
    this.#actual.delete(timer);
  }
}

function describeRecord(record: TimerRecord, details?: TimerDetails): Expected {
  const [ownerKey, key, remainingMs, , durationMs] = record;
  return { ownerKey, key, id: key, remainingMs, durationMs, record, ...details };
}

function describeTimer(tracked: TrackedTimer, now: number): Actual {
  const { owner, key, id, isOfSetup, isRepeating, timer } = tracked;
  const times = { durationMs: timer._idleTimeout, remainingMs: tracked.getRemainingMs(now) };
  return { ownerKey: owner?.connection.key, key, id, isOfSetup, isRepeating, tracked, ...times };
}

function isOfSourceSetup({ tracked, id }: Actual): boolean {
  return tracked.owner?.sourceSetup?.timerKeys?.includes(id) ?? false;
}

function compareDeadlines(left: Candidate, right: Candidate): number {
  return left.remainingMs - right.remainingMs;
}

function listFeatures({ subject }: Candidate): number[] {
  return subject?.features ?? [];
}

/** Maps a value that several of `candidates` have to undefined. */
function indexUniqueValues<T>(
  candidates: T[],
  listValues: (candidate: T) => unknown[],
): Map<unknown, T | undefined> {
  const index = new Map<unknown, T | undefined>();
  for (const candidate of candidates) {
    for (const value of listValues(candidate))
      index.set(value, index.has(value) ? undefined : candidate);
  }
  return index;
}
