/** Reads the variables that a connection's listeners and timers have captured. */

import { isMovable } from "../value-graph.js";
import { isInputEvent, listApplicationListeners } from "../work/listeners.js";
import type { Owner } from "../work/owner.js";
import { getPromiseState } from "../work/setup-promises.js";
import { getSymbolId } from "./initial-objects.js";
import { type Closure, getSource, readClosures, type Scope, type Script } from "./inspector.js";
import {
  type ApplicationClass,
  addValue,
  getScopeKey,
  isMutableScope,
  listInnerScopes,
  type ModuleScopes,
  type Variables,
} from "./module-scopes.js";
import { listUnmovedInstances } from "./request-instances.js";
import { analyzeFunction, getAssignmentCount, getRecoveryFlags } from "./source-text.js";
import { findStream, readStreamContents } from "./stream-consumers.js";
import { getField, getValueKind, isObject, isProcessResource, listFields } from "./value-kinds.js";

/** An object with more fields is data, and is not searched for functions. */
const MAX_METHOD_COUNT = 64;

const largeObjects = new WeakSet<object>();
/** The texts of the functions that capture only their socket. Other connections' need no reading. */
const statelessSources = new Set<string>();
/** By the text of a function that the application defines once, the keys of its new scopes. */
const scopeLayouts = new Map<string, { script: Script; scopeKeys: string[] } | undefined>();

/** A variable that can get another value after it has been read. */
export interface MutableVariable {
  name: string;
  /** Whether only the connection's listeners assign it. */
  needsListener: boolean;
}

export class ConnectionScopes {
  /** Without constant functions, handles and the connection's own socket. */
  readonly variables: Variables = new Map();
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
  /** The texts of the application's functions that have been read. */
  #sources = new Set<string>();
  /** By key, the scopes that have the socket. The connection's other functions share them. */
  #socketScopes = new Map<string, Scope>();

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
    const hasUnread = (it: ConnectionScopes) => {
      while (it.#readCount < it.#functions.length && !isComplete(it))
        if (!it.#addSharedClosure()) return true;
      return false;
    };
    const queue = connections.filter(hasUnread);
    while (queue.length > 0) {
      const batch = queue.splice(0);
      const closures = readClosures(batch.map((it) => it.#functions[it.#readCount++]));
      for (const [index, connection] of batch.entries()) connection.#addClosure(closures[index]);
      queue.push(...batch.filter(hasUnread));
    }
  }

  /** Returns the variable that most easily becomes outdated, among those that `isCompared`. */
  findMutableVariable(isCompared: (name: string) => boolean): MutableVariable | undefined {
    const { owner } = this;
    const names = [...this.variables.keys()].filter(isCompared);
    if (names.length === 0) return;
    const listeners = new Set(listApplicationListeners(owner).map(getSource));
    let variable: MutableVariable | undefined;
    for (const name of names) {
      // A constant of an unfinished connection listener may be uninitialized.
      const isUninitialized =
        this.variables.get(name)?.has(undefined) &&
        (owner.runningListenerCount > 0 || performance.now() < owner.setupEndTime);
      // The buffers and parsers of a stream belong to no module of the application.
      if (isUninitialized || (owner.hasIterator && !this.scripts.has(name)))
        return { name, needsListener: false };
      let count = this.countAssignments(name);
      if (count === 0) continue;
      for (const source of listeners)
        count -= analyzeFunction(source).assignmentCounts.get(name) ?? 0;
      if (count > 0 || owner.runningListenerCount > 0) return { name, needsListener: false };
      variable ??= { name, needsListener: true };
    }
    return variable;
  }

  /** Returns how often the application's text assigns the variable `name` after its declaration. */
  countAssignments(name: string): number {
    let count = 0;
    for (const script of this.scripts.get(name) ?? []) count += getAssignmentCount(script, name);
    return count;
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
      const { variables, functions } = readStreamContents(stream);
      for (const [name, value] of variables) addValue(this.variables, name, value);
      for (const parser of functions) {
        this.#parsers.add(parser);
        this.#addFunction(parser);
      }
    }
  }

  /** Adds the next function without the inspector, if its scopes have been read with another one. */
  #addSharedClosure(): boolean {
    const callback = this.#functions[this.#readCount];
    const source = getSource(callback);
    const layout = scopeLayouts.get(source);
    // Two functions with one text have two instances of a scope.
    if (!layout || this.#sources.has(source)) return false;
    const scopes = layout.scopeKeys.flatMap((key) => this.#socketScopes.get(key) ?? []);
    if (scopes.length < layout.scopeKeys.length) return false;
    this.#readCount++;
    this.#addApplicationScopes(callback, source, layout.script, scopes);
    return true;
  }

  #addApplicationScopes(callback: unknown, source: string, script: Script, scopes: Scope[]): void {
    const { socket } = this.owner.connection;
    this.#sources.add(source);
    const receiverClass = this.modules.findReceiverClass(callback);
    if (receiverClass && listApplicationListeners(this.owner, isInputEvent).includes(callback))
      this.receivers.push([callback, receiverClass]);
    // A scope also has the variables of functions that have run only in the setup.
    const { usedNames } = analyzeFunction(source);
    let isStateless = !receiverClass;
    for (const { description, object } of scopes) {
      // These differ between the source and the target by definition.
      const isRecoveryFlag = (name: string) =>
        typeof object[name] === "boolean" && getRecoveryFlags(script).includes(name);
      const entries = Object.entries(object).filter(
        ([it]) => usedNames.includes(it) && !this.localNames.includes(it) && !isRecoveryFlag(it),
      );
      const scope = { description, object: Object.fromEntries(entries) };
      for (const [name, value] of entries) {
        addValue(this.scripts, name, script);
        if (
          typeof value === "function" ? getAssignmentCount(script, name) > 0 : isSetupPromise(value)
        )
          addValue(this.variables, name, value);
      }
      isStateless &&= entries.every(([, value]) => value === socket);
      if (isMutableScope(scope, script, socket)) this.#capturingFunctions.add(callback);
      this.#addScope(callback, scope);
    }
    if (isStateless && scopeLayouts.get(source)) statelessSources.add(source);
  }

  #addClosure(closure: Closure): void {
    const { script, scopes } = closure;
    const callback = this.#functions[this.#readCount - 1];
    if (script.origin === "application") {
      const source = getSource(callback);
      const newScopes = this.modules.listNewScopes(closure);
      const scopeKeys = newScopes.map((scope) => getScopeKey(closure, scope));
      if (!scopeLayouts.has(source)) {
        const isUnique = this.modules.isUniqueSource(source);
        scopeLayouts.set(source, isUnique ? { script, scopeKeys } : undefined);
      }
      for (const [index, scope] of newScopes.entries()) {
        if (Object.values(scope.object).includes(this.owner.connection.socket))
          this.#socketScopes.set(scopeKeys[index], scope);
      }
      this.#addApplicationScopes(callback, source, script, newScopes);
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

function isSetupPromise(value: unknown): boolean {
  return isObject(value) && getPromiseState(value) !== undefined;
}
