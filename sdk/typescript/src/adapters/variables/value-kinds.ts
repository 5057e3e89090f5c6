/** Tells an application's data from the handles that each process opens for itself. */

import { Hash } from "node:crypto";
import { EventEmitter } from "node:events";
import { types } from "node:util";

import { OWNER, type Owned } from "../work/owner.js";
import { getSource, readClosures, readPrivateFields } from "./inspector.js";

/**
 * - "data" has contents to compare, and "opaque" has none that can be read.
 * - "connection" is a client's open socket.
 * - "handle" is a server, pool, stream or the like, and "pending" is a timer or promise.
 */
export type ValueKind = "data" | "opaque" | "connection" | "handle" | "pending";

interface ClassInfo {
  /** An instance of a "package" is data unless it refers to a handle. */
  kind: ValueKind | "package";
  hasPrivateFields?: boolean;
}

const DATA_CLASSES = [Object, Array, Map, Set, WeakMap, WeakSet, EventEmitter];
/** How many objects of a package's instance are searched for a handle. */
const MAX_SEARCHED_COUNT = 500;

/** By prototype. */
const classes = new WeakMap<object, ClassInfo>([
  ...DATA_CLASSES.map(({ prototype }): [object, ClassInfo] => [prototype, { kind: "data" }]),
  [Promise.prototype, { kind: "pending" }],
  [Hash.prototype, { kind: "opaque" }],
]);
/** A lazy getter replaces itself by its result, which is no change of state. */
const getterKeys = new WeakMap<object, Set<string>>();
const packageData = new WeakSet<object>();
const staticFieldResults = new WeakMap<object, boolean>();

export function getValueKind(value: object): ValueKind {
  const info = getClassInfo(value);
  if (info.kind === "handle" && !types.isProxy(value)) {
    const owner = (value as Owned)[OWNER];
    return owner?.connection.socket === value && !owner.isClosed ? "connection" : "handle";
  }
  if (info.kind !== "package") return info.kind;
  if (packageData.has(value) || !refersToHandle(value)) return "data";
  info.kind = "handle";
  return "handle";
}

/** Returns whether no package or built-in class other than a container defines `value`. */
export function isApplicationData(value: object): boolean {
  return getClassInfo(value).kind === "data";
}

export function hasPrivateFields(value: object): boolean {
  return getClassInfo(value).hasPrivateFields ?? false;
}

/** A package's static fields are its own counters and caches. */
export function hasStaticPrivateFields(ownClass: object): boolean {
  const result =
    staticFieldResults.get(ownClass) ??
    (/\bstatic\s+#[\w$]+\s*[^\w$\s(]/.test(getSource(ownClass)) &&
      readClosures([ownClass])[0].script.origin === "application");
  staticFieldResults.set(ownClass, result);
  return result;
}

export function registerDataClass(prototype: object): void {
  classes.set(prototype, { kind: "data" });
}

/** Returns the fields `keys` and the private fields of `object`, without calling a getter. */
export function listFields(
  object: object,
  keys = Object.keys(object),
  includesPrivateFields = true,
): [name: string, value: unknown][] {
  if (types.isGeneratorObject(object)) {
    return Object.entries(readClosures([object])[0].scopes[0]?.object ?? {});
  }
  const fields: [string, unknown][] = [];
  const skippedKeys = getterKeys.get(object);
  for (const key of keys) {
    const descriptor = Object.getOwnPropertyDescriptor(object, key);
    if (descriptor?.get)
      getterKeys.set(object, (getterKeys.get(object) ?? new Set<string>()).add(key));
    else if (!skippedKeys?.has(key)) fields.push([key, descriptor?.value]);
  }
  if (typeof object === "function") {
    const isRead = includesPrivateFields && hasStaticPrivateFields(object);
    return isRead ? [...fields, ...readPrivateFields(object)] : fields;
  }
  const { kind, hasPrivateFields } = getClassInfo(object);
  const privateFields = hasPrivateFields && includesPrivateFields ? readPrivateFields(object) : [];
  if (kind !== "package") return hasPrivateFields ? [...fields, ...privateFields] : fields;
  // A package binds methods at their first use, and has private counters of its own.
  return [
    ...fields.filter(([, value]) => typeof value !== "function"),
    ...privateFields.filter(([, value]) => isObject(value)),
  ];
}

export function isObject(value: unknown): value is object {
  return typeof value === "object" && value !== null;
}

export function isProcessResource(value: unknown): boolean {
  const kind = isObject(value) && getValueKind(value);
  return kind === "handle" || kind === "pending";
}

export function getField(object: object, key: PropertyKey): unknown {
  return Object.getOwnPropertyDescriptor(object, key)?.value;
}

function getClassInfo(value: object): ClassInfo {
  if (types.isProxy(value)) return { kind: "handle" };
  const prototype = Object.getPrototypeOf(value);
  if (!prototype) return { kind: types.isModuleNamespaceObject(value) ? "opaque" : "data" };
  let info = classes.get(prototype);
  if (!info) {
    info = types.isGeneratorObject(value) ? { kind: "data" } : classifyPrototype(prototype);
    classes.set(prototype, info);
  }
  return info;
}

function classifyPrototype(prototype: object): ClassInfo {
  const base = getClassInfo(prototype);
  const ownClass = getField(prototype, "constructor");
  const isClass = typeof ownClass === "function";
  const origin = isClass ? readClosures([ownClass])[0].script.origin : "package";
  const hasPrivateFields =
    base.hasPrivateFields || (isClass && /this\.#/.test(getSource(ownClass)));
  if (origin === "application") return { kind: base.kind, hasPrivateFields };
  if (origin === "library" || prototype instanceof EventEmitter) return { kind: "handle" };
  if (origin === "node") return { kind: "hasRef" in prototype ? "pending" : "opaque" };
  return { kind: base.kind === "data" ? "package" : base.kind, hasPrivateFields };
}

function refersToHandle(root: object): boolean {
  const objects = new Set([root]);
  for (const object of objects) {
    const { kind, hasPrivateFields } = getClassInfo(object);
    if (kind === "handle" && getValueKind(object) === "handle") return true;
    if ((kind !== "data" && kind !== "package") || objects.size > MAX_SEARCHED_COUNT) continue;
    const children = Reflect.ownKeys(object).map((key) => getField(object, key));
    if (hasPrivateFields) children.push(...readPrivateFields(object).map(([, value]) => value));
    for (const child of children) if (isObject(child)) objects.add(child);
  }
  if (objects.size > MAX_SEARCHED_COUNT) packageData.add(root);
  else for (const object of objects) packageData.add(object);
  return false;
}
