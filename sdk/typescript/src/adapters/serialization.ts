/** Serializes an application's values by the structured clone algorithm. */

import { deserialize, serialize } from "node:v8";

import { MoveRefusedError } from "../holds.js";

const CONTAINER_CLASSES = [Object, Array, Map, Set];
const CONTAINER_PROTOTYPES = new Set<unknown>(CONTAINER_CLASSES.map((it) => it.prototype));
const LEAF_CLASSES = [Date, RegExp, ArrayBuffer];
/** V8's serializer is recursive, and a client can send a value that overflows its stack. */
const MAX_DIRECT_DEPTH = 256;
const MAX_SHALLOW_DEPTH = 16;
/** A smaller container is cheaper to check again than to remember. */
const MIN_REMEMBERED_COUNT = 32;
/** Precedes a flattened value. V8's own output starts with 0xff. */
const FLAT_TAG = 0;
const WARM_UP_ROUND_COUNT = 20;

/** A container whose child containers are replaced by `[index]`, an index among the nodes. */
type FlatNode = object;

/** Shows V8 each kind of value, or the first snapshot would deoptimize the check of values. */
export function warmUpSerialization(): void {
  const numbers = Array.from({ length: MIN_REMEMBERED_COUNT }, (_, index) => index);
  const leaves = [0.5, "", undefined, null, true, new Date(), Buffer.alloc(0)];
  const containers = [new Map([[1, 1]]), new Set([1]), [], [0.5], Array(1), Object.create(null)];
  const value = { numbers, leaves, containers, alias: numbers };
  for (let round = 0; round < WARM_UP_ROUND_COUNT; round++) deserializeValue(serializeValue(value));
}

/** Throws for a function or a class instance, whose methods the target would lack. */
export function serializeValue(value: unknown, name?: string): Buffer {
  if (checkValue(value, name) <= MAX_DIRECT_DEPTH) return serialize(value);
  return Buffer.concat([Buffer.of(FLAT_TAG), serialize(flattenValue(value as object))]);
}

export function deserializeValue<T>(bytes: Buffer): T {
  if (bytes[0] !== FLAT_TAG) return deserialize(bytes);
  const nodes: FlatNode[] = deserialize(bytes.subarray(1));
  for (const node of nodes) {
    replaceChildren(node, (child) => (Array.isArray(child) ? nodes[child[0]] : child));
  }
  return nodes[0] as T;
}

/**
 * Returns the properties that the application has set on `socket`, or undefined if there are none.
 * Functions and timers are omitted, because the connection listener sets them again.
 */
export function collectProperties(
  socket: object,
  frameworkKeys: ReadonlySet<string>,
  /** How many of its first keys are known as the framework's. */
  skippedCount = 0,
): Record<string, unknown> | undefined {
  let properties: Record<string, unknown> | undefined;
  const keys = Object.keys(socket);
  for (let index = skippedCount; index < keys.length; index++) {
    const key = keys[index];
    if (frameworkKeys.has(key)) continue;
    const value = Reflect.get(socket, key);
    if (typeof value === "function" || typeof value?.hasRef === "function") continue;
    properties ??= {};
    properties[key] = value;
  }
  return properties;
}

/** Faster than `findProblem` for a class instance, because it creates no error. */
export function isMovable(value: unknown): boolean {
  if (typeof value === "object" && value !== null && !isContainer(value)) return isLeaf(value);
  return !findProblem(value);
}

/** Returns why `value` cannot move. */
export function findProblem(value: unknown): string | undefined {
  try {
    checkValue(value);
  } catch (error) {
    return (error as Error).message;
  }
}

/** Throws if `value` cannot move. Returns a bound on the depth that a serializer reaches. */
export function checkValue(value: unknown, rootName = "state"): number {
  if (countShallowValues(value, MAX_SHALLOW_DEPTH, new Set()) > 0) return MAX_SHALLOW_DEPTH;
  const visited = new Set<object>();
  const stack: Iterator<unknown>[] = [[value].values()];
  /** The keys of each level of `stack` that is a plain object, and how many of them were visited. */
  const levels: ({ keys: string[]; count: number } | undefined)[] = [undefined];
  const refuseValue = (problem: string) => {
    const level = levels.filter((it) => it !== undefined).at(-1);
    return new MoveRefusedError(
      `cannot move "${level?.keys[level.count - 1] ?? rootName}": ${problem}`,
    );
  };
  let maxDepth = 0;
  while (stack.length > 0) {
    const { done, value: item } = stack[stack.length - 1].next();
    if (done) {
      stack.pop();
      levels.pop();
      continue;
    }
    const level = levels[levels.length - 1];
    if (level) level.count++;
    if (typeof item !== "object") {
      if (typeof item === "function" || typeof item === "symbol") {
        throw refuseValue(`it is a ${typeof item}`);
      }
      continue;
    }
    if (item === null || visited.has(item)) continue;
    visited.add(item);
    const itemClass = getClass(item);
    if (itemClass === Object) {
      stack.push(Object.values(item).values());
      levels.push({ keys: Object.keys(item), count: 0 });
    } else if (isContainer(item)) {
      stack.push((item as Iterable<unknown>)[Symbol.iterator]());
      levels.push(undefined);
    } else if (!isLeaf(item)) {
      throw refuseValue(`it has an instance of ${(item as object).constructor?.name}`);
    }
    if (stack.length > maxDepth) maxDepth = stack.length;
  }
  return maxDepth;
}

/** The fast path, for the pause. Returns 0 if `value` is deep or cyclic, or may not move. */
function countShallowValues(value: unknown, maxDepth: number, checked: Set<object>): number {
  if (typeof value !== "object")
    return typeof value === "function" || typeof value === "symbol" ? 0 : 1;
  if (value === null || (checked.size > 0 && checked.has(value))) return 1;
  if (maxDepth === 0) return 0;
  // Comparing prototypes reads no property, so V8 does not deoptimize this for a new kind of value.
  const prototype = Object.getPrototypeOf(value);
  let totalCount = 1;
  if (prototype === Object.prototype || prototype === null) {
    for (const key in value) {
      const child = (value as Record<string, unknown>)[key];
      const count = countShallowValues(child, maxDepth - 1, checked);
      if (count === 0) return 0;
      totalCount += count;
    }
  } else if (CONTAINER_PROTOTYPES.has(prototype)) {
    const children =
      prototype === Array.prototype ? (value as unknown[]) : Array.from(value as Iterable<unknown>);
    for (let index = 0; index < children.length; index++) {
      const count = countShallowValues(children[index], maxDepth - 1, checked);
      if (count === 0) return 0;
      totalCount += count;
    }
  } else if (prototype !== Date.prototype && !ArrayBuffer.isView(value)) return 0;
  if (totalCount >= MIN_REMEMBERED_COUNT) checked.add(value);
  return totalCount;
}

function getClass(value: object): unknown {
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype || prototype === null) return Object;
  return prototype.constructor === Object ? undefined : prototype.constructor;
}

function isLeaf(value: object): boolean {
  return ArrayBuffer.isView(value) || LEAF_CLASSES.includes(getClass(value) as never);
}

function isContainer(value: unknown): boolean {
  return (
    typeof value === "object" &&
    value !== null &&
    CONTAINER_CLASSES.includes(getClass(value) as never)
  );
}

function flattenValue(root: object): FlatNode[] {
  const indexes = new Map([[root, 0]]);
  const nodes: FlatNode[] = [];
  for (const container of indexes.keys()) {
    const node = copyContainer(container);
    nodes.push(node);
    replaceChildren(node, (child) => {
      if (!isContainer(child)) return child;
      const index = indexes.get(child as object) ?? indexes.size;
      indexes.set(child as object, index);
      return [index];
    });
  }
  return nodes;
}

function copyContainer(container: object): object {
  if (container instanceof Map) return new Map(container);
  if (container instanceof Set) return new Set(container);
  return Array.isArray(container) ? Object.assign(container.slice(), container) : { ...container };
}

function replaceChildren(node: FlatNode, replace: (child: unknown) => unknown): void {
  if (node instanceof Map) {
    const entries = [...node];
    node.clear();
    for (const [key, child] of entries) node.set(replace(key), replace(child));
  } else if (node instanceof Set) {
    const children = [...node];
    node.clear();
    for (const child of children) node.add(replace(child));
  } else for (const [key, child] of Object.entries(node)) Reflect.set(node, key, replace(child));
}
