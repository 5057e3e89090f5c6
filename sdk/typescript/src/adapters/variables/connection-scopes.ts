/** Reads the variables that a connection's listeners and timers have captured. */

import { isMovable } from "../value-graph.js";
import { isInputEvent, listApplicationListeners } from "../work/listeners.js";
import type { Owner } from "../work/owner.js";
import { getSymbolId } from "./initial-objects.js";
import { type Closure, getSource, readClosures, type Scope, type Script } from "./inspector.js";
import {
  type ApplicationClass,
  addValue,
  isMutableScope,
  listInnerScopes,
  type ModuleScopes,
  type Variables,
} from "./module-scopes.js";
import { listUnmovedInstances } from "./request-instances.js";
import { analyzeFunction, getRecoveryFlags } from "./source-text.js";
import { findStream, readStreamContents } from "./stream-consumers.js";
import { getField, getValueKind, isObject, isProcessResource, listFields } from "./value-kinds.js";

/** An object with more fields is data, and is not searched for functions. */
const MAX_METHOD_COUNT = 64;

const largeObjects = new WeakSet<object>();
/** The texts of the functions that capture only their socket. Other connections' need no reading. */
const statelessSources = new Set<string>();

export class ConnectionScopes {
  /** Without functions, handles and the connection's own socket. */
  readonly variables: Variables = new Map();
  /** Whether `variables` can become outdated. */
  isMutable = false;
  /** The variables that the connection's own functions assign, or that its input changes. */
  readonly assignedNames = new Set<string>();
  /** By the name of a variable, the application's modules that declare it. */
  readonly scripts = new Map<string, Set<Script>>();
  /** The listeners of input that have captured `this`, each with the class of that object. */
  readonly receivers: [listener: unknown, ApplicationClass][] = [];
  #functions: unknown[] = [];
  /** Those of `#functions` that have captured a variable. */
  #capturingFunctions = new Set<unknown>();
  /** The functions that parse a stream's input. A package's may have captured some as a string. */
  #parsers = new Set<unknown>();
  #readCount = 0;

  constructor(
    readonly owner: Owner,
    private readonly modules: ModuleScopes,
    private readonly localNames: string[],
    /** An earlier result, which tells the functions that are worth reading. */
    previous?: ConnectionScopes,
  ) {
    this.#addUnmovedProperties();
    if (owner.hasIterator) this.#addStreams();
    if (previous) {
      for (const callback of previous.#capturingFunctions) this.#addFunction(callback);
      return;
    }
    for (const listener of listApplicationListeners(owner)) this.#addFunction(listener);
    for (const [{ timer }] of owner.setupTimers?.values() ?? [])
      this.#addFunction(timer._onTimeout);
    for (const value of Object.values(owner.connection.socket ?? {})) this.#addFunction(value);
  }

  /** Reads the functions of each of `connections` until it has no more, or `isComplete`. */
  static readAll(
    connections: ConnectionScopes[],
    isComplete: (connection: ConnectionScopes) => boolean = () => false,
  ): void {
    const hasUnread = (it: ConnectionScopes) =>
      it.#readCount < it.#functions.length && !isComplete(it);
    const queue = connections.filter(hasUnread);
    while (queue.length > 0) {
      const batch = queue.splice(0);
      const closures = readClosures(batch.map((it) => it.#functions[it.#readCount++]));
      for (const [index, connection] of batch.entries()) connection.#addClosure(closures[index]);
      queue.push(...batch.filter(hasUnread));
    }
  }

  hasInstance({ prototype }: ApplicationClass): boolean {
    const isInstance = (value: unknown) =>
      Object.prototype.isPrototypeOf.call(prototype, value as object);
    return [...this.variables.values()].some((values) => [...values].some(isInstance));
  }

  /** Adds the values of the socket and its request that the snapshot omits. */
  #addUnmovedProperties(): void {
    const { connection } = this.owner;
    const requestValues =
      connection.collectRequestValues?.().filter((it) => it !== undefined) ?? [];
    for (const [path, value] of listUnmovedInstances(requestValues))
      addValue(this.variables, path, value);
    const { socket = {} } = connection;
    for (const key of Object.getOwnPropertySymbols(socket)) {
      const value = getField(socket, key);
      if (typeof getSymbolId(key) === "number" && isObject(value) && !isMovable(value))
        addValue(this.variables, `socket[${key.description}]`, value);
    }
  }

  #addStreams(): void {
    for (const listener of listApplicationListeners(this.owner, (event) => event === "message")) {
      const stream = findStream(listener);
      if (!stream) continue;
      this.isMutable = true;
      const { variables, functions } = readStreamContents(stream);
      for (const [name, value] of variables) {
        addValue(this.variables, name, value);
        this.assignedNames.add(name);
      }
      for (const parser of functions) {
        this.#parsers.add(parser);
        this.#addFunction(parser);
      }
    }
  }

  #addClosure(closure: Closure): void {
    const { script, scopes } = closure;
    const { socket } = this.owner.connection;
    const callback = this.#functions[this.#readCount - 1];
    for (const name of analyzeFunction(getSource(callback)).assignedNames)
      this.assignedNames.add(name);
    if (script.origin === "application") {
      const receiverClass = this.modules.findReceiverClass(callback);
      if (receiverClass && listApplicationListeners(this.owner, isInputEvent).includes(callback))
        this.receivers.push([callback, receiverClass]);
      // A scope also has the variables of functions that have run only in the setup.
      const source = getSource(callback);
      const names = new Set(analyzeFunction(source).usedNames);
      for (const name of this.localNames) names.delete(name);
      let isStateless = !receiverClass;
      for (const { description, object } of this.modules.listNewScopes(closure)) {
        // These differ between the source and the target by definition.
        const isRecoveryFlag = (name: string) =>
          typeof object[name] === "boolean" && getRecoveryFlags(script).includes(name);
        const entries = Object.entries(object).filter(
          ([it]) => names.has(it) && !isRecoveryFlag(it),
        );
        const scope = { description, object: Object.fromEntries(entries) };
        for (const [name] of entries) addValue(this.scripts, name, script);
        isStateless &&= entries.every(([, value]) => value === socket);
        if (isMutableScope(scope, script, socket)) {
          this.isMutable = true;
          this.#capturingFunctions.add(callback);
        }
        this.#addScope(callback, scope);
      }
      if (isStateless && this.modules.isUniqueSource(source)) statelessSources.add(source);
    } else if (script.origin === "library" || (script.origin === "node" && closure.location)) {
      statelessSources.add(getSource(callback));
    } else if (script.origin === "package") {
      // A package's flags, such as that of a heartbeat, are not the application's data.
      for (const scope of listInnerScopes(closure))
        this.#addScope(callback, scope, this.#parsers.has(callback));
    } else if (scopes[0]?.description === "Bound") this.#addScope(callback, scopes[0]);
  }

  #addScope(callback: unknown, { object }: Scope, includesPrimitives = true): void {
    for (const [name, value] of Object.entries(object)) {
      if (typeof value === "function") this.#addFunction(value);
      else if (value === this.owner.connection.socket || isProcessResource(value)) continue;
      else if (includesPrimitives || isObject(value)) {
        addValue(this.variables, name, value);
        this.#capturingFunctions.add(callback);
      }
      // A factory may return its closures as the methods of an object.
      if (!isObject(value) || Array.isArray(value) || getValueKind(value) !== "data") continue;
      if (largeObjects.has(value)) continue;
      const keys = Object.keys(value);
      if (keys.length > MAX_METHOD_COUNT) largeObjects.add(value);
      else for (const [, field] of listFields(value, keys)) this.#addFunction(field);
    }
  }

  #addFunction(value: unknown): void {
    if (typeof value !== "function" || this.modules.hasFunction(value)) return;
    if (statelessSources.has(getSource(value))) return;
    if (!this.#functions.includes(value)) this.#functions.push(value);
  }
}
