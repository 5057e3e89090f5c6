/** Compares the variables that connections' listeners and timers have captured. */

import type { Owner } from "../work/owner.js";
import { type Comparer, type Difference, describeDifference, type Summary } from "./comparer.js";
import { ConnectionScopes } from "./connection-scopes.js";
import { hashText, type OwnerKey } from "./digest.js";
import { getSource } from "./inspector.js";
import { listChangedFields } from "./instance-fields.js";
import { listLoopVariables } from "./loop-variables.js";
import type { ModuleCheck } from "./module-check.js";
import { getReceiverName, type ModuleScopes } from "./module-scopes.js";
import { type Features, selectSample } from "./sample.js";
import type { Steps } from "./steps.js";
import { isObject } from "./value-kinds.js";

/** Reading one connection takes about 0.2 ms. A pause reads those that the scan has chosen... */
const SAMPLED_CONNECTION_COUNT = 8;
/** ...and some that have had input since. */
const MAX_COMPARED_CONNECTION_COUNT = 16;
const CONNECTIONS_PER_STEP = 4;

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
        const variables = this.#summarizeVariables(scopes, features);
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
    if (owner.hasIterator && owner.loopSite) {
      const name = listLoopVariables(owner.loopSite).find(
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

  /** Reads at most `MAX_COMPARED_CONNECTION_COUNT` connections again. */
  snapshotSample(): ConnectionRecord[] {
    const owners = new Set([...this.#sample].filter((it) => !it.isClosed));
    // A small service is compared completely, with the connections that have opened since the scan.
    const isSmall = this.#scanResults.size <= MAX_COMPARED_CONNECTION_COUNT;
    const hasNewInput = (it: Owner) => it.inputCount !== this.#scanResults.get(it)?.inputCount;
    for (const owner of isSmall ? this.comparer.listOwners() : this.#candidates.keys()) {
      if (owners.size === MAX_COMPARED_CONNECTION_COUNT) break;
      if (!owner.isClosed && (isSmall || hasNewInput(owner))) owners.add(owner);
    }
    if (this.#candidates.size > MAX_COMPARED_CONNECTION_COUNT)
      this.comparer.notices.add("compares the captured variables of only a sample of connections");
    const connections = Array.from(owners, (owner) => {
      const scopes = this.#scanResults.get(owner)?.scopes;
      return scopes && !scopes.isMutable ? scopes : this.#createScopes(owner, scopes);
    });
    ConnectionScopes.readAll(connections);
    return connections
      .map((it): ConnectionRecord => [it.owner.connection.key, this.#summarizeVariables(it)])
      .filter(([, variables]) => variables.length > 0);
  }

  /** Returns the other connections as they were scanned, for the target of a forced move. */
  listRemainingRecords(sample: ConnectionRecord[]): ConnectionRecord[] {
    const sampledKeys = new Set(sample.map(([key]) => key));
    return Array.from(
      this.#scanResults,
      ([owner, { variables }]): ConnectionRecord => [owner.connection.key, variables],
    ).filter(([key, variables]) => variables.length > 0 && !sampledKeys.has(key));
  }

  /** Adds the names of the differing variables to `lostNames`. A new revision may drop variables. */
  findDifferences(
    records: [Owner, ConnectionVariable[]][],
    isNewRevision: boolean,
    lostNames = new Set<string>(),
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
        if (this.comparer.matchesSummary(variables.get(name) ?? [], summary)) continue;
        lostNames.add(name);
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

  #summarizeVariables({ variables, scripts }: ConnectionScopes, features?: Features) {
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
      else
        entries.push([
          name,
          this.comparer.summarizeValues(values, features, hashText(0, name)),
          values.size,
        ]);
    }
    return entries;
  }

  #createScopes(owner: Owner, previous?: ConnectionScopes): ConnectionScopes {
    return new ConnectionScopes(owner, this.modules, this.comparer.localNames, previous);
  }
}
