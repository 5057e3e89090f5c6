/** Remembers the objects that module variables reach at the start. Each process has its own. */

import { types } from "node:util";

import type { Variables } from "./module-scopes.js";
import { getField, isApplicationData, isObject } from "./value-kinds.js";

/** Bounds the start time and memory of a service with large tables. */
const MAX_OBJECT_COUNT = 65_536;

const initialObjects = new WeakSet<object>();

export function recordInitialObjects(variables: Variables): void {
  const objects = new Set<object>();
  const addObjects = (values: Iterable<unknown>) => {
    for (const value of values) {
      if (objects.size >= MAX_OBJECT_COUNT) return;
      if (isObject(value) && isApplicationData(value)) objects.add(value);
    }
  };
  for (const values of variables.values()) addObjects(values);
  for (const object of objects) {
    initialObjects.add(object);
    if (objects.size < MAX_OBJECT_COUNT) addObjects(listChildren(object));
  }
}

export function isInitialObject(object: object): boolean {
  return initialObjects.has(object);
}

function* listChildren(object: object): Iterable<unknown> {
  if (Array.isArray(object) || types.isMap(object) || types.isSet(object)) yield* object.values();
  else for (const key of Object.keys(object)) yield getField(object, key);
}
