/** Compares the module variables that have changed since the start. */

import { basename } from "node:path";

import type { Owner } from "../work/owner.js";
import {
  type Comparer,
  type Difference,
  describeDifference,
  MAX_ENTRY_COUNT,
  MAX_SMALL_VALUE_COUNT,
  type Summary,
  summarizeDigest,
} from "./comparer.js";
import { countEntries, type Digest, getSocketKey, type OwnerKey } from "./digest.js";
import { classifyName } from "./disposable.js";
import { readClosures } from "./inspector.js";
import { listInnerScopes, type ModuleScopes, type Variables } from "./module-scopes.js";
import { buildNamePattern } from "./source-text.js";
import { runInSlices, runSteps, type Steps } from "./steps.js";
import { getField, getValueKind, isObject, listFields } from "./value-kinds.js";

/** How many values of changed variables a pause digests. A variable beyond that refuses the move. */
const PAUSE_VALUE_COUNT = 524_288;
/** How many values it digests of large variables that had not changed at the scan. */
const UNCHANGED_VALUE_COUNT = 32_768;
/** In a forced move, how many values for each connection the target reads of a lost variable. */
const FORCED_VALUES_PER_CONNECTION = 64;

/** A key of a `Map` or an object. A socket is an array with its key. */
type EntryKey = string | number | [OwnerKey];

export interface ModuleVariable {
  name: string;
  /** Undefined if the value has changed, and is too large to compare. */
  summary?: Summary;
  /** Release 0.3.0 sends these samples of a large collection. */
  entries?: [EntryKey, Summary][];
  /** Only in a forced move. */
  ownerHashes?: Map<OwnerKey, number>;
  sharedHashes?: Map<number, number>;
}

interface Table {
  name: string;
  object: object;
  keys: string[];
  hash?: number;
}

export class ModuleCheck {
  /** The prototypes of the objects that the latest scan has reached. */
  readonly scannedPrototypes = new Set<unknown>();
  /** The variable that the scan is reading. */
  scanningName?: string;
  /** The names of the variables that the application's hooks move, or that are declared as local. */
  #skippedNames: Set<string>;

  #initialHashes = new Map<string, number | undefined>();
  #tables = new Map<object, Table>();
  /** The variables that a pause does not read, unless the scan finds that they have changed. */
  #largeNames = new Set<string>();
  #scanResults = new Map<string, Digest>();
  #changedTableNames = new Set<string>();
  #disposableNames = new Set<string>();
  #pendingInitialization?: Promise<unknown>;

  constructor(
    private readonly modules: ModuleScopes,
    private readonly comparer: Comparer,
    snapshotHooks: unknown[],
  ) {
    this.#skippedNames = new Set([...modules.findUsedNames(snapshotHooks), ...comparer.localNames]);
    const variables = this.#readVariables();
    // Skipping a table changes the digest of each variable that reaches it.
    for (const [name, values] of variables) runSteps(this.#findTables(name, values));
    runSteps(this.#recordInitialValues(variables, this.#tables.values()));
  }

  /** Counts what `initialize` sets as initial values, because each process calls it. */
  async runInitializer(initialize: () => unknown, hook: unknown): Promise<void> {
    const hashSmallValue = (name: string, values: Set<unknown>) =>
      this.#largeNames.has(name)
        ? undefined
        : runSteps(this.comparer.digestValues(values, { maxValueCount: MAX_SMALL_VALUE_COUNT }))
            .hash;
    const initialNames = [...this.#readVariables()].flatMap(([name, values]) =>
      !this.#largeNames.has(name) && hashSmallValue(name, values) === this.#initialHashes.get(name)
        ? [name]
        : [],
    );
    await initialize();
    const variables = this.#readVariables();
    // The activation is part of the pause, so large values are digested after it.
    const usedNames = this.modules.findUsedNames([hook], variables);
    const largeNames = [...this.#largeNames].filter((name) => usedNames.has(name));
    for (const name of initialNames) {
      const hash = hashSmallValue(name, variables.get(name) ?? new Set());
      if (hash === undefined) largeNames.push(name);
      else this.#initialHashes.set(name, hash);
    }
    const tables = [...this.#tables.values()].filter(({ name }) => usedNames.has(name));
    const largeVariables = [...variables].filter(([name]) => largeNames.includes(name));
    this.#pendingInitialization = runInSlices(this.#recordInitialValues(largeVariables, tables));
  }

  async waitForInitialValues(): Promise<void> {
    await this.#pendingInitialization;
  }

  /** Digests all variables and tables ahead of the pause. */
  *scanVariables(isForced: boolean): Steps {
    this.forgetScan();
    yield* this.modules.refreshScopes();
    if (this.modules.hasUnreadScopes)
      this.comparer.notices.add("compares only some of a factory's closures");
    const variables = this.#readVariables();
    const findOwnerKey = isForced ? this.#createOwnerFinder(true) : undefined;
    const visitObject = (object: object) =>
      Boolean(this.scannedPrototypes.add(Object.getPrototypeOf(object)));
    // The small variables come first, so that a timeout omits none of them.
    for (const maxValueCount of [MAX_SMALL_VALUE_COUNT, Infinity]) {
      for (const [name, values] of variables) {
        if (this.#disposableNames.has(name) || this.#scanResults.get(name)?.hash !== undefined)
          continue;
        if (classifyName(name) === "cache" && this.#checkDisposable(name, values)) continue;
        this.scanningName = name;
        const options = { maxValueCount, findOwnerKey, visitObject };
        const digest = yield* this.comparer.digestValues(values, options);
        const isChanged = this.#isChanged(name, digest);
        yield;
        if (isChanged && this.#checkDisposable(name, values)) continue;
        this.#scanResults.set(name, digest);
      }
    }
    for (const table of this.#tables.values()) {
      if (this.#disposableNames.has(table.name)) continue;
      this.scanningName = table.name;
      if ((yield* this.#digestTable(table)) === table.hash) continue;
      if (!this.#checkDisposable(table.name, [table.object]))
        this.#changedTableNames.add(table.name);
    }
  }

  /** Returns the path of each module object, and of each entry of those that move by other means. */
  *listSharedObjects(): Steps<WeakMap<object, string>> {
    const paths = new WeakMap<object, string>();
    const addPath = (value: unknown, path: string) =>
      isObject(value) && !paths.has(value) && paths.set(value, path);
    const variables = [...this.modules.readVariables()].sort(([a], [b]) => (a < b ? -1 : 1));
    for (const [name, values] of variables) {
      for (const value of values) {
        if (!isData(value)) continue;
        addPath(value, name);
        if (!this.#skippedNames.has(name)) continue;
        const fields = Symbol.iterator in value ? [] : listFields(value);
        for (const [field, registry] of [["", value], ...fields] as [string, unknown][]) {
          if (!isData(registry)) continue;
          addPath(registry, `${name}.${field}`);
          const isCollection =
            registry instanceof Map || registry instanceof Set || Array.isArray(registry);
          for (const [key, entry] of isCollection ? registry.entries() : []) {
            addPath(entry, `${name}.${field}[${isObject(key) ? getSocketKey(key) : String(key)}]`);
            yield;
          }
        }
      }
    }
    return paths;
  }

  /** Digests the small variables, the changed ones, and some of the others. */
  snapshotVariables(isForced: boolean): ModuleVariable[] {
    const records: ModuleVariable[] = Array.from(this.#changedTableNames, (name) => ({ name }));
    const changedResults = [...this.#scanResults].filter(([name, it]) => this.#isChanged(name, it));
    const variables = this.#readVariables(changedResults.map(([name]) => name));
    const findOwnerKey = isForced ? this.#createOwnerFinder(false) : undefined;
    // The large variables that had not changed at the scan get the rest of the budget.
    const isOptional = ([name, result]: [string, Digest]) =>
      result.valueCount > MAX_SMALL_VALUE_COUNT && !this.#isChanged(name, result);
    const results = [...this.#scanResults].sort(
      (first, second) =>
        Number(isOptional(first)) - Number(isOptional(second)) ||
        first[1].valueCount - second[1].valueCount,
    );
    let maxValueCount = PAUSE_VALUE_COUNT;
    let unchangedCount = 0;
    for (const [name, result] of results) {
      if (isOptional([name, result])) {
        unchangedCount += result.valueCount;
        if (unchangedCount > Math.min(UNCHANGED_VALUE_COUNT, maxValueCount)) continue;
      }
      const values = variables.get(name) ?? new Set();
      let digest: Digest = { ...result, hash: undefined };
      if (result.hash !== undefined && result.valueCount <= maxValueCount) {
        digest = runSteps(this.comparer.digestValues(values, { maxValueCount, findOwnerKey }));
        maxValueCount -= digest.valueCount;
      }
      if (digest.hash === undefined && result.valueCount <= MAX_SMALL_VALUE_COUNT)
        digest = runSteps(
          this.comparer.digestValues(values, {
            maxValueCount: MAX_SMALL_VALUE_COUNT,
            findOwnerKey,
          }),
        );
      if (!this.#isChanged(name, digest) || this.#checkDisposable(name, values)) continue;
      const { ownerHashes, sharedHashes } = digest.hash === undefined ? result : digest;
      const record: ModuleVariable = isForced ? { name, ownerHashes, sharedHashes } : { name };
      if (digest.hash !== undefined) record.summary = summarizeDigest(digest);
      records.push(record);
    }
    return records;
  }

  /** A new revision may drop variables. */
  findDifferences(records: ModuleVariable[], getOwner: (key: OwnerKey) => Owner | undefined) {
    const differences: Difference[] = [];
    const variables =
      records.length > 0 ? this.#readVariables(records.map(({ name }) => name)) : undefined;
    for (const record of records) {
      const { name, summary, entries = [] } = record;
      const values = variables?.get(name);
      if (!values) continue;
      const matchesEntry = ([key, entrySummary]: [EntryKey, Summary]) => {
        const entry = getEntry(
          values,
          Array.isArray(key) ? getOwner(key[0])?.connection.socket : key,
        );
        return this.comparer.matchesSummary([entry], entrySummary);
      };
      if (summary && this.comparer.matchesSummary(values, summary) && entries.every(matchesEntry))
        continue;
      const files = Array.from(this.modules.scripts.get(name) ?? [], ({ url }) => basename(url));
      const cause = describeDifference(name, files.slice(0, 3).join(" or ") || "the service");
      const owners = this.#listDifferingOwners(values, record).flatMap(
        (key) => getOwner(key) ?? [],
      );
      const affectsAll =
        owners.length === 0 &&
        (this.modules.frameworkNames.has(name) || this.comparer.affectsConnections(name));
      differences.push([undefined, cause, affectsAll]);
      for (const owner of owners) differences.push([owner, cause]);
    }
    return differences;
  }

  /** Returns none if the difference is not limited to certain connections. */
  #listDifferingOwners(
    values: Set<unknown>,
    { ownerHashes, sharedHashes }: ModuleVariable,
  ): OwnerKey[] {
    if (!ownerHashes?.size) return [];
    const findOwnerKey = this.#createOwnerFinder(false);
    const maxValueCount = PAUSE_VALUE_COUNT + FORCED_VALUES_PER_CONNECTION * ownerHashes.size;
    const digest = runSteps(this.comparer.digestValues(values, { maxValueCount, findOwnerKey }));
    for (const [path, hash] of sharedHashes ?? [])
      if (digest.sharedHashes?.get(path) !== hash) return [];
    return [...ownerHashes.keys()].filter(
      (it) => digest.ownerHashes.get(it) !== ownerHashes.get(it),
    );
  }

  forgetScan(): void {
    this.#scanResults.clear();
    this.#changedTableNames.clear();
    this.#disposableNames.clear();
    this.scannedPrototypes.clear();
  }

  #isChanged(name: string, { hash }: Digest): boolean {
    return hash !== this.#initialHashes.get(name);
  }

  /** Returns whether a changed variable may start anew, and notes that for the log. */
  #checkDisposable(name: string, values: Iterable<unknown>): boolean {
    const kind = this.comparer.findDisposableKind(
      this.modules.scripts.get(name) ?? [],
      name,
      values,
    );
    if (!kind) return false;
    this.#disposableNames.add(name);
    this.#scanResults.delete(name);
    this.comparer.addResetNotice(name, kind);
    return true;
  }

  #readVariables(changedNames?: string[]): Variables {
    const variables = this.modules.readVariables(changedNames);
    const { skippedObjects } = this.comparer;
    for (const name of this.#skippedNames) {
      const values = variables.get(name);
      variables.delete(name);
      // The instances of a class are the same set each time, and may be many.
      if (!values || skippedObjects.has(values)) continue;
      for (const value of [values, ...values]) if (isObject(value)) skippedObjects.add(value);
    }
    return variables;
  }

  *#findTables(name: string, values: Set<unknown>): Steps {
    const visitObject = (object: object, keys: string[]) => {
      if (countEntries(object, keys) <= MAX_ENTRY_COUNT) return true;
      this.#tables.set(object, { name, object, keys });
      this.comparer.skippedObjects.add(object);
      return false;
    };
    yield* this.comparer.digestValues(values, { visitObject });
  }

  *#recordInitialValues(
    variables: Iterable<[string, Set<unknown>]>,
    tables: Iterable<Table>,
  ): Steps {
    for (const [name, values] of variables) {
      const { hash, valueCount } = yield* this.comparer.digestValues(values);
      this.#initialHashes.set(name, hash);
      if (valueCount > MAX_SMALL_VALUE_COUNT) this.#largeNames.add(name);
    }
    for (const table of tables) table.hash = yield* this.#digestTable(table);
  }

  *#digestTable({ name, object, keys }: Table): Steps<number | undefined> {
    const { skippedObjects } = this.comparer;
    // Listing the keys again stalls clients, so it needs a sign that the program adds some.
    const write = new RegExp(
      String.raw`${buildNamePattern(name)}[\w$.]*\[[^\]]*\]\s*\W{0,2}=(?!=)`,
    );
    const hasFixedKeys = keys.length > 0 && !write.test(this.modules.source);
    const { hash } = yield* this.comparer.digestValues([object], {
      isTable: true,
      isSkipped: (it) => it !== object && skippedObjects.has(it),
      getKnownKeys: (it) => (it === object && hasFixedKeys ? keys : undefined),
    });
    return hash;
  }

  /** With `readsClosures`, a function belongs to the socket that it has captured. */
  #createOwnerFinder(readsClosures: boolean): (value: unknown) => OwnerKey | undefined {
    const keys = new Set(this.comparer.listOwners().map(({ connection }) => connection.key));
    return (value) => {
      if (typeof value === "string") return keys.has(value) ? value : undefined;
      if (typeof value !== "function") return getSocketKey(value);
      if (readsClosures && !this.modules.hasFunction(value)) {
        const scopes = listInnerScopes(readClosures([value])[0]);
        const values = scopes.flatMap(({ object }) => Object.values(object));
        functionOwnerKeys.set(
          value,
          values.map(getSocketKey).find((it) => it !== undefined),
        );
      }
      return functionOwnerKeys.get(value);
    };
  }
}

const functionOwnerKeys = new WeakMap<object, OwnerKey | undefined>();

function isData(value: unknown): value is object {
  return isObject(value) && getValueKind(value) === "data";
}

function getEntry([collection]: Iterable<unknown>, key: unknown): unknown {
  if (collection instanceof Map) return collection.get(key);
  return isData(collection) && typeof key === "string" ? getField(collection, key) : undefined;
}
