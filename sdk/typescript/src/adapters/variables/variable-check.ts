/**
 * Finds the variables whose values a move would lose. They cannot be set from outside, so the source
 * sends digests, and the target compares its own after the connection listeners. The source scans
 * everything ahead of the pause, which reads again what may have changed. See journal/node-variables.md.
 */

import { MoveRefusedError } from "../../holds.js";
import type { MoveInfo } from "../../service.js";
import type { Owner } from "../work/owner.js";
import { Comparer, type Difference } from "./comparer.js";
import {
  CONNECTIONS_PER_BATCH,
  ConnectionCheck,
  type ConnectionRecord,
} from "./connection-check.js";
import type { OwnerKey } from "./digest.js";
import { recordInitialObjects } from "./initial-objects.js";
import { ModuleCheck, type ModuleVariable } from "./module-check.js";
import { ModuleScopes } from "./module-scopes.js";
import { listPackageExports } from "./packages.js";
import { buildNamePattern } from "./source-text.js";
import { runInSlices, type Steps } from "./steps.js";
import { isObject } from "./value-kinds.js";

/** The sidecar allows 20 s for the scans and the wait for work. */
const MODULE_TIMEOUT_MS = 6000;
/** It includes the time for the modules. */
const CONNECTION_TIMEOUT_MS = 8000;
const SAMPLE_TIMEOUT_MS = 1000;
const RESCAN_TIMEOUT_MS = 1500;
/** The target compares connections until its restore and the source's reading have taken this long. */
const COMPARISON_BUDGET_MS = 400;
/** At its activation it compares all captured objects, and primitives until this time has passed. */
const ACTIVATION_BUDGET_MS = 500;

export interface VariablesRecord {
  /** Only those that have changed since the start. The others may differ between processes. */
  modules: ModuleVariable[];
  /** Those that most likely differ. Release 0.3.0 compares no others in an unforced move. */
  connections: ConnectionRecord[];
  remainingConnections?: ConnectionRecord[];
  /** How long the source has read variables in the pause. */
  durationMs?: number;
  sourceKey?: number;
  notices: string[];
}

export class VariableCheck {
  #comparer: Comparer;
  #modules: ModuleScopes;
  #moduleCheck: ModuleCheck;
  #connectionCheck: ConnectionCheck;
  readonly sourceKey: number;
  /**
   * Compares the connections for which the latest `findDifferences` has had no time. Primitives beyond
   * `ACTIVATION_BUDGET_MS` follow in slices, each before its connection's first input at the latest.
   */
  findRemainingDifferences?: (handleLateDifference: (it: Difference) => void) => Difference[];

  constructor(
    state: object | undefined,
    snapshotHooks: unknown[],
    localNames: string[],
    listOwners: () => Owner[],
    listFrameworkProperties: () => Map<string, unknown>,
  ) {
    const modules = new ModuleScopes(listFrameworkProperties);
    this.#modules = modules;
    this.sourceKey = modules.sourceKey;
    recordInitialObjects(modules.readVariables(), modules.findUsedNames(snapshotHooks), state);
    this.#comparer = new Comparer(modules.source, localNames, listOwners);
    if (state) this.#comparer.skippedObjects.add(state);
    // A variable with a whole package would otherwise compare that package's own variables.
    for (const object of listPackageExports().filter(isObject))
      this.#comparer.skippedObjects.add(object);
    this.#moduleCheck = new ModuleCheck(modules, this.#comparer, snapshotHooks);
    this.#connectionCheck = new ConnectionCheck(modules, this.#moduleCheck, this.#comparer);
  }

  runInitializer(initialize: () => unknown, hook: unknown): Promise<void> {
    return this.#moduleCheck.runInitializer(initialize, hook);
  }

  /** Returns whether a call of `functions` may use one of `localVariables` other than as a counter. */
  usesLocalVariable(functions: unknown[]): boolean {
    const { localNames } = this.#comparer;
    if (localNames.length === 0) return false;
    const source = this.#modules.listReachableSources(functions).join(";\n");
    const increment = String.raw`[\w$.[\]]*(\+\+|--|\s*[-+*/]=)`;
    return localNames.some((name) =>
      new RegExp(String.raw`(?<!\+\+|--)${buildNamePattern(name)}(?!${increment})`).test(source),
    );
  }

  /** In a forced move, returns why the changes of some variables may be lost. */
  async scanVariables({ isForced, signal }: MoveInfo): Promise<string | undefined> {
    let cause: string | undefined;
    await this.#moduleCheck.waitForInitialValues();
    this.#comparer.forgetMove();
    const deadline = performance.now() + CONNECTION_TIMEOUT_MS;
    if (
      !(await runInSlices(this.#moduleCheck.scanVariables(isForced), MODULE_TIMEOUT_MS, signal))
    ) {
      cause = `the variable "${this.#moduleCheck.scanningName}" is too large to compare in ${MODULE_TIMEOUT_MS} ms`;
      if (!isForced) throw new MoveRefusedError(`${cause}; list it in the option localVariables`);
    }
    // The pause reads the connections that this has not reached. The sample only orders them.
    const steps = this.#connectionCheck.scanConnections();
    await runInSlices(steps, deadline - performance.now(), signal);
    await runInSlices(this.#connectionCheck.chooseSample(), SAMPLE_TIMEOUT_MS, signal);
    return cause;
  }

  async rescanVariables({ signal }: MoveInfo): Promise<void> {
    await runInSlices(this.#connectionCheck.rescanConnections(), RESCAN_TIMEOUT_MS, signal);
  }

  findUnreadableVariable(owner: Owner): string | undefined {
    return this.#connectionCheck.findUnreadableVariable(owner);
  }

  forgetScan(): void {
    this.#moduleCheck.forgetScan();
    this.#connectionCheck.forgetScan();
  }

  snapshotVariables(isForced: boolean): VariablesRecord {
    const startTime = performance.now();
    const modules = this.#moduleCheck.snapshotVariables(isForced);
    const connections = this.#connectionCheck.snapshotConnections(isForced);
    return {
      modules,
      remainingConnections: connections.splice(CONNECTIONS_PER_BATCH),
      connections,
      durationMs: performance.now() - startTime,
      sourceKey: this.sourceKey,
      notices: [...this.#comparer.notices],
    };
  }

  findDifferences(
    record: VariablesRecord,
    owners: Owner[],
    isNewRevision: boolean,
    restoreTime: number,
  ): Difference[] {
    const { modules, connections, remainingConnections = [], durationMs } = record;
    const deadline = restoreTime + COMPARISON_BUDGET_MS - (durationMs ?? 0);
    const getOwner = createOwnerIndex(owners);
    this.#comparer.isEdited = isNewRevision || record.sourceKey !== this.sourceKey;
    // Release 0.3.0 sends no duration, and the values of its scan, which may be outdated.
    const isCurrent = durationMs !== undefined;
    const records = resolveOwners([...connections, ...remainingConnections], getOwner);
    const compareConnections = this.#connectionCheck.createComparison(isNewRevision);
    const sampleDifferences = compareConnections(records.splice(0, connections.length));
    if (!isCurrent && sampleDifferences.length === 0) records.length = 0;
    const differences = [
      ...this.#moduleCheck.findDifferences(modules, getOwner),
      ...sampleDifferences,
    ];
    const compareUntil = (isDone: (differences: Difference[]) => boolean) => {
      const found: Difference[] = [];
      while (records.length > 0 && !isDone(found))
        found.push(...compareConnections(records.splice(0, CONNECTIONS_PER_BATCH)));
      return found;
    };
    // One difference refuses the move.
    if (differences.length === 0)
      differences.push(
        ...compareUntil((found) => found.length > 0 || performance.now() > deadline),
      );
    this.findRemainingDifferences = (handleLateDifference) => {
      const endTime = performance.now() + ACTIVATION_BUDGET_MS;
      // Any connection's input can change an object.
      const primitiveKeys = new Set(remainingConnections.flatMap((it) => (it[2] ? [it[0]] : [])));
      const canWait = ([owner]: [Owner, unknown]) => primitiveKeys.has(owner.connection.key);
      records.sort((left, right) => Number(canWait(left)) - Number(canWait(right)));
      const found = compareUntil(() => canWait(records[0]) && performance.now() > endTime);
      for (const [owner, variables] of records) {
        owner.checkBeforeInput = () => {
          owner.checkBeforeInput = undefined;
          if (owner.isClosed) return;
          const [difference] = this.#connectionCheck.findLateDifferences(
            [owner, variables],
            isNewRevision,
          );
          owner.hasLostState = difference !== undefined;
          if (difference) handleLateDifference(difference);
        };
      }
      runInSlices(checkOwners(records.map(([owner]) => owner))).catch((error) =>
        console.error("the check of variables failed:", error),
      );
      this.findRemainingDifferences = undefined;
      return found;
    };
    return differences;
  }
}

function* checkOwners(owners: Owner[]): Steps {
  for (const owner of owners) yield void owner.checkBeforeInput?.();
}

function createOwnerIndex(owners: Owner[]): (key: OwnerKey) => Owner | undefined {
  let ownersByKey: Map<OwnerKey, Owner> | undefined;
  return (key) => {
    ownersByKey ??= new Map(owners.map((owner) => [owner.connection.key, owner]));
    return ownersByKey.get(key);
  };
}

function resolveOwners(
  records: ConnectionRecord[],
  getOwner: (key: OwnerKey) => Owner | undefined,
) {
  return records.flatMap(([key, variables]): [Owner, ConnectionRecord[1]][] => {
    const owner = getOwner(key);
    return owner ? [[owner, variables]] : [];
  });
}
