/** Checks on the target that each connection has its listeners and timers back. */

import { EventEmitter } from "node:events";
import { readFileSync, realpathSync } from "node:fs";

import { waitForBlockers } from "../../awaiting.js";
import { BLOCKING_AGE_MS, MoveRefusedError } from "../../holds.js";
import type { Difference } from "../variables/comparer.js";
import { findRestartedLoop, type LoopRecord } from "../variables/loop-variables.js";
import type { VariableCheck, VariablesRecord } from "../variables/variable-check.js";
import { canContinueCaller } from "./captures.js";
import { hashText, NATIVE_KEY } from "./function-key.js";
import { findMissingListener, removeEndedListeners, type SetupRecord } from "./listeners.js";
import type { Connection, Owner } from "./owner.js";
import type { PendingWork } from "./pending-work.js";
import { type TimerHistory, TimerMatcher } from "./timer-matching.js";
import { resumeTimers, type TimerRecord, type TrackedTimer } from "./timers.js";

/** Differs between two processes only if their programs do. */
export const PROGRAM_KEY = hashProgram();

export interface RecoveryRecord {
  programKey?: number;
  isForced?: boolean;
  timers?: TimerRecord[];
  /** The JSON of their `TimerDetails`, which is much faster to serialize than the objects. */
  timerDetails?: string;
  timerHistory?: TimerHistory;
  /** By the key of the connection. */
  loops?: Map<Connection["key"], LoopRecord>;
  variables?: VariablesRecord;
  /** Why a forced move has omitted values of the application's state. */
  omissions?: string[];
}

/** How long the target waits for connection listeners while it can refuse the move, and after that. */
const RESTORE_TIMEOUT_MS = 400;
const RECOVERY_TIMEOUT_MS = 5000;

const REHEARSAL_EVENT = "splice:rehearsal";
/** With two targets of a call, V8 does not specialize it for one. */
const REHEARSAL_LISTENERS = [rehearseListeners, () => {}];

/** Also runs the code of a connection's recovery, so that V8 optimizes it ahead of the pause. */
export function prepareRecovery(owner: Owner, setup?: SetupRecord, server?: EventEmitter): void {
  owner.sourceSetup = setup;
  if (!server) return;
  const emitEvent = () => owner.work.emitEvent(server, REHEARSAL_EVENT, [owner], owner, "setup");
  emitEvent();
  for (const listener of REHEARSAL_LISTENERS) {
    server.on(REHEARSAL_EVENT, listener);
    emitEvent();
  }
  server.removeAllListeners(REHEARSAL_EVENT);
}

function rehearseListeners(owner: Owner): void {
  const socket = owner.connection.socket as EventEmitter;
  const events = owner.sourceSetup?.events ?? [];
  const ignoreEvent = () => {};
  for (const event of events) socket.on(event, ignoreEvent);
  findMissingListener(owner, false);
  // The socket's own method would record a change of the setup.
  for (const event of events)
    EventEmitter.prototype.removeListener.call(socket, event, ignoreEvent);
}

export class Recovery {
  #owners: Owner[] = [];
  #failures: [connection: Connection | undefined, cause: string, isTransient?: boolean][] = [];
  #isNewRevision: boolean;
  #isVerified = false;
  #differences: Difference[] = [];
  #checks: (() => void)[] = [];
  /** The timers that wait for their comparison with those of the source. */
  #suspendedTimers: TrackedTimer[] = [];
  /** By `id`, whether a connection listener may be waiting for a timer. */
  #awaitedTimerIds = new Map<number, boolean>();

  constructor(
    private readonly work: PendingWork,
    private readonly record: RecoveryRecord,
    /** When the restore began. */
    private readonly startTime: number,
    private readonly variableCheck?: VariableCheck,
  ) {
    this.#isNewRevision = record.programKey !== PROGRAM_KEY;
    for (const id of record.timerHistory?.setupIds ?? []) work.setupTimerIds.add(id);
    // A timer is not scheduled yet while its hook runs.
    work.handleTimerStart = (tracked) => {
      if (tracked.timer._idleTimeout <= RECOVERY_TIMEOUT_MS)
        queueMicrotask(() => this.#suspendTimer(tracked));
    };
  }

  /** `check` runs after the restore hook and the connection listeners. */
  addCheck(check: () => void): void {
    this.#checks.push(check);
  }

  /** Records a `cause` that refuses the move, or else closes `connections`. */
  addSharedFailure(connections: Connection[], cause: string): void {
    for (const connection of [undefined, ...connections]) this.#failures.push([connection, cause]);
  }

  addConnection(owner: Owner): void {
    this.#owners.push(owner);
  }

  addFailure(connection: Connection, problem: string): void {
    this.#failures.push([connection, `${connection.description} ${problem}`]);
  }

  /** Runs the connection listeners, and refuses an unforced move if a connection is not exact. */
  async restoreListeners(callListeners: () => void): Promise<void> {
    this.work.handleRecoveryError = ({ connection }, error) =>
      this.addFailure(connection, `has a listener that fails on the target: ${error}`);
    callListeners();
    if (await this.#waitForListeners(RESTORE_TIMEOUT_MS)) this.#verifyConnections();
    if (this.record.isForced || this.#failures.length === 0) return;
    const [, cause, isTransient] = this.#failures.find((it) => !it[2]) ?? this.#failures[0];
    throw isTransient ? new Error(cause) : new MoveRefusedError(cause);
  }

  /**
   * Closes the connections that are not exact. Close listeners must not run before the activation.
   * `resumeModules` resumes the modules' work that an unfinished connection listener may await.
   */
  async finishRecovery(lossCauses: string[], resumeModules: () => Promise<void>): Promise<void> {
    if (!this.#isVerified) {
      this.work.handleTimerStart = undefined;
      resumeTimers(this.#suspendedTimers);
      await resumeModules();
      // Input must wait for the listeners, which may not have subscribed to it yet.
      await this.#waitForListeners(RECOVERY_TIMEOUT_MS);
      this.#verifyConnections();
    }
    this.work.handleRecoveryError = undefined;
    // No listener may run before this, because it could change a variable.
    const handleDifference = ([owner, cause]: Difference) => reportLoss(owner?.connection, cause);
    for (const [owner, cause] of this.variableCheck?.findRemainingDifferences?.(handleDifference) ??
      [])
      this.#failures.push([owner?.connection, cause]);
    for (const [connection, cause] of this.#failures) reportLoss(connection, cause);
    const { notices = [] } = this.record.variables ?? {};
    const lostVariables = this.#differences.filter(([, , affectsAll]) => affectsAll);
    const omissions = [
      ...(this.record.omissions ?? []),
      ...lostVariables.map(([, it]) => it),
      ...lossCauses,
    ];
    if (notices.length > 0) console.warn(`a move ${notices.join(", ")}`);
    if (omissions.length === 0) return;
    console.warn(`a forced move loses state and closes all connections: ${omissions.join("; ")}`);
    for (const { connection } of this.#owners) connection.interrupt();
  }

  #suspendTimer(tracked: TrackedTimer): void {
    const { id, timer, callback, location } = tracked;
    if (!this.work.handleTimerStart || timer._destroyed || !location || id === NATIVE_KEY) return;
    const isAwaited =
      this.#awaitedTimerIds.get(id) ?? canContinueCaller(callback, timer._timerArgs);
    this.#awaitedTimerIds.set(id, isAwaited);
    if (isAwaited) return;
    tracked.suspendTimer(timer._idleTimeout);
    this.#suspendedTimers.push(tracked);
  }

  /** Returns whether all connection listeners have finished within `timeoutMs`. */
  async #waitForListeners(timeoutMs: number): Promise<boolean> {
    let differences: Difference[] | undefined;
    const findWork = () => {
      // A handler that a router calls has no promise that the adapter could await.
      const isIncomplete = (owner: Owner) => this.#findMissingListener(owner) !== undefined;
      if (this.#listUnfinishedOwners().length > 0) return true;
      const promiseOwners = this.work.listPromiseOwners();
      if ([...promiseOwners].some(isIncomplete)) return true;
      // A promise that a listener has not returned may still set a variable.
      differences = this.#findDifferences();
      const canChange = ([owner]: Difference) =>
        owner ? promiseOwners.has(owner) : promiseOwners.size > 0;
      return differences.some(canChange) || undefined;
    };
    await waitForBlockers(findWork, timeoutMs);
    this.#differences = differences ?? this.#findDifferences();
    return this.#listUnfinishedOwners().length === 0;
  }

  #verifyConnections(): void {
    this.#isVerified = true;
    for (const { connection } of this.#listUnfinishedOwners()) {
      this.addFailure(connection, "has a connection listener that has not finished");
    }
    // An index is faster than an iterator in code that runs for the first time.
    for (let index = 0; index < this.#owners.length; index++) {
      const owner = this.#owners[index];
      if (owner.sourceSetup?.changes) removeEndedListeners(owner);
      const loop = findRestartedLoop(owner, this.record.loops?.get(owner.connection.key));
      if (loop) this.addFailure(owner.connection, loop);
      const event = findMissingListener(owner, this.#isNewRevision);
      if (event === undefined) continue;
      this.addFailure(
        owner.connection,
        `has a listener of ${JSON.stringify(event)} that the connection listener does not add again`,
      );
    }
    this.#verifyTimers();
    for (const check of this.#checks) check();
    for (const [owner, cause] of this.#differences) this.#failures.push([owner?.connection, cause]);
  }

  #findDifferences(): Difference[] {
    const { variables } = this.record;
    if (!variables || !this.variableCheck) return [];
    return this.variableCheck.findDifferences(
      variables,
      this.#owners,
      this.#isNewRevision,
      this.startTime,
    );
  }

  #verifyTimers(): void {
    const { timers = [], timerDetails = "[]", timerHistory, variables } = this.record;
    this.work.handleTimerStart = undefined;
    const isEdited = this.#isNewRevision || variables?.sourceKey !== this.variableCheck?.sourceKey;
    const matcher = new TimerMatcher(
      timers,
      JSON.parse(timerDetails),
      this.work.listTimers(),
      timerHistory,
      isEdited,
    );
    const missingTimers = matcher.restoreTimers();
    for (const location of new Set(matcher.ambiguousRecords.map((it) => it[3]))) {
      const cause = `the timers from ${location} differ only in their deadlines; start each with its remaining delay, or use the option timers`;
      this.#failures.push([undefined, cause]);
    }
    if (missingTimers.length === 0) return;
    const connections = new Map<unknown, Connection>(
      this.#owners.map(({ connection }) => [connection.key, connection]),
    );
    for (const [ownerKey, , remainingMs, location] of missingTimers) {
      const cause = `the timer from ${location} is pending, and the target does not start it again; clear it, start it in the option restore, or use the option timers`;
      this.#failures.push([connections.get(ownerKey), cause, remainingMs < BLOCKING_AGE_MS]);
    }
  }

  #findMissingListener(owner: Owner): string | undefined {
    return findMissingListener(owner, this.#isNewRevision);
  }

  #listUnfinishedOwners(): Owner[] {
    const operations = this.work.listOperations().filter(({ kind }) => kind === "setup");
    return operations.map(({ owner }) => owner);
  }
}

function reportLoss(connection: Connection | undefined, cause: string): void {
  console.warn(`a move ${connection ? "closes a connection" : "loses state or work"}: ${cause}`);
  connection?.interrupt();
}

function hashProgram(): number {
  try {
    const path = realpathSync(process.argv[1]);
    return hashText([path, ...process.argv.slice(2), readFileSync(path, "latin1")].join("\0"));
  } catch {
    return hashText(process.execArgv.join("\0"));
  }
}
