/** Checks on the target that each connection has its listeners and timers back. */

import { readFileSync, realpathSync } from "node:fs";

import { waitForBlockers } from "../../awaiting.js";
import { BLOCKING_AGE_MS, MoveRefusedError } from "../../holds.js";
import { hashText } from "./function-key.js";
import { findMissingListener, removeEndedListeners, type SetupRecord } from "./listeners.js";
import type { Connection, Owner } from "./owner.js";
import type { PendingWork } from "./pending-work.js";
import { restoreTimers, type TimerRecord } from "./timers.js";

/** Differs between two processes only if their programs do. */
export const PROGRAM_KEY = hashProgram();

export interface RecoveryRecord {
  programKey?: number;
  isForced?: boolean;
  timers?: TimerRecord[];
}

export class Recovery {
  #setups = new Map<Owner, SetupRecord>();
  #failures: [connection: Connection | undefined, cause: string, isTransient?: boolean][] = [];
  #isNewRevision: boolean;

  constructor(
    private readonly work: PendingWork,
    private readonly record: RecoveryRecord,
  ) {
    this.#isNewRevision = record.programKey !== PROGRAM_KEY;
  }

  /** Release 0.2.0 sends no `setup`. */
  addConnection(owner: Owner, setup: SetupRecord = {}): void {
    this.#setups.set(owner, setup);
  }

  addFailure(connection: Connection, problem: string): void {
    this.#failures.push([connection, `${connection.description} ${problem}`]);
  }

  /** Returns whether all connection listeners have finished within `timeoutMs`. */
  async waitForListeners(timeoutMs: number): Promise<boolean> {
    const findWork = () => {
      // A handler that a router calls has no promise that the adapter could await.
      const isIncomplete = (owner: Owner) => this.#findMissingListener(owner) !== undefined;
      const isWaiting =
        this.#listUnfinishedOwners().length > 0 ||
        [...this.work.listPromiseOwners()].some(isIncomplete);
      return isWaiting || undefined;
    };
    await waitForBlockers(findWork, timeoutMs);
    return this.#listUnfinishedOwners().length === 0;
  }

  /** If a connection is not exact, refuses the move if it `canRefuse`, and otherwise closes it. */
  verifyConnections(canRefuse: boolean): void {
    for (const { connection } of this.#listUnfinishedOwners()) {
      this.addFailure(connection, "has a connection listener that has not finished");
    }
    for (const [owner, setup] of this.#setups) {
      removeEndedListeners(owner, setup);
      const event = this.#findMissingListener(owner);
      if (event === undefined) continue;
      this.addFailure(
        owner.connection,
        `has a listener of ${JSON.stringify(event)} that the connection listener does not add again`,
      );
    }
    this.#verifyTimers();
    if (canRefuse && !this.record.isForced && this.#failures.length > 0) {
      const [, cause, isTransient] = this.#failures.find((it) => !it[2]) ?? this.#failures[0];
      throw isTransient ? new Error(cause) : new MoveRefusedError(cause);
    }
    for (const [connection, cause] of this.#failures) {
      console.warn(`a move ${connection ? "closes a connection" : "loses work"}: ${cause}`);
      connection?.interrupt();
    }
  }

  #verifyTimers(): void {
    const missingTimers = restoreTimers(
      this.record.timers ?? [],
      this.work.listTimers(),
      ({ owner, key }) => Boolean(owner && this.#setups.get(owner)?.timerKeys?.includes(key)),
    );
    if (missingTimers.length === 0) return;
    const connections = new Map<unknown, Connection>(
      [...this.#setups.keys()].map(({ connection }) => [connection.key, connection]),
    );
    for (const [ownerKey, , remainingMs, location] of missingTimers) {
      const cause = `the timer from ${location} is pending, and the target does not start it again`;
      this.#failures.push([connections.get(ownerKey), cause, remainingMs < BLOCKING_AGE_MS]);
    }
  }

  #findMissingListener(owner: Owner): string | undefined {
    const setup = this.#setups.get(owner);
    return setup && findMissingListener(owner, setup, this.#isNewRevision);
  }

  #listUnfinishedOwners(): Owner[] {
    const operations = this.work.listOperations().filter(({ kind }) => kind === "setup");
    return operations.map(({ owner }) => owner);
  }
}

function hashProgram(): number {
  try {
    const path = realpathSync(process.argv[1]);
    return hashText([path, ...process.argv.slice(2), readFileSync(path, "latin1")].join("\0"));
  } catch {
    return hashText(process.execArgv.join("\0"));
  }
}
