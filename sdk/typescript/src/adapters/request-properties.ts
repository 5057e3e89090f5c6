/**
 * Moves what the application has set on a request. A class instance cannot move, so the target's
 * middlewares create it again. An HTTP session then gets the source's fields.
 */

import { isDeepStrictEqual } from "node:util";

import { collectProperties, isMovable } from "./value-graph.js";

/** Session middlewares put the application's fields in an instance of their own class. */
const SESSION_NAME = "session";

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

/** Separates the `values` of a request that move from the others, which it deletes from `values`. */
export function splitProperties(
  values: Record<string, unknown>,
  isNested = false,
): RequestProperties {
  const instances: RequestProperties[1] = [];
  for (const [name, value] of Object.entries(values)) {
    if (isMovable(value)) continue;
    delete values[name];
    const hasFields = !isNested && name === SESSION_NAME && isObject(value);
    instances.push(hasFields ? [name, splitProperties(collectFields(value), true)] : [name]);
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
    else if (fields) {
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

function isObject(value: unknown): value is object {
  return typeof value === "object" && value !== null;
}
