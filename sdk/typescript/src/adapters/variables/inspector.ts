/** Reads closures and private fields through V8's inspector, in this thread and without a port. */

import { type Runtime, Session } from "node:inspector";

import { getFileOrigin, type Origin } from "../origin.js";

export interface Script {
  origin: Origin;
  fileName: string;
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

const NATIVE_SCRIPT: Script = { origin: "node", fileName: "", source: "" };
const OBJECT_GROUP = "splice";
const EXCHANGE_NAME = "splice.inspectorExchange";

/** Passes values between this code and the protocol, which has only their ids. */
const exchange: { values: unknown[] } = { values: [] };
/** By id. */
const scripts = new Map<string, Script>();
let session: Session | undefined;

/** Takes about 50 µs for each function. A bound function stands for its target and arguments. */
export function readClosures(functions: unknown[]): Closure[] {
  if (functions.length === 0) return [];
  return inspectObjects(functions, (results, getValues) => {
    const getInternal = ({ internalProperties }: Properties, name: string) =>
      internalProperties?.find((it) => it.name === name)?.value;
    const scopeLists = getValues(results.map((it) => getInternal(it, "[[Scopes]]")));
    return results.map((result, index) => {
      const location = getInternal(result, "[[FunctionLocation]]")?.value;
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

/** Collects the garbage and scans the heap, so call it only before the service has clients. */
export function listApplicationFunctions(): Map<object, Closure> {
  loadScripts();
  const source = Array.from(scripts.values(), (script) => script.source).join("");
  const candidates = inspectObjects([], (_, getValues) => {
    const { objects } = postMessage<Runtime.QueryObjectsReturnType>("Runtime.queryObjects", {
      prototypeObjectId: evaluateToId("Function.prototype"),
      objectGroup: OBJECT_GROUP,
    });
    const [functions] = getValues([objects]) as [object[]];
    return functions.filter((it) => typeof it === "function" && source.includes(getSource(it)));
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
    const results = getProperties(objectId)
      .result.slice(0, objects.length)
      .map(({ value }) => getProperties(value?.objectId));
    return convert(results, (remoteObjects) => {
      postMessage("Runtime.callFunctionOn", {
        objectId,
        functionDeclaration: "function (...values) { this[0] = values; }",
        arguments: remoteObjects.map((it) => it ?? {}),
      });
      return values[0] as unknown[];
    });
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
      scripts.set(scriptId, { origin, source, fileName: url.split("/").at(-1) ?? "" });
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
