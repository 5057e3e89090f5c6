/**
 * Finds the variables whose values a move would lose. They cannot be set from outside, so the source
 * sends digests, and the target compares its own after the connection listeners. The source scans
 * everything ahead of the pause, which then compares a bounded part. See journal/node-variables.md.
 */

import type { MoveInfo } from "../../service.js";
import type { Owner } from "../work/owner.js";
import { Comparer, type Difference } from "./comparer.js";
import { ConnectionCheck, type ConnectionRecord } from "./connection-check.js";
import type { OwnerKey } from "./digest.js";
import { recordInitialObjects } from "./initial-objects.js";
import { ModuleCheck, type ModuleVariable } from "./module-check.js";
import { ModuleScopes } from "./module-scopes.js";
import { listPackageExports } from "./packages.js";
import { runInSlices, type Steps } from "./steps.js";
import { isObject } from "./value-kinds.js";

/** The sidecar allows 20 s for the scans and the wait for work. */
const MODULE_TIMEOUT_MS = 6000;
const CONNECTION_TIMEOUT_MS = 3000;
const SAMPLE_TIMEOUT_MS = 1000;

export interface VariablesRecord {
  /** Only those that have changed since the start. The others may differ between processes. */
  modules: ModuleVariable[];
  connections: ConnectionRecord[];
  /** Only in a forced move. */
  remainingConnections?: ConnectionRecord[];
  notices: string[];
}

export class VariableCheck {
  #comparer: Comparer;
  #moduleCheck: ModuleCheck;
  #connectionCheck: ConnectionCheck;
  /** On a target, the connections' variables that have differed in the sample. */
  #lostNames = new Set<string>();

  constructor(
    state: object | undefined,
    snapshotHooks: unknown[],
    localNames: string[],
    listOwners: () => Owner[],
  ) {
    const modules = new ModuleScopes();
    recordInitialObjects(modules.readVariables());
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

  async scanVariables({ isForced, signal }: MoveInfo): Promise<void> {
    await this.#moduleCheck.waitForInitialValues();
    this.#comparer.forgetMove();
    const runScan = async (subject: string, steps: Steps, timeoutMs: number) => {
      if (await runInSlices(steps, timeoutMs, signal)) return;
      this.#comparer.notices.add(`has not finished the scan of ${subject} in ${timeoutMs} ms`);
    };
    await runScan("modules", this.#moduleCheck.scanVariables(isForced), MODULE_TIMEOUT_MS);
    await runScan("connections", this.#connectionCheck.scanConnections(), CONNECTION_TIMEOUT_MS);
    await runScan("samples", this.#connectionCheck.chooseSample(), SAMPLE_TIMEOUT_MS);
  }

  findUnreadableVariable(owner: Owner): string | undefined {
    return this.#connectionCheck.findUnreadableVariable(owner);
  }

  forgetScan(): void {
    this.#moduleCheck.forgetScan();
    this.#connectionCheck.forgetScan();
  }

  snapshotVariables(isForced: boolean): VariablesRecord {
    const modules = this.#moduleCheck.snapshotVariables(isForced);
    const connections = this.#connectionCheck.snapshotSample();
    return {
      modules,
      connections,
      remainingConnections: isForced ? this.#connectionCheck.listRemainingRecords(connections) : [],
      notices: [...this.#comparer.notices],
    };
  }

  findDifferences(record: VariablesRecord, owners: Owner[], isNewRevision: boolean): Difference[] {
    const getOwner = createOwnerIndex(owners);
    this.#lostNames.clear();
    return [
      ...this.#moduleCheck.findDifferences(record.modules, getOwner),
      ...this.#connectionCheck.findDifferences(
        resolveOwners(record.connections, getOwner),
        isNewRevision,
        this.#lostNames,
      ),
    ];
  }

  /**
   * After a forced move whose sample has lost a variable, finds the other connections that have lost
   * it. Each is compared in a slice after the activation, or before its first input if that is earlier.
   */
  async checkRemainingConnections(
    { remainingConnections = [] }: VariablesRecord,
    owners: Owner[],
    handleDifference: (difference: Difference) => void,
  ): Promise<void> {
    if (this.#lostNames.size === 0) return;
    const records = resolveOwners(remainingConnections, createOwnerIndex(owners));
    for (const [owner, variables] of records) {
      owner.checkBeforeInput = () => {
        owner.checkBeforeInput = undefined;
        if (owner.isClosed) return;
        const lostVariables = variables.filter(([name]) => this.#lostNames.has(name));
        const [difference] = this.#connectionCheck.findDifferences([[owner, lostVariables]], false);
        if (difference) handleDifference(difference);
      };
    }
    await runInSlices(checkOwners(records.map(([owner]) => owner)));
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
