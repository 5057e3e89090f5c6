/**
 * Remembers the objects and symbols that module variables reach at the start. Each process has its
 * own, and the hash of the path to one identifies it in another process.
 */

import { isDeepStrictEqual, types } from "node:util";

import { hashText } from "./digest.js";
import type { Variables } from "./module-scopes.js";
import { getField, isApplicationData, isObject } from "./value-kinds.js";

/** Bounds the start time and memory of a service with large tables. */
const MAX_OBJECT_COUNT = 65_536;

/** The key of a registered symbol, or the hash of the path to a module's symbol. */
export type SymbolId = string | number;

const initialObjects = new WeakSet<object>();
const constantIds = new WeakMap<object, number>();
/** Variables of different modules may have one name. */
const constants = new Map<number, WeakRef<object>[]>();
const symbolIds = new Map<symbol, number>();
const symbols = new Map<number, symbol>();

/** `hookNames` are the variables that the application's hooks move. */
export function recordInitialObjects(variables: Variables, hookNames: Set<string>, state?: object) {
  for (const value of listPaths(variables).keys()) if (isObject(value)) initialObjects.add(value);
  const hookValues = listPaths(new Map([...variables].filter(([it]) => hookNames.has(it))), state);
  for (const [value, id] of listPaths(variables, state)) {
    if (typeof value === "symbol") {
      symbolIds.set(value, id);
      symbols.set(id, value);
    } else if (!hookValues.has(value) && canBeConstant(value)) {
      constantIds.set(value, id);
      if (!constants.get(id)?.push(new WeakRef(value))) constants.set(id, [new WeakRef(value)]);
    }
  }
}

export function isInitialObject(object: object): boolean {
  return initialObjects.has(object);
}

export function getConstantId(object: object): number | undefined {
  return constantIds.get(object);
}

/** Returns the object of this process that has the path `id` and the contents of `copy`. */
export function findConstant(id: number, copy: object): object | undefined {
  const candidates = constants.get(id)?.map((it) => it.deref()) ?? [];
  const matches = candidates.filter((it) => isDeepStrictEqual(it, copy));
  return matches.length === 1 ? matches[0] : undefined;
}

/** Returns undefined for the private symbols of Node and of packages. */
export function getSymbolId(symbol: symbol): SymbolId | undefined {
  return Symbol.keyFor(symbol) ?? symbolIds.get(symbol);
}

export function findSymbol(id: SymbolId): symbol | undefined {
  return typeof id === "string" ? Symbol.for(id) : symbols.get(id);
}

/** A restore hook may clear a collection before it adds the entries of its argument. */
function canBeConstant(object: object): boolean {
  if (types.isMap(object) || types.isSet(object)) return object.size === 0;
  return !Array.isArray(object) || object.length === 0 || Object.isFrozen(object);
}

/** Returns the hash of a shortest path to each object and symbol, without passing `state`. */
function listPaths(variables: Variables, state?: object): Map<object | symbol, number> {
  const paths = new Map<object | symbol, number>();
  const addValue = (value: unknown, parentPath: number, key: unknown) => {
    const isSymbol = typeof value === "symbol";
    if (!isSymbol && !(isObject(value) && value !== state && isApplicationData(value))) return;
    const text = `${isObject(key) ? "" : String(key)} ${isSymbol ? value.description : ""}`;
    if (!paths.has(value)) paths.set(value, hashText(parentPath, text));
  };
  for (const name of [...variables.keys()].sort())
    for (const value of variables.get(name) ?? []) addValue(value, 0, name);
  for (const [parent, path] of paths) {
    for (const [key, child] of isObject(parent) ? listEntries(parent) : []) {
      if (paths.size >= MAX_OBJECT_COUNT) return paths;
      addValue(child, path, key);
    }
  }
  return paths;
}

function* listEntries(object: object): Iterable<[key: unknown, value: unknown]> {
  if (Array.isArray(object) || types.isMap(object) || types.isSet(object)) yield* object.entries();
  else for (const key of Object.keys(object)) yield [key, getField(object, key)];
}
