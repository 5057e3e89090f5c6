/**
 * Finds the variables whose values a move would lose. They cannot be set from outside, so the source
 * sends a digest of each, and the target compares its own after the connection listeners.
 */

import type { Owner } from "../work/owner.js";
import { ConnectionScopes } from "./connection-scopes.js";
import { Digester } from "./digest.js";
import { findInstances } from "./inspector.js";
import { listLoopVariables } from "./loop-variables.js";
import {
  type ApplicationClass,
  getReceiverName,
  ModuleScopes,
  type Variables,
} from "./module-scopes.js";
import { getValueKind, isObject, listFields } from "./value-kinds.js";

type ConnectionVariable = [name: string, digest: number, valueCount: number];

export interface VariablesRecord {
  /** Only those that have changed since the start. The others may differ between processes. */
  modules: [name: string, digest: number][];
  /** Each covers all instances of a class. */
  receivers: [name: string, digest: number][];
  connections: [key: number | string, ConnectionVariable[]][];
}

/** The owner is undefined for a module's variable. */
export type Difference = [owner: Owner | undefined, cause: string];

export class VariableCheck {
  #modules = new ModuleScopes();
  /** The names of the module variables that the application's hooks move. */
  #movedNames: Set<string>;
  #initialDigests: Map<string, number>;
  /** On a source, the connections with variables, as they were read ahead of the pause. */
  #connections = new Map<Owner, ConnectionScopes>();
  #receiverClasses = new Set<ApplicationClass>();

  constructor(
    private readonly state: object | undefined,
    snapshotHooks: unknown[],
    private readonly localNames: string[],
    private readonly listOwners: () => Owner[],
  ) {
    this.#movedNames = this.#modules.findUsedNames(snapshotHooks);
    this.#initialDigests = this.#digestModules().digests;
  }

  /** Counts what `initialize` sets as initial values, because each process calls it. */
  async runInitializer(initialize: () => unknown): Promise<void> {
    const previousDigests = this.#digestModules().digests;
    await initialize();
    for (const [name, digest] of this.#digestModules().digests) {
      const wasInitial = previousDigests.get(name) === this.#initialDigests.get(name);
      if (wasInitial) this.#initialDigests.set(name, digest);
    }
  }

  prepareConnection(owner: Owner): void {
    const scopes = this.#createScopes(owner);
    ConnectionScopes.readAll([scopes]);
    for (const receiverClass of scopes.receiverClasses) this.#receiverClasses.add(receiverClass);
    if (scopes.isMutable || scopes.variables.size > 0) this.#connections.set(owner, scopes);
    else this.#connections.delete(owner);
  }

  /** Describes a variable of `owner` that cannot be compared. Call it after `prepareConnection`. */
  findUnreadableVariable(owner: Owner): string | undefined {
    if (!owner.hasIterator || !owner.loopSite) return;
    const variables = this.#connections.get(owner)?.variables;
    const name = listLoopVariables(owner.loopSite).find(
      (name) => !variables?.has(name) && !this.localNames.includes(name),
    );
    return name && `the variable "${name}" of a loop`;
  }

  forgetConnections(): void {
    this.#receiverClasses.clear();
    this.#connections.clear();
  }

  snapshotVariables(): VariablesRecord {
    const { digests, digester, skippedValues } = this.#digestModules();
    const connections = [...this.#connections.values()]
      .filter(({ owner }) => !owner.isClosed)
      .map((it) => (it.isMutable ? this.#createScopes(it.owner) : it));
    ConnectionScopes.readAll(connections);
    let skippedObjects: Set<unknown> | undefined;
    const isSkipped = (value: unknown) => {
      if (!isObject(value)) return false;
      skippedObjects ??= listWithEntries(skippedValues);
      return value === this.state || skippedObjects.has(value);
    };
    const record: VariablesRecord = {
      modules: [...digests].filter(([name, digest]) => digest !== this.#initialDigests.get(name)),
      connections: [],
      receivers: [],
    };
    for (const { owner, variables } of connections) {
      const entries: ConnectionVariable[] = [];
      for (const [name, values] of variables) {
        if (this.localNames.includes(name) || [...values].some(isSkipped)) continue;
        entries.push([name, digester.computeDigest(name, values), values.size]);
      }
      if (entries.length > 0) record.connections.push([owner.connection.key, entries]);
    }
    for (const receiverClass of this.#receiverClasses) {
      const instances = findInstances(receiverClass.prototype);
      const name = getReceiverName(receiverClass);
      if (this.localNames.includes(name) || instances.some(isSkipped)) continue;
      record.receivers.push([name, digester.computeDigest(name, instances)]);
    }
    return record;
  }

  /** A new revision may drop variables. */
  findDifferences(record: VariablesRecord, owners: Owner[], isNewRevision: boolean): Difference[] {
    if (Object.values(record).every(({ length }) => length === 0)) return [];
    const { digests, digester } = this.#digestModules();
    const differences: Difference[] = [];
    const addDifference = (name: string, scope: string, owner?: Owner) => {
      const advice = owner ? "keep it on the socket" : "keep it in the option state";
      const cause = `the variable "${name}" of ${scope} has another value on the target; ${advice}, or list it in the option localVariables`;
      differences.push([owner, cause]);
    };
    for (const [name, digest] of record.modules) {
      if ((digests.get(name) ?? digest) === digest) continue;
      addDifference(
        name,
        [...(this.#modules.fileNames.get(name) ?? ["the service"])].slice(0, 3).join(" or "),
      );
    }
    for (const [{ owner, variables }, entries] of this.#readConnections(record, owners)) {
      for (const [name, digest] of entries) {
        if (this.localNames.includes(name) || (isNewRevision && !variables.has(name))) continue;
        if (digester.computeDigest(name, variables.get(name) ?? []) === digest) continue;
        addDifference(name, owner.connection.description, owner);
      }
    }
    for (const [name, digest] of record.receivers) {
      const prototype = this.#modules.findClass(name)?.prototype;
      if (!prototype || this.localNames.includes(name)) continue;
      if (digester.computeDigest(name, findInstances(prototype)) !== digest)
        addDifference(name, "the service");
    }
    return differences;
  }

  #readConnections({ connections }: VariablesRecord, owners: Owner[]) {
    const expected = new Map<ConnectionScopes, ConnectionVariable[]>();
    if (connections.length === 0) return expected;
    const ownersByKey = new Map(owners.map((owner) => [owner.connection.key, owner]));
    for (const [key, entries] of connections) {
      const owner = ownersByKey.get(key);
      if (owner) expected.set(this.#createScopes(owner), entries);
    }
    const hasAll = (variables: Variables, entries: ConnectionVariable[] = []) =>
      entries.every(([name, , valueCount]) => (variables.get(name)?.size ?? 0) >= valueCount);
    ConnectionScopes.readAll([...expected.keys()], (it) => hasAll(it.variables, expected.get(it)));
    return expected;
  }

  #createScopes(owner: Owner): ConnectionScopes {
    return new ConnectionScopes(owner, this.#modules, this.localNames);
  }

  #digestModules() {
    const variables = this.#modules.readVariables();
    const skippedValues: unknown[] = [];
    for (const name of [...this.#movedNames, ...this.localNames]) {
      skippedValues.push(...(variables.get(name) ?? []));
      variables.delete(name);
    }
    let sockets: object[] | undefined;
    const digester = new Digester([this.state, ...skippedValues], () => {
      sockets ??= this.listOwners().flatMap(({ connection }) => connection.socket ?? []);
      return sockets;
    });
    const digests = new Map<string, number>();
    for (const [name, values] of variables) digests.set(name, digester.computeDigest(name, values));
    return { digests, digester, skippedValues: skippedValues.filter((it) => it !== this.state) };
  }
}

/** Returns `registries` with their fields, and the entries of all that are collections. */
function listWithEntries(registries: unknown[]): Set<unknown> {
  const isData = (value: unknown): value is object =>
    isObject(value) && getValueKind(value) === "data";
  const listEntries = (value: unknown) =>
    value instanceof Map || value instanceof Set || Array.isArray(value) ? [...value.values()] : [];
  const objects = registries
    .filter(isData)
    .flatMap((it) => [it, ...listFields(it).map(([, field]) => field)]);
  return new Set([...objects, ...objects.flatMap(listEntries)]);
}
