/** Tells functions with one source text apart, by what they have captured. */

import { getSocketKey, hashText, type OwnerKey } from "../variables/digest.js";
import { type Closure, getSource, readClosures } from "../variables/inspector.js";
import { ASSIGNMENT_OPERATOR, listUsedNames } from "../variables/source-text.js";
import { getField, getValueKind, isObject } from "../variables/value-kinds.js";
import { getFunctionKey } from "./function-key.js";
import { OWNER, type Owned } from "./owner.js";

/** How many fields of a captured object may identify it. */
const MAX_FIELD_COUNT = 16;
const MAX_WRAPPER_DEPTH = 3;
/** Each call or keyword with parentheses, without those. */
const CALLEES = /[\w$.)\]]+(?=\s*\()/g;
const HARMLESS_CALLEE = /^(if|function|async|JSON\.stringify|Date\.now|console\.\w+)$/;
const SOCKET_METHOD = /\.(close|terminate|disconnect|ping|send|emit)$/;

type Capture = [name: string, value: unknown];

/** What a timer is about. */
export interface Subject {
  /** The only connection, open or closed, whose socket its callback has captured. */
  socketKey?: OwnerKey;
  /** Whether the callback only sends on that socket or closes it. */
  affectsOnlySocket?: boolean;
  /** The hashes of the captured primitives, and of those in the fields of captured objects. */
  features: number[];
}

export function describeSubjects(calls: [callback: unknown, values?: unknown[]][]): Subject[] {
  return readClosures(calls.map(([callback]) => callback)).map((closure, index) => {
    const captures = listCaptures(closure, ...calls[index]);
    const socketKeys = new Set(captures.flatMap(([, value]) => findSocketKey(value) ?? []));
    const features = captures.flatMap(([name, value]) => listFeatures(name, value));
    if (socketKeys.size !== 1) return { features };
    const [socketName] = captures.find(([, value]) => findSocketKey(value) !== undefined) ?? [];
    const affectsOnlySocket = callsOnlySocket(getSource(calls[index][0]), socketName);
    return { socketKey: [...socketKeys][0], affectsOnlySocket, features };
  });
}

/** Returns whether `callback` may be what lets its creator continue, as `resolve` and `next` are. */
export function canContinueCaller(callback: unknown, values?: unknown[]): boolean {
  const captures = listCaptures(readClosures([callback])[0], callback, values);
  return /resolve/.test(getSource(callback)) || captures.some(([, it]) => typeof it === "function");
}

/** Like `getFunctionKey`, but it includes the functions that `callback` wraps or is bound to. */
export function getWrapperKey(callback: unknown, depth = MAX_WRAPPER_DEPTH): number {
  const captures = depth > 0 ? listCaptures(readClosures([callback])[0], callback) : [];
  const keys = captures.map(([, it]) =>
    typeof it === "function" ? getWrapperKey(it, depth - 1) : 0,
  );
  return hashText(0, `${getFunctionKey(callback)} ${keys}`);
}

/** Returns `values`, and the variables that `callback` uses and that are not those of its module. */
function listCaptures({ scopes }: Closure, callback: unknown, values: unknown[] = []): Capture[] {
  if (scopes[0]?.description === "Bound") {
    const { arguments: boundValues, ...others } = scopes[0].object;
    return [
      ...Object.entries(others),
      ...Object.entries([...Array.from(boundValues as []), ...values]),
    ];
  }
  const names = new Set(listUsedNames(getSource(callback)));
  const variables = scopes.slice(0, -1).flatMap(({ object }) => Object.entries(object));
  return [...variables.filter(([name]) => names.delete(name)), ...Object.entries(values)];
}

function callsOnlySocket(source: string, socketName?: string): boolean {
  const callees = source.match(CALLEES)?.filter((it) => !HARMLESS_CALLEE.test(it)) ?? [];
  const isSocketCall = (callee: string) => callee.replace(SOCKET_METHOD, "") === socketName;
  const code = source.replace(/[!=<>]==?/g, "");
  const hasWrite = new RegExp(String.raw`${ASSIGNMENT_OPERATOR}|\bdelete\b`).test(code);
  return callees.length > 0 && callees.every(isSocketCall) && !hasWrite;
}

function findSocketKey(value: unknown): OwnerKey | undefined {
  if (!isObject(value) || getValueKind(value) !== "handle") return getSocketKey(value);
  const connection = (getField(value, OWNER) as Owned[typeof OWNER])?.connection;
  return connection?.socket === value ? connection.key : undefined;
}

function listFeatures(name: string, value: unknown, hasFields = true): number[] {
  if (value === undefined || value === null || typeof value === "function") return [];
  if (!isObject(value)) return [hashText(0, `${name} ${String(value)}`)];
  const socketKey = findSocketKey(value);
  if (socketKey !== undefined) return listFeatures(name, socketKey);
  if (!hasFields || Array.isArray(value) || getValueKind(value) !== "data") return [];
  const keys = Object.keys(value).slice(0, MAX_FIELD_COUNT);
  return keys.flatMap((key) => listFeatures(`${name}.${key}`, getField(value, key), false));
}
