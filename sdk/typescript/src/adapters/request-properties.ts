/**
 * Moves what the application has set on a request. A class instance cannot move, so the target's
 * middlewares create it again, and it then gets the source's fields. See journal/node-variables.md.
 */

import { isDeepStrictEqual } from "node:util";

import { collectProperties, findProblem } from "./serialization.js";
import { isApplicationData, isObject } from "./variables/value-kinds.js";

/** Session middlewares put the application's fields in an instance of their own class. */
const SESSION_NAME = "session";
const SESSION_STORE_NAME = "sessionStore";
const NO_KEYS = new Set<string>();

/** The values that move, and the name of each other one with those of its fields that move. */
export type RequestProperties = [
  values: Record<string, unknown>,
  instances: [name: string, fields?: RequestProperties][],
];

/** By instance: the only request that refers to it, or null. A shared one is the service's state. */
const owningRequests = new WeakMap<object, object | null>();

/** Separates the `values` of `request` that move from the others, which it deletes from `values`. */
export function splitProperties(
  values: Record<string, unknown>,
  request: object,
  visited = new Set<object>(),
): RequestProperties {
  const instances: RequestProperties[1] = [];
  for (const [name, value] of Object.entries(values)) {
    if (!findProblem(value)) continue;
    delete values[name];
    const hasFields =
      isObject(value) &&
      !visited.has(value) &&
      name !== SESSION_STORE_NAME &&
      (name === SESSION_NAME || isApplicationData(value)) &&
      claimInstance(value, request);
    const fields = hasFields && (collectProperties(value, NO_KEYS) ?? {});
    instances.push(fields ? [name, splitProperties(fields, request, visited.add(value))] : [name]);
  }
  return [values, instances];
}

/** Gives `target` the source's properties. Returns the instances that it does not have yet. */
export function applyProperties(target: object, [values, instances]: RequestProperties) {
  for (const [name, value] of Object.entries(values)) {
    // An equal value stays, because it may be an alias of restored state.
    if (!(name in target) || !isDeepStrictEqual(Reflect.get(target, name), value))
      Reflect.set(target, name, value);
  }
  for (const [name, fields] of instances) {
    const instance = Reflect.get(target, name);
    if (!fields || !isObject(instance)) continue;
    const keys = new Set([...Object.keys(fields[0]), ...fields[1].map(([key]) => key)]);
    for (const [key, value] of Object.entries(collectProperties(instance, NO_KEYS) ?? {}))
      if (!keys.has(key) && !findProblem(value)) Reflect.deleteProperty(instance, key);
    applyProperties(instance, fields);
  }
  return instances.filter(([name]) => !(name in target));
}

/** Returns whether a session has fields, and the target would save them under another id. */
export function isSessionReplaced(request: object, [values, instances]: RequestProperties) {
  const [, [fields] = [{}]] = instances.find(([name]) => name === SESSION_NAME) ?? [];
  return Object.keys(fields).length > 0 && values.sessionID !== Reflect.get(request, "sessionID");
}

function claimInstance(instance: object, request: object): boolean {
  const isOwned = !owningRequests.has(instance) || owningRequests.get(instance) === request;
  owningRequests.set(instance, isOwned ? request : null);
  return isOwned;
}
