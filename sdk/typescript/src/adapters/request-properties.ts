/**
 * Moves what the application has set on a request. A class instance cannot move, so the target's
 * middlewares create it again, and it then gets the source's fields. See journal/node-variables.md.
 */

import { isDeepStrictEqual } from "node:util";

import { collectProperties, isMovable } from "./value-graph.js";
import { isInitialObject } from "./variables/initial-objects.js";
import { isApplicationData, isObject } from "./variables/value-kinds.js";

/** Session middlewares put the application's fields in an instance of their own class. */
const SESSION_NAME = "session";
const SESSION_STORE_NAME = "sessionStore";

/** The values that move, and the name of each other one with those of its fields that move. */
export type RequestProperties = [
  values: Record<string, unknown>,
  /** `isPartial` means that `fields` has only the nested instances that the target still lacks. */
  instances: [name: string, fields?: RequestProperties, isPartial?: boolean][],
];

interface SessionRequest {
  session?: { id?: string };
  sessionID?: string;
  sessionStore?: { createSession?(request: object, session: object): void };
}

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
    if (isMovable(value)) continue;
    delete values[name];
    const hasFields =
      isObject(value) &&
      !visited.has(value) &&
      name !== SESSION_STORE_NAME &&
      (name === SESSION_NAME || isApplicationData(value)) &&
      !isInitialObject(value) &&
      claimInstance(value, request);
    const fields = hasFields && collectFields(value);
    instances.push(fields ? [name, splitProperties(fields, request, visited.add(value))] : [name]);
  }
  return [values, instances];
}

/** Gives `target` the source's properties. Returns the instances that it does not have yet. */
export function applyProperties(target: object, [values, instances]: RequestProperties) {
  for (const name of Reflect.ownKeys(values)) {
    const value = Reflect.get(values, name);
    // An equal value stays, because it may be an alias of restored state.
    if (!(name in target) || !isDeepStrictEqual(Reflect.get(target, name), value))
      Reflect.set(target, name, value);
  }
  const missingInstances: RequestProperties[1] = [];
  for (const [name, fields, isPartial] of instances) {
    const instance = Reflect.get(target, name);
    if (fields ? !isObject(instance) : !(name in target))
      missingInstances.push([name, fields, isPartial]);
    else if (fields && !isInitialObject(instance)) {
      // A new revision of a class may have more fields.
      if (!isPartial && (name === SESSION_NAME || Array.isArray(instance)))
        deleteOtherFields(instance, fields);
      // An instance without `fields` is a handle or shared, and may be set at its first use.
      const missingFields = applyProperties(instance, fields).filter(([, it]) => it);
      if (missingFields.length > 0) missingInstances.push([name, [{}, missingFields], true]);
    }
  }
  return missingInstances;
}

/** Returns whether a session has fields, and the target would save them under another id. */
export function isSessionReplaced(request: object, [values, instances]: RequestProperties) {
  const [, [fields] = [{}]] = instances.find(([name]) => name === SESSION_NAME) ?? [];
  return Object.keys(fields).length > 0 && values.sessionID !== Reflect.get(request, "sessionID");
}

/** Gives an empty session of express-session, which no store has, the source's id again. */
export function restoreSessionId(request: object): void {
  const { session, sessionID, sessionStore } = request as SessionRequest;
  if (session?.id && sessionID && session.id !== sessionID)
    sessionStore?.createSession?.(request, session);
}

/** Omits getters, which may throw or have effects. */
function collectFields(instance: object): Record<string, unknown> {
  const isGetter = (key: string) => Object.getOwnPropertyDescriptor(instance, key)?.get;
  return collectProperties(instance, new Set(Object.keys(instance).filter(isGetter))) ?? {};
}

function deleteOtherFields(instance: object, [values, instances]: RequestProperties): void {
  const keys = new Set([...Object.keys(values), ...instances.map(([key]) => key)]);
  const isArray = Array.isArray(instance);
  for (const [key, value] of Object.entries(collectFields(instance)))
    if (!keys.has(key) && (isArray || isMovable(value))) Reflect.deleteProperty(instance, key);
  while (isArray && instance.length > 0 && !(instance.length - 1 in instance)) instance.pop();
}

function claimInstance(instance: object, request: object): boolean {
  const isOwned = !owningRequests.has(instance) || owningRequests.get(instance) === request;
  owningRequests.set(instance, isOwned ? request : null);
  return isOwned;
}
