/** Reads closures and private fields through V8's inspector, in this thread and without a port. */

import { type Runtime, Session } from "node:inspector";
import { pathToFileURL } from "node:url";

import { getFileOrigin, type Origin } from "../origin.js";

export interface Script {
  origin: Origin;
  url: string;
  /** Empty unless the origin is the application. */
  source: string;
}

/** A copy of the variables that a scope's functions capture. */
export interface Scope {
  /** Such as "Module", "Block" or "Closure (main)". */
  description: string;
  object: Record<string, unknown>;
}

export interface Closure {
  script: Script;
  /** Identifies the function's definition within this process. */
  location: string;
  /** Innermost first, without the global scope. */
  scopes: Scope[];
}

interface Properties extends Runtime.GetPropertiesReturnType {
  privateProperties?: Runtime.PropertyDescriptor[];
}

const NATIVE_SCRIPT: Script = { origin: "node", url: "", source: "" };
/** How many functions with one source text are read. A table may have one in each record. */
export const MAX_INSTANCE_COUNT = 1024;
const OBJECT_GROUP = "splice";
const EXCHANGE_NAME = "splice.inspectorExchange";

/** Passes values between this code and the protocol, which has only their ids. */
const exchange: { values: unknown[] } = { values: [] };
/** By id. */
const scripts = new Map<string, Script>();
let session: Session | undefined;

/** Takes about 50 µs for each function or generator. A bound function has one scope, "Bound". */
export function readClosures(functions: unknown[]): Closure[] {
  if (functions.length === 0) return [];
  return inspectObjects(functions, (results, getValues) => {
    const getInternal = ({ internalProperties }: Properties, name: string) =>
      internalProperties?.find((it) => it.name === name)?.value;
    const scopeLists = getValues(results.map((it) => getInternal(it, "[[Scopes]]")));
    return results.map((result, index) => {
      const location = (
        getInternal(result, "[[FunctionLocation]]") ?? getInternal(result, "[[GeneratorLocation]]")
      )?.value;
      if (!location) {
        const names = ["[[TargetFunction]]", "[[BoundThis]]", "[[BoundArgs]]"];
        const [target, self, values] = getValues(names.map((it) => getInternal(result, it)));
        const scope = { description: "Bound", object: { target, this: self, arguments: values } };
        return { script: NATIVE_SCRIPT, location: "", scopes: target ? [scope] : [] };
      }
      return {
        script: getScript(location.scriptId),
        location: `${location.scriptId}:${location.lineNumber}:${location.columnNumber}`,
        scopes: Array.from((scopeLists[index] ?? []) as Scope[]).slice(0, -1),
      };
    });
  });
}

export function readPrivateFields(object: object): [name: string, value: unknown][] {
  return inspectObjects([object], ([{ privateProperties = [] }], getValues) => {
    const values = getValues(privateProperties.map(({ value }) => value));
    return privateProperties.map(({ name }, index) => [name, values[index]]);
  });
}

/** Collects the garbage and scans the heap, which takes tens of milliseconds. */
export function findInstances(prototype: object): object[] {
  return inspectObjects([prototype], (_, getValues, [prototypeObjectId]) => {
    const { objects } = postMessage<Runtime.QueryObjectsReturnType>("Runtime.queryObjects", {
      prototypeObjectId,
      objectGroup: OBJECT_GROUP,
    });
    return getValues([objects])[0] as object[];
  });
}

export function collectGarbage(): void {
  findInstances({});
}

export function findScript(file: string): Script | undefined {
  const fileUrl = file.startsWith("/") ? pathToFileURL(file).href : file;
  return [...scripts.values()].find(({ url }) => url === fileUrl || url === file);
}

export function selectApplicationFunctions(objects: object[]): Map<object, Closure> {
  loadScripts();
  const source = Array.from(scripts.values(), (script) => script.source).join("");
  const remainingCounts = new Map<string, number>();
  const candidates = objects.filter((it) => {
    if (typeof it !== "function") return false;
    const text = getSource(it);
    const count = remainingCounts.get(text) ?? (source.includes(text) ? MAX_INSTANCE_COUNT : 0);
    remainingCounts.set(text, count - 1);
    return count > 0;
  });
  const entries = readClosures(candidates).map((it, index) => [candidates[index], it] as const);
  return new Map(entries.filter(([, { script }]) => script.origin === "application"));
}

export function getSource(callback: unknown): string {
  return Function.prototype.toString.call(callback);
}

function inspectObjects<Result>(
  objects: unknown[],
  convert: (
    results: Properties[],
    getValues: (remoteObjects: (Runtime.RemoteObject | undefined)[]) => unknown[],
    ids: (string | undefined)[],
  ) => Result,
): Result {
  // Several copies of this library may share the process.
  Object.defineProperty(globalThis, Symbol.for(EXCHANGE_NAME), {
    value: exchange,
    configurable: true,
  });
  const values = [...objects];
  exchange.values = values;
  const objectId = evaluateToId(`globalThis[Symbol.for("${EXCHANGE_NAME}")].values`);
  try {
    const { result } = getProperties(objectId);
    const ids = result.slice(0, objects.length).map(({ value }) => value?.objectId);
    const getValues = (remoteObjects: (Runtime.RemoteObject | undefined)[]) => {
      postMessage("Runtime.callFunctionOn", {
        objectId,
        functionDeclaration: "function (...values) { this[0] = values; }",
        arguments: remoteObjects.map((it) => it ?? {}),
      });
      return values[0] as unknown[];
    };
    return convert(ids.map(getProperties), getValues, ids);
  } finally {
    exchange.values = [];
    postMessage("Runtime.releaseObjectGroup", { objectGroup: OBJECT_GROUP });
  }
}

function getScript(id: string): Script {
  if (!scripts.has(id)) {
    loadScripts();
    if (!scripts.has(id)) scripts.set(id, NATIVE_SCRIPT);
  }
  return scripts.get(id) as Script;
}

function loadScripts(): void {
  const urls = new Map<string, string>();
  getSession().on("Debugger.scriptParsed", ({ params }) => urls.set(params.scriptId, params.url));
  postMessage("Debugger.enable");
  try {
    for (const [scriptId, url] of urls) {
      if (scripts.has(scriptId)) continue;
      const origin = getFileOrigin(url);
      const { scriptSource: source = "" } =
        origin === "application"
          ? postMessage<{ scriptSource: string }>("Debugger.getScriptSource", { scriptId })
          : {};
      scripts.set(scriptId, { origin, source, url });
    }
  } finally {
    postMessage("Debugger.disable");
    getSession().removeAllListeners();
  }
}

function getProperties(objectId?: string): Properties {
  return postMessage("Runtime.getProperties", { objectId, ownProperties: true });
}

function evaluateToId(expression: string): string | undefined {
  const parameters = { expression, objectGroup: OBJECT_GROUP };
  return postMessage<Runtime.EvaluateReturnType>("Runtime.evaluate", parameters).result.objectId;
}

/** A session of the same thread answers before `post` returns. */
function postMessage<Result>(method: string, parameters = {}): Result {
  let answer: [Error | null, object?] = [new Error(`the inspector has not answered ${method}`)];
  getSession().post(method, parameters, (...values) => {
    answer = values;
  });
  if (answer[0]) throw answer[0];
  return answer[1] as Result;
}

function getSession(): Session {
  if (!session) {
    session = new Session();
    session.connect();
  }
  return session;
}
