/** Finds the contents of a request's class instances that do not move with their public fields. */

import { types } from "node:util";

import { isMovable } from "../value-graph.js";
import { isInitialObject } from "./initial-objects.js";
import { getField, hasPrivateFields, isApplicationData, isObject } from "./value-kinds.js";

const MAX_OBJECT_COUNT = 64;

/** Returns each object with private fields, and each collection with instances, with its path. */
export function listUnmovedInstances(requestValues: object[]): [path: string, value: object][] {
  const paths = new Map<object, string>(requestValues.map((values) => [values, "request"]));
  const instances: [string, object][] = [];
  for (const [object, path] of paths) {
    if (types.isMap(object) || types.isSet(object) || hasPrivateFields(object)) {
      instances.push([path, object]);
      continue;
    }
    for (const key of Object.keys(object)) {
      const child = getField(object, key);
      if (paths.size >= MAX_OBJECT_COUNT || !isObject(child) || paths.has(child)) continue;
      if (isApplicationData(child) && !isInitialObject(child) && !isMovable(child))
        paths.set(child, `${path}.${key}`);
    }
  }
  return instances;
}
