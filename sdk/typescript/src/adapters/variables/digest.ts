/** Hashes the data that variables refer to, so that two processes can compare it. */

import { Hash } from "node:crypto";
import { ServerResponse } from "node:http";
import { StringDecoder } from "node:string_decoder";
import { types } from "node:util";
import { crc32 } from "node:zlib";

import { type Connection, OWNER, type Owned } from "../work/owner.js";
import { getPromiseState } from "../work/setup-promises.js";
import { getSource } from "./inspector.js";
import type { Steps } from "./steps.js";
import {
  getField,
  getValueKind,
  hasStaticPrivateFields,
  isObject,
  isProcessResource,
  listFields,
} from "./value-kinds.js";

/** Below this length, a loop is faster than the call of `crc32`. */
const MIN_NATIVE_LENGTH = 64;
/** This many bytes of a string or buffer count as one value. */
const BYTES_PER_VALUE = 512;
const MAX_RECORD_VALUE_COUNT = 64;
const VALUES_PER_STEP = 256;
const BYTES_PER_STEP = BYTES_PER_VALUE * VALUES_PER_STEP;

export type OwnerKey = Connection["key"];

export interface DigestOptions {
  /** Returns whether `object` counts without its contents. */
  isSkipped(object: object): boolean;
  /** Returns whether the field `name` does not count. */
  isSkippedField(name: string): boolean;
  /** Returns the keys of `object` if it is too large to list them again. */
  getKnownKeys(object: object): string[] | undefined;
  /** The keys to look up in a `WeakMap` or `WeakSet`. */
  listSockets(): object[];
  maxValueCount?: number;
  /** Whether the value is a large collection, whose digest only this process compares. */
  isTable?: boolean;
  /** Receives each object with its keys. It returns whether to visit the contents. */
  visitObject?(object: object, keys: string[]): boolean;
  /** Receives the hash of each value, and that of the path to it. */
  visitValue?(path: number, hash: number): void;
  /** Returns the connection that `value` is or names. `ownerHashes` is empty without it. */
  findOwnerKey?(value: unknown): OwnerKey | undefined;
}

/** What two processes cannot compare by equality alone. Release 0.3.0 compares none of it. */
export interface Details {
  /** Their part of the digest's hash. */
  hash: number;
  /** That of the names of functions, and of the aborted signals. */
  nameHash: number;
  /** That of the texts of functions, which a new revision may edit. */
  textHash: number;
  /** The promises that input has settled. They must not be pending on the target. */
  settledPaths: number[];
  pendingPaths: number[];
}

export interface Digest {
  /** Undefined if there are over `maxValueCount` values. */
  hash?: number;
  valueCount: number;
  details?: Details;
  /** For each connection, the part of `hash` from the entries and objects that refer to it. */
  ownerHashes: Map<OwnerKey, number>;
  /** With `findOwnerKey`, by path, the hash of each field or entry that refers to no connection. */
  sharedHashes?: Map<number, number>;
}

/**
 * A digest is the sum of one hash for each value and the path to it. The order of a `Map`, a `Set`
 * and an object's keys does not count, because a connection listener refills them in another order.
 */
export function* digestValues(values: Iterable<unknown>, options: DigestOptions): Steps<Digest> {
  const { maxValueCount = Infinity } = options;
  const digester = new Digester(options);
  let nextStepCount = VALUES_PER_STEP;
  for (const _ of digester.addValues(values)) {
    const { valueCount, ownerHashes } = digester;
    if (valueCount > maxValueCount) return { valueCount, ownerHashes };
    if (valueCount < nextStepCount) continue;
    nextStepCount = valueCount + VALUES_PER_STEP;
    yield;
  }
  const { hash, valueCount, ownerHashes, details } = digester;
  const sharedHashes = options.findOwnerKey && digester.listSharedHashes();
  return {
    hash: valueCount > maxValueCount ? undefined : (hash + (details?.hash ?? 0)) | 0,
    valueCount,
    details,
    ownerHashes,
    sharedHashes,
  };
}

class Digester {
  hash = 0;
  valueCount = 0;
  details?: Details;
  readonly ownerHashes = new Map<OwnerKey, number>();
  /** The hash of the path on which each object was first reached. */
  #paths = new Map<unknown, number>();
  #queue: [object: object, path: number, ownerKey?: OwnerKey][] = [];

  /** With `findOwnerKey`, by path, the field or entry of the root that has the value. */
  #branches?: Map<number, { path: number; hash: number; hasOwner: boolean }>;
  /** The path of the object whose contents are being added. */
  #parentPath = 0;

  constructor(private readonly options: DigestOptions) {
    if (options.findOwnerKey) this.#branches = new Map();
  }

  listSharedHashes(): Map<number, number> {
    const branches = [...(this.#branches?.values() ?? [])].filter((it) => !it.hasOwner);
    return new Map(branches.map(({ path, hash }) => [path, hash]));
  }

  /** Yields after each entry, so that no step grows with the size of a collection. */
  *addValues(values: Iterable<unknown>): Steps {
    for (const value of values) yield this.#addValue(value, 0);
    for (const entry of this.options.isTable ? this.#queue.splice(0) : []) {
      for (const _ of this.#addObject(...entry)) yield* this.#addRecords();
    }
    for (const entry of this.#queue) yield* this.#addObject(...entry);
  }

  /** Empties the queue, and forgets small records. Remembering all of a table's would stall clients. */
  *#addRecords(): Steps {
    const maxValueCount = this.valueCount + MAX_RECORD_VALUE_COUNT * this.#queue.length;
    for (const entry of this.#queue) yield* this.#addObject(...entry);
    if (this.valueCount <= maxValueCount)
      for (const [object] of this.#queue) this.#paths.delete(object);
    this.#queue = [];
    yield;
  }

  *#addObject(object: object, path: number, ownerKey?: OwnerKey): Steps {
    this.#parentPath = path;
    const hasKeys = !Array.isArray(object) && !ArrayBuffer.isView(object);
    const keys = hasKeys ? (this.options.getKnownKeys(object) ?? Object.keys(object)) : [];
    if (this.options.visitObject?.(object, keys) === false) return;
    if (ArrayBuffer.isView(object)) yield* this.#addBytes(object, path, ownerKey);
    else if (Array.isArray(object)) yield* this.#addItems(object, path, ownerKey);
    else yield* this.#addContents(object, keys, path, ownerKey);
  }

  #addValue(value: unknown, path: number, ownerKey?: OwnerKey): undefined {
    const byteCount = typeof value === "string" ? Math.min(value.length, BYTES_PER_STEP) : 0;
    this.valueCount += 1 + countValues(byteCount);
    if (isObject(value) || typeof value === "function") this.#addDetails(value, path);
    // A variable for a timer or a pool is empty until its first use.
    if (value === undefined || value === null || isProcessResource(value)) return;
    let text = describeLeaf(value) ?? this.#paths.get(value)?.toString();
    if (text === undefined && !this.options.isSkipped(value)) {
      this.#paths.set(value, path);
      const object = types.isAnyArrayBuffer(value) ? viewBytes(value) : value;
      this.#queue.push([object, path, ownerKey]);
    }
    text ??= "object";
    this.#addHash(path, hashText(path, text), this.options.findOwnerKey?.(value) ?? ownerKey);
  }

  #addDetails(value: object, path: number): void {
    const promiseState = getPromiseState(value);
    const name = typeof value === "function" ? getFunctionName(value) : describeSignal(value);
    if (name === undefined && !promiseState) return;
    this.details ??= { hash: 0, nameHash: 0, textHash: 0, settledPaths: [], pendingPaths: [] };
    const { details } = this;
    if (promiseState === "pending") return void details.pendingPaths.push(path);
    if (promiseState) details.settledPaths.push(path);
    const nameHash = name === undefined ? 0 : hashText(path, name);
    const textHash = typeof value === "function" ? hashText(~path, getSource(value)) : 0;
    details.nameHash = (details.nameHash + nameHash) | 0;
    details.textHash = (details.textHash + textHash) | 0;
    const promiseHash = promiseState ? hashText(path, promiseState) : 0;
    details.hash = (details.hash + nameHash + textHash + promiseHash) | 0;
  }

  #addHash(path: number, hash: number, ownerKey?: OwnerKey): void {
    this.hash = (this.hash + hash) | 0;
    this.options.visitValue?.(path, hash);
    if (this.#branches && path !== 0) {
      // The value of an entry has the complement of its key's path.
      const branch = this.#branches.get(this.#parentPath || ~path) ?? {
        path,
        hash: 0,
        hasOwner: false,
      };
      branch.hash = (branch.hash + hash) | 0;
      branch.hasOwner ||= ownerKey !== undefined;
      this.#branches.set(path, branch);
    }
    if (ownerKey === undefined) return;
    this.ownerHashes.set(ownerKey, ((this.ownerHashes.get(ownerKey) ?? 0) + hash) | 0);
  }

  *#addBytes(view: ArrayBufferView, path: number, ownerKey?: OwnerKey): Steps {
    let hash = path >>> 0;
    for (let offset = 0; offset < view.byteLength; offset += BYTES_PER_STEP) {
      const length = Math.min(BYTES_PER_STEP, view.byteLength - offset);
      hash = crc32(new Uint8Array(view.buffer, view.byteOffset + offset, length), hash);
      this.valueCount += countValues(length);
      yield;
    }
    this.#addHash(~path, hash, ownerKey);
  }

  *#addItems(items: unknown[], path: number, ownerKey?: OwnerKey): Steps {
    let index = 0;
    for (const item of items) {
      if (this.#isTransientEntry(item)) this.valueCount++;
      else this.#addValue(item ?? "\0", hashText(path, `${index++}`), ownerKey);
      yield;
    }
  }

  *#addContents(object: object, keys: string[], path: number, ownerKey?: OwnerKey): Steps {
    const { findOwnerKey, isSkippedField } = this.options;
    let index = 0;
    for (const [key, value] of this.#listEntries(object)) {
      if (this.#isTransientEntry(value) || this.#isTransientEntry(key)) this.valueCount++;
      else {
        const entryPath = hashText(path, describeLeaf(key) ?? `${index++}`);
        const entryOwnerKey = findOwnerKey?.(key) ?? findOwnerKey?.(value) ?? ownerKey;
        this.#addValue(key, entryPath, entryOwnerKey);
        if (value !== key) this.#addValue(value, ~entryPath, entryOwnerKey);
      }
      yield;
    }
    for (let start = 0; start === 0 || start < keys.length; start += VALUES_PER_STEP) {
      const fields = listFields(object, keys.slice(start, start + VALUES_PER_STEP), start === 0);
      // A record with one connection among its fields belongs to that connection.
      const ownerKeys = new Set(findOwnerKey && fields.flatMap(([, it]) => findOwnerKey(it) ?? []));
      const [recordOwnerKey = ownerKey] = ownerKeys.size === 1 ? ownerKeys : [];
      for (const [key, value] of fields) {
        if (isSkippedField(key)) continue;
        this.#addValue(value, hashText(path, key), findOwnerKey?.(key) ?? recordOwnerKey);
      }
      yield;
    }
  }

  /** The target handles an unanswered request again, but only after the comparison. */
  #isTransientEntry(value: unknown): boolean {
    if (!isObject(value)) return false;
    if (isProcessResource(value)) return true;
    if (Object.getPrototypeOf(value) !== Object.prototype) return false;
    if (this.options.isSkipped(value) || this.options.getKnownKeys(value)) return false;
    return Object.keys(value).some((key) => getField(value, key) instanceof ServerResponse);
  }

  #listEntries(object: object): Iterable<[key: unknown, value: unknown]> {
    if (types.isMap(object) || types.isSet(object)) return object.entries();
    if (!(object instanceof WeakMap || object instanceof WeakSet)) return [];
    const sockets = this.options.listSockets().filter((it) => object.has(it));
    return sockets.map((it) => [it, "get" in object ? object.get(it) : it]);
  }
}

/** Returns how many values the direct contents of `object`, which has `keys`, count as. */
export function countEntries(object: object, keys: string[]): number {
  if (ArrayBuffer.isView(object)) return countValues(object.byteLength);
  if (Array.isArray(object)) return object.length;
  return types.isMap(object) || types.isSet(object) ? object.size : keys.length;
}

/** Returns the key of `value` if it is a client's open socket. */
export function getSocketKey(value: unknown): OwnerKey | undefined {
  if (isObject(value) && getValueKind(value) === "connection")
    return (value as Owned)[OWNER]?.connection.key;
}

function countValues(byteCount: number): number {
  return Math.floor(byteCount / BYTES_PER_VALUE);
}

function viewBytes(buffer: ArrayBufferLike): Uint8Array {
  // A detached buffer has no view.
  return buffer.byteLength > 0 ? new Uint8Array(buffer) : new Uint8Array();
}

/** Returns undefined if `value` has contents to visit, as a class has its static fields. */
function describeLeaf(value: unknown): string | undefined {
  if (typeof value === "string") {
    if (value.length <= BYTES_PER_STEP) return `"${value}`;
    return `${value.length} ${value.slice(0, BYTES_PER_STEP / 2)}${value.slice(-BYTES_PER_STEP / 2)}`;
  }
  if (typeof value === "function") {
    if (types.isProxy(value) || !getSource(value).startsWith("class")) return "function";
    return Object.keys(value).length > 0 || hasStaticPrivateFields(value) ? undefined : "function";
  }
  if (!isObject(value)) return String(value);
  const kind = getValueKind(value);
  if (kind === "data" || ArrayBuffer.isView(value) || types.isAnyArrayBuffer(value)) return;
  if (kind === "connection") return `socket ${getSocketKey(value)}`;
  if (types.isDate(value)) return `date ${value.getTime()}`;
  if (value instanceof StringDecoder) return `decoder ${Reflect.get(value, "lastNeed")}`;
  if (value instanceof Hash) return describeHash(value);
  return value instanceof URL || value instanceof URLSearchParams ? `url ${value}` : kind;
}

function getFunctionName(value: object): string {
  const name = types.isProxy(value) ? "" : getField(value, "name");
  return typeof name === "string" ? name : "";
}

function describeSignal(value: object): string | undefined {
  if (types.isProxy(value)) return;
  const prototype = Object.getPrototypeOf(value);
  if (prototype === AbortController.prototype)
    return describeSignal((value as AbortController).signal);
  if (prototype === AbortSignal.prototype && (value as AbortSignal).aborted) return "aborted";
}

function describeHash(hash: Hash): string {
  try {
    return `hash ${hash.copy().digest("hex")}`;
  } catch {
    return "finalized hash";
  }
}

/** FNV-1a with the finalizer of MurmurHash3, so that the terms of a sum do not cancel. */
export function hashText(seed: number, text: string): number {
  let hash = seed ^ 0x811c9dc5;
  if (text.length >= MIN_NATIVE_LENGTH) hash = crc32(text, hash >>> 0);
  else {
    for (let index = 0; index < text.length; index++) {
      hash = Math.imul(hash ^ text.charCodeAt(index), 0x01000193);
    }
  }
  hash = Math.imul(hash ^ (hash >>> 16), 0x85ebca6b);
  hash = Math.imul(hash ^ (hash >>> 13), 0xc2b2ae35);
  return hash ^ (hash >>> 16);
}
