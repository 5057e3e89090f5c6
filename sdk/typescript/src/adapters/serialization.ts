/** Serializes an application's values by the structured clone algorithm. */

import { deserialize, serialize } from "node:v8";

const COLLECTION_CLASSES = [Array, Map, Set];
const LEAF_CLASSES = [Date, RegExp, ArrayBuffer];

/** Throws for a function or a class instance, whose methods the target would lack. */
export function serializeValue(value: unknown): Buffer {
  checkValue(value);
  return serialize(value);
}

export function deserializeValue<T>(bytes: Buffer): T {
  return deserialize(bytes);
}

/**
 * Returns the properties that the application has set on `socket`. Functions and timers are omitted,
 * because the connection listener sets them again.
 */
export function collectProperties(socket: object, frameworkKeys: ReadonlySet<string>): object {
  const properties: Record<string, unknown> = {};
  for (const key of Object.keys(socket)) {
    if (frameworkKeys.has(key)) continue;
    const value = Reflect.get(socket, key);
    if (typeof value !== "function" && typeof value?.hasRef !== "function") properties[key] = value;
  }
  return properties;
}

/** Throws if `value` cannot move. `name` is the nearest property name. */
export function checkValue(value: unknown, name = "state", visited = new Set()): void {
  if (typeof value === "function") throw new TypeError(`cannot move "${name}": it is a function`);
  if (typeof value !== "object" || value === null || visited.has(value)) return;
  visited.add(value);
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype || prototype === null) {
    for (const key in value) checkValue(value[key as keyof object], key, visited);
  } else if (COLLECTION_CLASSES.includes(prototype.constructor)) {
    for (const item of value as Iterable<unknown>) checkValue(item, name, visited);
  } else if (!ArrayBuffer.isView(value) && !LEAF_CLASSES.includes(prototype.constructor)) {
    throw new TypeError(`cannot move "${name}": it has an instance of ${value.constructor?.name}`);
  }
}
