/** Hashes the data that variables refer to, so that two processes can compare it. */

import { ServerResponse } from "node:http";
import { types } from "node:util";
import { crc32 } from "node:zlib";

import { OWNER, type Owned } from "../work/owner.js";
import { getSource } from "./inspector.js";
import { getValueKind, isObject, isProcessResource, listFields } from "./value-kinds.js";

/** Below this length, a loop is faster than the call of `crc32`. */
const MIN_NATIVE_LENGTH = 64;

/**
 * A digest is the sum of one hash for each value and the path to it. The order of a `Map`, a `Set`
 * and an object's keys does not count, because a connection listener refills them in another order.
 */
export class Digester {
  /** The hash of the path on which each object was first reached. */
  #paths = new Map<unknown, number>();
  #queue: object[] = [];
  #sum = 0;

  constructor(
    skippedObjects: Iterable<unknown>,
    /** The keys to look up in a `WeakMap` or `WeakSet`. */
    private readonly listSockets: () => object[],
  ) {
    for (const object of skippedObjects) this.#paths.set(object, 0);
  }

  /** An object counts fully only in the first call that reaches it. */
  computeDigest(name: string, values: Iterable<unknown>): number {
    this.#sum = 0;
    this.#queue = [];
    for (const value of values) this.#addValue(value, hashText(0, name));
    for (const object of this.#queue) this.#addContents(object, this.#paths.get(object) as number);
    return this.#sum;
  }

  #addValue(value: unknown, path: number): void {
    // A variable for a timer or a pool is empty until its first use.
    if (value === undefined || value === null || isProcessResource(value)) return;
    const text = describeLeaf(value) ?? this.#paths.get(value)?.toString();
    this.#sum = (this.#sum + hashText(path, text ?? typeof value)) | 0;
    if (text !== undefined) return;
    this.#paths.set(value, path);
    this.#queue.push(value);
  }

  #addContents(object: object, path: number): void {
    let index = 0;
    const addEntry = (value: unknown, key: unknown) => {
      if (isTransientEntry(value) || isTransientEntry(key)) return;
      const entryPath = hashText(path, describeLeaf(key) ?? `${index++}`);
      this.#addValue(key, entryPath);
      if (value !== key) this.#addValue(value, ~entryPath);
    };
    if (Array.isArray(object)) {
      for (const item of object) {
        if (!isTransientEntry(item)) this.#addValue(item ?? "\0", hashText(path, `${index++}`));
      }
      return;
    }
    if (types.isMap(object) || types.isSet(object)) object.forEach(addEntry);
    else if (object instanceof WeakMap || object instanceof WeakSet) {
      for (const socket of this.listSockets().filter((it) => object.has(it))) {
        addEntry("get" in object ? object.get(socket) : socket, socket);
      }
    }
    for (const [key, value] of listFields(object)) this.#addValue(value, hashText(path, key));
  }
}

/** The target handles an unanswered request again, but only after the comparison. */
function isTransientEntry(value: unknown): boolean {
  if (!isObject(value)) return false;
  if (isProcessResource(value)) return true;
  return (
    Object.getPrototypeOf(value) === Object.prototype &&
    listFields(value).some(([, field]) => field instanceof ServerResponse)
  );
}

/** Returns undefined if `value` has contents to visit, as a class has its static fields. */
function describeLeaf(value: unknown): string | undefined {
  if (typeof value === "string") return `"${value}`;
  if (typeof value === "function") {
    const hasStaticFields = !types.isProxy(value) && Object.keys(value).length > 0;
    return hasStaticFields && getSource(value).startsWith("class") ? undefined : "function";
  }
  if (!isObject(value)) return String(value);
  const kind = getValueKind(value);
  if (kind === "data") return;
  if (kind === "connection") return `socket ${(value as Owned)[OWNER]?.connection.key}`;
  if (types.isDate(value)) return `date ${value.getTime()}`;
  if (value instanceof URL || value instanceof URLSearchParams) return `url ${value}`;
  if (types.isAnyArrayBuffer(value) && value.byteLength > 0)
    return describeLeaf(Buffer.from(value));
  return ArrayBuffer.isView(value) ? `bytes ${crc32(value as Buffer)}` : kind;
}

/** FNV-1a with the finalizer of MurmurHash3, so that the terms of a sum do not cancel. */
function hashText(seed: number, text: string): number {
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
