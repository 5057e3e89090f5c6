/** Walks, copies and edits the containers of a value that can move. */

import { types } from "node:util";

const LEAF_PROTOTYPES = new Set<unknown>([Date, RegExp, ArrayBuffer].map((it) => it.prototype));

/** Returns whether `value` is a plain object, an array, a `Map` or a `Set`. */
export function isContainer(value: unknown): value is object {
  if (typeof value !== "object" || value === null) return false;
  const prototype = Object.getPrototypeOf(value);
  if (prototype === Object.prototype || prototype === null) return true;
  if (prototype === Array.prototype) return Array.isArray(value);
  if (prototype === Map.prototype) return types.isMap(value);
  if (prototype === Set.prototype) return types.isSet(value);
  return isDataPrototype(prototype);
}

export function isLeaf(value: object): boolean {
  return ArrayBuffer.isView(value) || LEAF_PROTOTYPES.has(Object.getPrototypeOf(value));
}

/** A dictionary gets such a prototype if a client chooses the key `__proto__`. */
function isDataPrototype(prototype: object): boolean {
  if (isLeaf(prototype)) return true;
  const isData = (key: PropertyKey) => {
    const descriptor = Object.getOwnPropertyDescriptor(prototype, key);
    return !descriptor?.get && typeof descriptor?.value !== "function";
  };
  return (
    isData("constructor") && Reflect.ownKeys(prototype).every(isData) && isContainer(prototype)
  );
}

/** Returns the values in `container`, and the keys of a `Map`. */
export function listChildren(container: object): unknown[] {
  if (types.isSet(container)) return [...container];
  if (!types.isMap(container)) return Object.values(container);
  const children: unknown[] = [];
  for (const [key, child] of container) children.push(key, child);
  return children;
}

/** Returns `root` and the containers that it reaches, in an order that is the same for a copy. */
export function listContainers(root: object): object[] {
  const containers = new Set([root]);
  for (const container of containers) {
    for (const child of listChildren(container)) if (isContainer(child)) containers.add(child);
  }
  return [...containers];
}

/** Returns the containers that `root` reaches, and then their leaves, in the same order for a copy. */
export function listObjects(root: object): object[] {
  const containers = listContainers(root);
  const leaves = new Set<object>();
  for (const container of containers) {
    for (const child of listChildren(container))
      if (typeof child === "object" && child !== null && isLeaf(child)) leaves.add(child);
  }
  return [...containers, ...leaves];
}

/** Gives `target` the value of `source`, which is a leaf of the same kind and length. */
export function assignLeaf(target: object, source: object): void {
  const getBytes = (it: object) =>
    ArrayBuffer.isView(it)
      ? new Uint8Array(it.buffer, it.byteOffset, it.byteLength)
      : new Uint8Array(it as ArrayBuffer);
  if (target instanceof Date) target.setTime((source as Date).getTime());
  else if (target instanceof RegExp) target.lastIndex = (source as RegExp).lastIndex;
  else getBytes(target).set(getBytes(source));
}

export function copyContainer(container: object): object {
  if (types.isMap(container)) return new Map(container);
  if (types.isSet(container)) return new Set(container);
  return Array.isArray(container) ? Object.assign(container.slice(), container) : { ...container };
}

/** Gives `target` the children of `source`, which is a container of the same kind. */
export function assignContents(target: object, source: object): void {
  if (types.isMap(target)) {
    const map = target as Map<unknown, unknown>;
    map.clear();
    for (const [key, child] of source as typeof map) map.set(key, child);
  } else if (types.isSet(target)) {
    const set = target as Set<unknown>;
    set.clear();
    for (const child of source as typeof set) set.add(child);
  } else {
    for (const key of Object.keys(target))
      if (!Object.hasOwn(source, key)) Reflect.deleteProperty(target, key);
    if (Array.isArray(source)) Reflect.set(target, "length", source.length);
    for (const [key, child] of Object.entries(source)) {
      if (Object.hasOwn(target, key)) Reflect.set(target, key, child);
      else defineField(target, key, child);
    }
  }
}

export function defineField(object: object, key: PropertyKey, value: unknown, enumerable = true) {
  Reflect.defineProperty(object, key, { value, enumerable, writable: true, configurable: true });
}

export function replaceChildren(container: object, replace: (child: unknown) => unknown): void {
  if (types.isMap(container)) {
    const entries = Array.from(container, ([key, it]) => [replace(key), replace(it)] as const);
    assignContents(container, new Map(entries));
  } else if (types.isSet(container))
    assignContents(container, new Set(Array.from(container, replace)));
  else for (const [key, it] of Object.entries(container)) Reflect.set(container, key, replace(it));
}

/** Replaces each child of `containers` that is a key of `replacements`. */
export function replaceReferences(containers: object[], replacements: Map<unknown, object>): void {
  for (const container of containers) {
    if (listChildren(container).some((child) => replacements.has(child)))
      replaceChildren(container, (child) => replacements.get(child) ?? child);
  }
}
