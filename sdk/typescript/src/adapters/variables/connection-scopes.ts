/** Reads the variables that a connection's listeners and timers have captured. */

import { listApplicationListeners } from "../work/listeners.js";
import type { Owner } from "../work/owner.js";
import { type Closure, readClosures, type Scope } from "./inspector.js";
import {
  type ApplicationClass,
  addValue,
  isMutableScope,
  listInnerScopes,
  type ModuleScopes,
  type Variables,
} from "./module-scopes.js";
import { getRecoveryFlags } from "./source-text.js";
import { getValueKind, isObject, isProcessResource, listFields } from "./value-kinds.js";

/** Bounds the arguments of one call of the inspector. */
const BATCH_COUNT = 1000;

export class ConnectionScopes {
  /** Without functions, handles and the connection's own socket. */
  readonly variables: Variables = new Map();
  /** Whether `variables` can become outdated. */
  isMutable = false;
  /** The classes of the objects that its functions have captured as `this`. */
  readonly receiverClasses: ApplicationClass[] = [];
  #functions: unknown[] = [];
  #readCount = 0;

  constructor(
    readonly owner: Owner,
    private readonly modules: ModuleScopes,
    private readonly localNames: string[],
  ) {
    for (const listener of listApplicationListeners(owner)) this.#addFunction(listener);
    for (const timer of owner.setupTimers?.values() ?? []) this.#addFunction(timer._onTimeout);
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
      const batch = queue.splice(0, BATCH_COUNT);
      const closures = readClosures(batch.map((it) => it.#functions[it.#readCount++]));
      for (const [index, connection] of batch.entries()) connection.#addClosure(closures[index]);
      queue.push(...batch.filter(hasUnread));
    }
  }

  #addClosure(closure: Closure): void {
    const { script, scopes } = closure;
    const { socket } = this.owner.connection;
    if (script.origin === "application") {
      const receiverClass = this.modules.findReceiverClass(this.#functions[this.#readCount - 1]);
      if (receiverClass) this.receiverClasses.push(receiverClass);
      for (const scope of this.modules.listNewScopes(closure)) {
        for (const name of this.localNames) delete scope.object[name];
        // These differ between the source and the target by definition.
        for (const name of getRecoveryFlags(script)) {
          if (typeof scope.object[name] === "boolean") delete scope.object[name];
        }
        this.isMutable ||= isMutableScope(scope, script, socket);
        this.#addScope(scope);
      }
    } else if (script.origin === "package") {
      // A package's flags, such as that of a heartbeat, are not the application's data.
      for (const scope of listInnerScopes(closure)) this.#addScope(scope, false);
    } else if (scopes[0]?.description === "Bound") this.#addScope(scopes[0]);
  }

  #addScope({ object }: Scope, includesPrimitives = true): void {
    for (const [name, value] of Object.entries(object)) {
      if (typeof value === "function") this.#addFunction(value);
      else if (value === this.owner.connection.socket || isProcessResource(value)) continue;
      else if (includesPrimitives || isObject(value)) addValue(this.variables, name, value);
      // A factory may return its closures as the methods of an object.
      if (!isObject(value) || Array.isArray(value) || getValueKind(value) !== "data") continue;
      for (const [, field] of listFields(value)) this.#addFunction(field);
    }
  }

  #addFunction(value: unknown): void {
    if (typeof value !== "function" || this.modules.hasFunction(value)) return;
    if (!this.#functions.includes(value)) this.#functions.push(value);
  }
}
