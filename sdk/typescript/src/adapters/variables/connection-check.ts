/** Compares the variables that connections' listeners and timers have captured. */

import { MoveRefusedError } from "../../holds.js";
import type { Owner } from "../work/owner.js";
import {
  type Comparer,
  type Difference,
  describeDifference,
  MAX_SMALL_VALUE_COUNT,
  type Summary,
  summarizeDigest,
} from "./comparer.js";
import { ConnectionScopes, type MutableVariable } from "./connection-scopes.js";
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
/** Reading a connection takes about 0.1 ms. A pause reads for this long, and then refuses the move. */
const READ_TIMEOUT_MS = 500;
/** The second attempt of a forced move may pause for longer. It closes the unread connections. */
const FORCED_READ_TIMEOUT_MS = 5000;
/** It always reads this many, so that a small service's result does not depend on the load. */
const MIN_READ_COUNT = 1024;
/** Clients wait while the target compares captured objects, and must do so for under 2 s. */
const MAX_OBJECT_OWNER_COUNT = 10_000;
/** How many values a pause digests of the variables that exceed `MAX_SMALL_VALUE_COUNT`. */
const LARGE_VALUE_COUNT = 524_288;
/** No value matches it, so the target of a forced move closes the connection. */
const UNKNOWN_SUMMARY: Summary = [Number.NaN, 0];
const MIN_RESCAN_COUNT = 128;
const CONNECTIONS_PER_STEP = 4;
export const CONNECTIONS_PER_BATCH = 16;

/** With `isReference`, the summary is that of the paths of shared objects, and not of their contents. */
type ConnectionVariable = [
  name: string,
  summary: Summary,
  distinctCount: number,
  isReference?: true,
];
export type ConnectionRecord = [key: OwnerKey, ConnectionVariable[], hasOnlyPrimitives?: boolean];

interface ScanResult {
  scopes: ConnectionScopes;
  variables: ConnectionVariable[];
  mutableVariable?: MutableVariable;
  /** That of the owner at the scan. */
  listenerCallCount: number;
}

export class ConnectionCheck {
  #scanResults = new Map<Owner, ScanResult>();
  #candidates = new Map<Owner, Features>();
  #sample = new Set<Owner>();
  #sharedPaths = new WeakMap<object, string>();
  /** Whether `#sharedPaths` is that of the current scan. */
  #hasSharedPaths = false;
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
    // Input is what changes a variable.
    const owners = this.comparer
      .listOwners()
      .sort((left, right) => right.inputCount - left.inputCount);
    yield* this.#scanOwners(owners);
  }

  /** Reads the connections again that have had input during the scan, so that the pause need not. */
  *rescanConnections(): Steps {
    const canBeAvoided = (owner: Owner) =>
      this.#mayHaveChanged(owner) &&
      this.#scanResults.get(owner)?.mutableVariable?.needsListener !== false;
    for (let previousCount = Infinity; ;) {
      const owners = this.comparer.listOwners().filter(canBeAvoided);
      if (owners.length <= MIN_RESCAN_COUNT || owners.length > previousCount / 2) return;
      previousCount = owners.length;
      yield* this.#scanOwners(owners);
    }
  }

  *#scanOwners(owners: Owner[]): Steps {
    for (let index = 0; index < owners.length; index += CONNECTIONS_PER_STEP) {
      const batch = owners
        .slice(index, index + CONNECTIONS_PER_STEP)
        .map((it) => this.#createScopes(it));
      ConnectionScopes.readAll(batch);
      // Listeners run while the shared objects are listed.
      const callCounts = batch.map(({ owner }) => owner.listenerCallCount);
      if (!this.#hasSharedPaths && batch.some(({ variables }) => variables.size > 0)) {
        this.#sharedPaths = yield* this.moduleCheck.listSharedObjects();
        this.#hasSharedPaths = true;
      }
      for (const [index, scopes] of batch.entries()) {
        const features: Features = new Map();
        const variables = this.#summarizeVariables(scopes, (values, name) =>
          this.comparer.summarizeValues(values, features, hashText(0, name)),
        );
        this.#scanResults.set(scopes.owner, {
          scopes,
          variables,
          mutableVariable: scopes.findMutableVariable((it) => !this.#getDisposableKind(scopes, it)),
          listenerCallCount: callCounts[index],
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
  snapshotConnections(isForced: boolean): ConnectionRecord[] {
    const refuseMove = (name: string | undefined, problem: string) => {
      if (isForced) return;
      const subject = name === undefined ? "a captured variable" : `the variable "${name}"`;
      throw new MoveRefusedError(
        `${subject} ${problem}; keep it on the socket, or list it in the option localVariables`,
      );
    };
    const owners = this.comparer.listOwners();
    const changedOwners = owners.filter((it) => this.#mayHaveChanged(it));
    const currentScopes = this.#readConnections(
      changedOwners,
      isForced ? FORCED_READ_TIMEOUT_MS : READ_TIMEOUT_MS,
    );
    const unreadOwners = new Set(changedOwners.slice(currentScopes.size));
    const getMutableName = (owner: Owner) => this.#scanResults.get(owner)?.mutableVariable?.name;
    if (unreadOwners.size > 0)
      refuseMove(
        getMutableName(changedOwners[0]),
        `may have changed for ${changedOwners.length} connections, of which a pause can read ${currentScopes.size}`,
      );
    let remainingCount = LARGE_VALUE_COUNT;
    const digestValues = cacheByObject((values): Summary => {
      const maxValueCount = Math.max(MAX_SMALL_VALUE_COUNT, remainingCount);
      const digest = runSteps(this.comparer.digestValues(values, { maxValueCount }));
      if (digest.valueCount > MAX_SMALL_VALUE_COUNT) remainingCount -= digest.valueCount;
      return digest.hash === undefined ? UNKNOWN_SUMMARY : summarizeDigest(digest);
    });
    const summarize = (values: Set<unknown>, name: string) => {
      const summary = digestValues(values);
      if (summary === UNKNOWN_SUMMARY)
        refuseMove(name, `exceeds the ${LARGE_VALUE_COUNT} captured values that a pause compares`);
      return summary;
    };
    const sample = [...this.#sample].filter((it) => !it.isClosed);
    const records: ConnectionRecord[] = [];
    let objectOwnerCount = 0;
    for (const owner of new Set([...sample, ...currentScopes.keys(), ...owners])) {
      const { key } = owner.connection;
      if (unreadOwners.has(owner)) {
        records.push([key, [[getMutableName(owner) ?? "", UNKNOWN_SUMMARY, 0]]]);
        continue;
      }
      const result = this.#scanResults.get(owner);
      const scopes = currentScopes.get(owner) ?? result?.scopes;
      if (!scopes) continue;
      const getValues = (name: string) => scopes.variables.get(name) ?? new Set();
      const hasObject = ([name, , , isReference]: ConnectionVariable) =>
        !isReference && [...getValues(name)].some(isObject);
      const updateVariable = (it: ConnectionVariable): ConnectionVariable =>
        hasObject(it) ? [it[0], summarize(getValues(it[0]), it[0]), it[2]] : it;
      const variables =
        scopes === result?.scopes
          ? result.variables.map(updateVariable)
          : this.#summarizeVariables(scopes, summarize);
      const objectName = variables.find(hasObject)?.[0];
      if (objectName !== undefined && ++objectOwnerCount > MAX_OBJECT_OWNER_COUNT)
        refuseMove(
          objectName,
          `is a captured object of over ${MAX_OBJECT_OWNER_COUNT} connections`,
        );
      const hasOnlyPrimitives = objectName === undefined && !variables.some((it) => it[3]);
      if (variables.length > 0) records.push([key, variables, hasOnlyPrimitives]);
    }
    return records;
  }

  /** Returns whether the scan has not read `owner`, or a variable can have been assigned since. */
  #mayHaveChanged(owner: Owner): boolean {
    const result = this.#scanResults.get(owner);
    if (!result?.mutableVariable) return !result;
    const { mutableVariable, listenerCallCount } = result;
    return !mutableVariable.needsListener || listenerCallCount !== owner.listenerCallCount;
  }

  /** Reads `owners` in order, until `timeoutMs` has passed. */
  #readConnections(owners: Owner[], timeoutMs: number): Map<Owner, ConnectionScopes> {
    const deadline = performance.now() + timeoutMs;
    const results = new Map<Owner, ConnectionScopes>();
    for (let index = 0; index < owners.length; index += CONNECTIONS_PER_BATCH) {
      if (index >= MIN_READ_COUNT && performance.now() > deadline) break;
      const batch = owners
        .slice(index, index + CONNECTIONS_PER_BATCH)
        .map((it) => this.#createScopes(it, this.#scanResults.get(it)?.scopes));
      ConnectionScopes.readAll(batch);
      for (const scopes of batch) results.set(scopes.owner, scopes);
    }
    return results;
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
    let hasSharedPaths = false;
    return (records) => {
      if (!hasSharedPaths && records.some(([, variables]) => variables.some((it) => it[3]))) {
        hasSharedPaths = true;
        this.#sharedPaths = runSteps(this.moduleCheck.listSharedObjects());
      }
      return this.#findDifferences(records, isNewRevision, matchesSummary);
    };
  }

  /** Compares a record of primitives after the activation, when a timer may have ended. */
  findLateDifferences(record: [Owner, ConnectionVariable[]], isNewRevision: boolean): Difference[] {
    return this.#findDifferences(
      [record],
      isNewRevision,
      (values, summary) => values.size === 0 || this.comparer.matchesSummary(values, summary),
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
      for (const [name, summary, , isReference] of entries) {
        if (this.comparer.localNames.includes(name) || (isNewRevision && !variables.has(name)))
          continue;
        const values = variables.get(name) ?? new Set();
        if (matchesSummary(isReference ? this.#listPaths(values) : values, summary)) continue;
        differences.push([owner, describeDifference(name, owner.connection.description, owner)]);
      }
    }
    return differences;
  }

  forgetScan(): void {
    this.#hasSharedPaths = false;
    this.#scanResults.clear();
    this.#candidates.clear();
    this.#sample.clear();
  }

  #summarizeVariables(
    scopes: ConnectionScopes,
    summarize: (values: Set<unknown>, name: string) => Summary,
  ) {
    const entries: ConnectionVariable[] = [];
    for (const [name, values] of scopes.variables) {
      if (this.comparer.localNames.includes(name)) continue;
      const isShared = [...values].some((it) => this.#findPath(it) !== undefined);
      if (isShared && scopes.countAssignments(name) === 0) continue;
      const kind = this.#getDisposableKind(scopes, name);
      if (kind) this.comparer.addResetNotice(name, kind);
      else if (!isShared) entries.push([name, summarize(values, name), values.size]);
      else entries.push([name, summarize(this.#listPaths(values), name), values.size, true]);
    }
    return entries;
  }

  /** Returns undefined unless another check compares the contents of `value`, or none may. */
  #findPath(value: unknown): string | undefined {
    if (!isObject(value)) return;
    return (
      this.#sharedPaths.get(value) ?? (this.comparer.skippedObjects.has(value) ? "" : undefined)
    );
  }

  #listPaths(values: Set<unknown>): Set<unknown> {
    return new Set(Array.from(values, (it) => this.#findPath(it) ?? it));
  }

  #getDisposableKind({ variables, scripts }: ConnectionScopes, name: string) {
    const values = variables.get(name) ?? [];
    return this.comparer.findDisposableKind(scripts.get(name) ?? [], name, values);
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
