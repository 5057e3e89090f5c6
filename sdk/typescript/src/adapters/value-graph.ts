/** Decides whether a value can move, and finds what the structured clone algorithm omits of it. */

import { types } from "node:util";

import { MoveRefusedError } from "../holds.js";
import { isContainer, isLeaf, listChildren } from "./containers.js";

export interface ValueGraph {
  objects: Set<object>;
  /** A bound on the depth that a serializer reaches. */
  depth: number;
  buffers: (ArrayBufferView | ArrayBuffer)[];
  /** The plain objects whose prototype is not `Object.prototype`. */
  prototypes: [object, prototype: object | null][];
  /** The properties that are not enumerable, or whose key is a symbol. */
  hiddenFields: [
    object,
    key: string | [registeredKey: string],
    value: unknown,
    isEnumerable: boolean,
  ][];
}

export interface GraphOptions {
  /** Names the value in a refusal. */
  name?: string;
  /** Returns whether the getters of `object` may move as their current values. */
  allowsGetters?(object: object): boolean;
}

/** Throws `MoveRefusedError` for a function, getter or class instance, whose code cannot move. */
export function checkValue(value: unknown, options: GraphOptions = {}): ValueGraph {
  const objects = new Set<object>();
  const graph: ValueGraph = { objects, depth: 0, buffers: [], prototypes: [], hiddenFields: [] };
  // A serializer reaches prototypes and hidden fields last.
  const roots: Entry[] = [[value, options.name ?? "state", 1]];
  for (const root of roots) {
    const stack = [root];
    for (let entry = stack.pop(); entry; entry = stack.pop()) {
      const [item, name, depth] = entry;
      if (typeof item === "function" || typeof item === "symbol")
        throw createRefusal(name, `it is a ${typeof item}`);
      if (typeof item !== "object" || item === null || objects.has(item)) continue;
      objects.add(item);
      graph.depth = Math.max(graph.depth, depth);
      if (!isContainer(item)) addLeaf(item, name, graph);
      else if (Array.isArray(item) || isCollection(item)) {
        for (const child of listChildren(item).reverse())
          if (needsCheck(child)) stack.push([child, name, depth + 1]);
      } else
        for (const field of listFields(entry, graph, roots, options).reverse()) stack.push(field);
    }
  }
  return graph;
}

/** Faster than `findProblem` for a class instance, because it creates no error. */
export function isMovable(value: unknown): boolean {
  if (!needsCheck(value)) return true;
  if (typeof value !== "object") return false;
  return isContainer(value) ? !findProblem(value) : isLeaf(value as unknown as object);
}

/** Returns why `value` cannot move. */
export function findProblem(value: unknown, options?: GraphOptions): string | undefined {
  try {
    checkValue(value, options);
  } catch (error) {
    return (error as Error).message;
  }
}

/**
 * Returns the properties that the application has set on `socket`, or undefined if there are none.
 * Functions and timers are omitted, because the connection listener sets them again.
 */
export function collectProperties(
  socket: object,
  frameworkKeys: Pick<Set<string>, "has">,
  /** How many of its first keys are known as the framework's. */
  skippedCount = 0,
): Record<string, unknown> | undefined {
  let properties: Record<PropertyKey, unknown> | undefined;
  const addProperty = (key: PropertyKey) => {
    const value = Reflect.get(socket, key);
    if (typeof value === "function" || typeof value?.hasRef === "function") return;
    // Programs hide handles under symbols.
    if (typeof key === "symbol" && !isMovable(value)) return;
    properties ??= {};
    properties[key] = value;
  };
  const keys = Object.keys(socket);
  for (let index = skippedCount; index < keys.length; index++)
    if (!frameworkKeys.has(keys[index])) addProperty(keys[index]);
  for (const key of Object.getOwnPropertySymbols(socket))
    if (Symbol.keyFor(key) !== undefined) addProperty(key);
  return properties;
}

/** `name` is the nearest key on the path to `value`. */
type Entry = [value: unknown, name: string, depth: number];

function addLeaf(leaf: object, name: string, graph: ValueGraph): void {
  if (!isLeaf(leaf)) throw createRefusal(name, `it has an instance of ${leaf.constructor?.name}`);
  if (ArrayBuffer.isView(leaf) || types.isArrayBuffer(leaf)) graph.buffers.push(leaf);
}

/** Returns the enumerable fields of a plain object, and adds what else it has to `roots`. */
function listFields(entry: Entry, graph: ValueGraph, roots: Entry[], options: GraphOptions) {
  const [object, name, depth] = entry as [object, string, number];
  const prototype = Object.getPrototypeOf(object);
  if (prototype !== Object.prototype) {
    graph.prototypes.push([object, prototype]);
    roots.push([prototype, name, 1]);
  }
  const fields: Entry[] = [];
  for (const key of Reflect.ownKeys(object)) {
    const { get, value, enumerable = false } = Object.getOwnPropertyDescriptor(object, key) ?? {};
    if (typeof key === "string" && enumerable) {
      if (get && !options.allowsGetters?.(object)) throw createRefusal(key, "it is a getter");
      const child = get ? get.call(object) : value;
      if (needsCheck(child)) fields.push([child, key, depth + 1]);
      continue;
    }
    // Programs hide methods and handles in such properties, to keep them from serializers.
    const id = typeof key === "string" ? key : Symbol.keyFor(key);
    if (get || id === undefined || !isHiddenValueMovable(value)) continue;
    graph.hiddenFields.push([object, typeof key === "string" ? key : [id], value, enumerable]);
    roots.push([value, String(key), 1]);
  }
  return fields;
}

/** The results of the current task, because many objects may hide a reference to one parent. */
const hiddenValues = new Map<unknown, boolean>();
let isCheckingHiddenValue = false;

function isHiddenValueMovable(value: unknown): boolean {
  if (!needsCheck(value)) return true;
  // The hidden fields of a hidden value cannot make it unmovable.
  if (isCheckingHiddenValue) return false;
  if (hiddenValues.size === 0) queueMicrotask(() => hiddenValues.clear());
  isCheckingHiddenValue = true;
  const result = hiddenValues.get(value) ?? isMovable(value);
  isCheckingHiddenValue = false;
  hiddenValues.set(value, result);
  return result;
}

function isCollection(container: object): boolean {
  const prototype = Object.getPrototypeOf(container);
  return prototype === Map.prototype || prototype === Set.prototype;
}

function needsCheck(value: unknown): boolean {
  if (typeof value === "object") return value !== null;
  return typeof value === "function" || typeof value === "symbol";
}

function createRefusal(name: string, problem: string): MoveRefusedError {
  return new MoveRefusedError(`cannot move "${name}": ${problem}`);
}
