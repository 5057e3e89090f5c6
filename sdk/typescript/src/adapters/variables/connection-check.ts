/** Compares the variables that connections' listeners and timers have captured. */

import type { Owner } from "../work/owner.js";
import {
  type Comparer,
  type Difference,
  describeDifference,
  MAX_SMALL_VALUE_COUNT,
  type Summary,
} from "./comparer.js";
import { ConnectionScopes } from "./connection-scopes.js";
import { hashText, type OwnerKey } from "./digest.js";
import { getSource } from "./inspector.js";
import { listChangedFields } from "./instance-fields.js";
import { listLoopVariables } from "./loop-variables.js";
import type { ModuleCheck } from "./module-check.js";
import { getReceiverName, type ModuleScopes } from "./module-scopes.js";
import { type Features, selectSample } from "./sample.js";
import { runSteps, type Steps } from "./steps.js";
import { isObject } from "./value-kinds.js";

/** The target compares the connections that the scan has chosen first, while it can still refuse. */
const SAMPLED_CONNECTION_COUNT = 8;
/**
 * Reading a connection takes about 0.2 ms. For this long, a pause reads those whose input since the
 * scan can have assigned a variable, and then the others. The rest keep the bindings of the scan.
 */
const READ_BUDGET_MS = 250;
const IDLE_READ_BUDGET_MS = 50;
/** How many values of one variable are compared, for all connections together. */
const TOTAL_VALUE_COUNT = 65_536;
const CONNECTIONS_PER_STEP = 4;
export const CONNECTIONS_PER_BATCH = 16;

type ConnectionVariable = [name: string, summary: Summary, distinctCount: number];
export type ConnectionRecord = [key: OwnerKey, ConnectionVariable[]];

interface ScanResult {
  scopes: ConnectionScopes;
  variables: ConnectionVariable[];
  /** That of the owner at the scan. */
  inputCount: number;
}

export class ConnectionCheck {
  #scanResults = new Map<Owner, ScanResult>();
  #candidates = new Map<Owner, Features>();
  #sample = new Set<Owner>();
  #sharedObjects = new WeakSet<object>();
  #movedObjects = new WeakSet<object>();
  /** By the text of a listener. */
  #changedFields = new Map<string, string[]>();

  constructor(
    private readonly modules: ModuleScopes,
    private readonly moduleCheck: ModuleCheck,
    private readonly comparer: Comparer,
  ) {}

  /** Reads all connections ahead of the pause. */
  *scanConnections(): Steps {
    this.forgetScan();
    let hasSharedObjects = false;
    // Input is what changes a variable.
    const owners = this.comparer
      .listOwners()
      .sort((left, right) => right.inputCount - left.inputCount);
    for (let index = 0; index < owners.length; index += CONNECTIONS_PER_STEP) {
      const batch = owners
        .slice(index, index + CONNECTIONS_PER_STEP)
        .map((it) => this.#createScopes(it));
      ConnectionScopes.readAll(batch);
      if (!hasSharedObjects && batch.some(({ variables }) => variables.size > 0)) {
        hasSharedObjects = true;
        [this.#sharedObjects, this.#movedObjects] = yield* this.moduleCheck.listSharedObjects();
      }
      for (const scopes of batch) {
        const features: Features = new Map();
        const variables = this.#summarizeVariables(scopes, (values, name) =>
          this.comparer.summarizeValues(values, features, hashText(0, name)),
        );
        this.#scanResults.set(scopes.owner, {
          scopes,
          variables,
          inputCount: scopes.owner.inputCount,
        });
        if (variables.length > 0) this.#candidates.set(scopes.owner, features);
      }
      yield;
    }
  }

  /** Chooses the connections that the pause compares. */
  *chooseSample(): Steps {
    this.#sample = yield* selectSample(this.#candidates, SAMPLED_CONNECTION_COUNT);
  }

  /** Describes a variable of `owner` that cannot be compared. Call it after `scanConnections`. */
  findUnreadableVariable(owner: Owner): string | undefined {
    const scopes = this.#scanResults.get(owner)?.scopes;
    if (!scopes) return;
    const { localNames } = this.comparer;
    if (owner.hasIterator && owner.latestWait) {
      const name = listLoopVariables(owner.latestWait[0]).find(
        (name) => !scopes.variables.has(name) && !localNames.includes(name),
      );
      if (name) return `the variable "${name}" of a loop`;
    }
    for (const [listener, receiverClass] of owner.inputCount > 0 ? scopes.receivers : []) {
      const name = getReceiverName(receiverClass);
      // An instance that a variable refers to is compared with that variable.
      const isCompared =
        this.moduleCheck.scannedPrototypes.has(receiverClass.prototype) ||
        scopes.hasInstance(receiverClass);
      if (isCompared || localNames.includes(name)) continue;
      const source = getSource(listener);
      const fields =
        this.#changedFields.get(source) ?? listChangedFields(source, getSource(receiverClass));
      this.#changedFields.set(source, fields);
      const field = fields.find(
        (it) => !localNames.includes(it) && !this.comparer.isDisposableField(it),
      );
      if (field) return `the field "${field}" of the variable "${name}"`;
    }
  }

  /** Describes all connections. Those that most likely differ on the target come first. */
  snapshotConnections(): ConnectionRecord[] {
    const startTime = performance.now();
    const owners = this.comparer.listOwners();
    const mayHaveChanged = (owner: Owner) => {
      const result = this.#scanResults.get(owner);
      if (!result || result.inputCount === owner.inputCount) return !result;
      return result.variables.some(([name]) => result.scopes.assignedNames.has(name));
    };
    const isMutable = (owner: Owner) => this.#scanResults.get(owner)?.scopes.isMutable;
    const currentScopes = new Map<Owner, ConnectionScopes>();
    const readOwners = (queue: Owner[], budgetMs: number) => {
      // The first batch is always read, so that a small service's result does not depend on the load.
      while (queue.length > 0) {
        const batch = queue
          .splice(0, CONNECTIONS_PER_BATCH)
          .map((it) => this.#createScopes(it, this.#scanResults.get(it)?.scopes));
        ConnectionScopes.readAll(batch);
        for (const scopes of batch) currentScopes.set(scopes.owner, scopes);
        if (performance.now() > startTime + budgetMs) break;
      }
      return queue.length;
    };
    const unreadCount = readOwners(owners.filter(mayHaveChanged), READ_BUDGET_MS);
    if (unreadCount > 0)
      this.comparer.notices.add(`has not read the latest variables of ${unreadCount} connections`);
    readOwners(
      owners.filter((it) => isMutable(it) && !currentScopes.has(it)),
      IDLE_READ_BUDGET_MS,
    );
    const sample = [...this.#sample].filter((it) => !it.isClosed);
    const maxValueCount = Math.max(MAX_SMALL_VALUE_COUNT, TOTAL_VALUE_COUNT / owners.length);
    const summarize = cacheByObject((values): Summary => {
      const { hash, valueCount } = runSteps(this.comparer.digestValues(values, { maxValueCount }));
      return [hash, valueCount];
    });
    const records: ConnectionRecord[] = [];
    for (const owner of new Set([...sample, ...currentScopes.keys(), ...owners])) {
      const [scopes, result] = [currentScopes.get(owner), this.#scanResults.get(owner)];
      const updateVariable = ([name, summary, count]: ConnectionVariable): ConnectionVariable => {
        const values = result?.scopes.variables.get(name) ?? new Set();
        return [name, [...values].some(isObject) ? summarize(values) : summary, count];
      };
      const variables = scopes
        ? this.#summarizeVariables(scopes, summarize)
        : result?.variables.map(updateVariable);
      if (variables?.length) records.push([owner.connection.key, variables]);
    }
    return records;
  }

  /** The result is valid until the application runs again. A new revision may drop variables. */
  createComparison(
    isNewRevision: boolean,
  ): (records: [Owner, ConnectionVariable[]][]) => Difference[] {
    const matchers = new Map<Summary, (values: Set<unknown>) => boolean>();
    const matchesSummary = (values: Set<unknown>, summary: Summary) => {
      const matches =
        matchers.get(summary) ?? cacheByObject((it) => this.comparer.matchesSummary(it, summary));
      matchers.set(summary, matches);
      return matches(values);
    };
    return (records) => this.#findDifferences(records, isNewRevision, matchesSummary);
  }

  /** Compares only primitives, because other connections may have changed an object since the move. */
  findLateDifferences(record: [Owner, ConnectionVariable[]], isNewRevision: boolean): Difference[] {
    return this.#findDifferences(
      [record],
      isNewRevision,
      (values, summary) =>
        values.size === 0 ||
        [...values].some(isObject) ||
        this.comparer.matchesSummary(values, summary),
    );
  }

  #findDifferences(
    records: [Owner, ConnectionVariable[]][],
    isNewRevision: boolean,
    matchesSummary: (values: Set<unknown>, summary: Summary) => boolean,
  ): Difference[] {
    const expected = new Map(
      records.map(([owner, entries]) => [this.#createScopes(owner), entries]),
    );
    const isComplete = (scopes: ConnectionScopes) =>
      (expected.get(scopes) ?? []).every(
        ([name, , count]) => (scopes.variables.get(name)?.size ?? 0) >= count,
      );
    ConnectionScopes.readAll([...expected.keys()], isComplete);
    const differences: Difference[] = [];
    for (const [{ owner, variables }, entries] of expected) {
      for (const [name, summary] of entries) {
        if (this.comparer.localNames.includes(name) || (isNewRevision && !variables.has(name)))
          continue;
        if (matchesSummary(variables.get(name) ?? new Set(), summary)) continue;
        differences.push([owner, describeDifference(name, owner.connection.description, owner)]);
      }
    }
    return differences;
  }

  forgetScan(): void {
    this.#scanResults.clear();
    this.#candidates.clear();
    this.#sample.clear();
  }

  #summarizeVariables(
    { variables, scripts }: ConnectionScopes,
    summarize: (values: Set<unknown>, name: string) => Summary,
  ) {
    const isSkipped = (value: unknown) =>
      isObject(value) &&
      (this.#movedObjects.has(value) ||
        this.#sharedObjects.has(value) ||
        this.comparer.skippedObjects.has(value));
    const entries: ConnectionVariable[] = [];
    for (const [name, values] of variables) {
      if (this.comparer.localNames.includes(name) || [...values].some(isSkipped)) continue;
      const kind = this.comparer.findDisposableKind(scripts.get(name) ?? [], name, values);
      if (kind) this.comparer.addResetNotice(name, kind);
      else entries.push([name, summarize(values, name), values.size]);
    }
    return entries;
  }

  #createScopes(owner: Owner, previous?: ConnectionScopes): ConnectionScopes {
    return new ConnectionScopes(owner, this.modules, this.comparer.localNames, previous);
  }
}

/** Many connections capture the same object, such as that of their room. */
function cacheByObject<T>(compute: (values: Set<unknown>) => T): (values: Set<unknown>) => T {
  const results = new Map<unknown, T>();
  return (values) => {
    const [value] = values;
    if (values.size !== 1) return compute(values);
    const result = results.get(value) ?? compute(values);
    results.set(value, result);
    return result;
  };
}
