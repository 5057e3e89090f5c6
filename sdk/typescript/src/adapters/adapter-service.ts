/** What the adapters share: the application's state, HTTP requests and the steps of a move. */

import type { Server } from "node:http";

import type { Context } from "../context.js";
import type { CloseReason, HttpRequest, InstanceInfo, Service } from "../service.js";
import { HttpConnection } from "./http-connection.js";
import { Output } from "./output.js";
import { PendingWork, type Terminable } from "./pending-work.js";
import { deserializeValue, serializeValue } from "./serialization.js";

const SNAPSHOT_VERSION = 1;
const DEFAULT_CALLBACK_TIMEOUT_MS = 500;
const RECOVERY_TIMEOUT_MS = 5000;

export interface AdapterOptions {
  /** An object whose properties move. The target replaces their values, so do not alias them. */
  state?: object;
  /** The age up to which a move waits for a response, a middleware or an acknowledgement. */
  callbackTimeoutMs?: number;
  /** Runs once this process holds the service and has its connections. Start timers here. */
  handleActivate?(context: Context, instance: InstanceInfo): unknown;
}

/** A restored connection, and the promise of its asynchronous connection listeners. */
export type Recovery = [connection: Terminable, completion: Promise<unknown>];

type RequestEvent = [type: "request" | "upgrade", stream: number, HttpRequest, body?: Buffer];

interface Snapshot<Connections> {
  version: number;
  state: object;
  restartedRequests: RequestEvent[];
  connections: Connections;
}

/** Each connection is a part. `Connections` holds what can change without the adapter's notice. */
export abstract class AdapterService<Connections> implements Service {
  readonly output: Output;
  readonly work: PendingWork;
  #httpConnections = new Map<number, HttpConnection>();
  #restartedRequests: RequestEvent[] = [];
  #restoredSnapshot?: Snapshot<Connections>;

  constructor(
    readonly context: Context,
    private readonly httpServer: Server,
    private readonly options: AdapterOptions,
  ) {
    const { state = {}, callbackTimeoutMs = DEFAULT_CALLBACK_TIMEOUT_MS } = options;
    if (Object.getPrototypeOf(state) !== Object.prototype) {
      throw new TypeError("state must be a plain object, such as { rooms: new Map() }");
    }
    this.output = new Output(context);
    this.work = new PendingWork(context, callbackTimeoutMs);
    // A client of the server's own port could not move.
    httpServer.on("listening", () => httpServer.close());
    if (httpServer.listening) httpServer.close();
  }

  protected abstract snapshotConnections(): Connections;
  /** Registers all restored connections with the framework, and then calls their listeners. */
  protected abstract recoverConnections(connections: Connections): Recovery[];
  abstract handleClose(stream: number, reason: CloseReason): void;

  snapshot(): Buffer {
    return serializeValue({
      version: SNAPSHOT_VERSION,
      state: this.options.state ?? {},
      restartedRequests: this.#restartedRequests,
      connections: this.snapshotConnections(),
    } satisfies Snapshot<Connections>);
  }

  restore(bytes: Buffer): void {
    this.#restoredSnapshot = deserializeValue<Snapshot<Connections>>(bytes);
    const { version } = this.#restoredSnapshot;
    if (version !== SNAPSHOT_VERSION) throw new Error(`unknown snapshot version ${version}`);
  }

  /** The snapshot is applied in one step, so that no timer of the application sees half of it. */
  async handleActivate(instance: InstanceInfo): Promise<void> {
    const snapshot = this.#restoredSnapshot;
    this.#restoredSnapshot = undefined;
    if (snapshot) {
      const { state = {} } = this.options;
      Object.assign(state, snapshot.state);
      this.#restartedRequests = snapshot.restartedRequests;
      await waitForRecoveries(this.recoverConnections(snapshot.connections));
    }
    await this.options.handleActivate?.(this.context, instance);
    this.#restartRequests();
  }

  handleFreeze(): void {
    this.work.setFreezing(true);
  }

  handleAbort(): void {
    this.work.setFreezing(false);
    this.#restartRequests();
  }

  handleWebSocketUpgrade(stream: number, request: HttpRequest): void {
    this.#startRequest(["upgrade", stream, request]);
  }

  handleHttpRequest(stream: number, request: HttpRequest, body: Buffer): void {
    this.#startRequest(["request", stream, request, body]);
  }

  handleHttpClose(stream: number, reason: CloseReason): void {
    const connection = this.#httpConnections.get(stream);
    if (connection) abandonConnection(connection);
    else this.handleClose(stream, { ...reason, code: 1006 });
  }

  handleWritable(stream: number): void {
    this.#httpConnections.get(stream)?.handleWritable();
  }

  protected dispatchRequest(type: RequestEvent[0], connection: HttpConnection): void {
    const values =
      type === "upgrade" ? [connection, Buffer.alloc(0)] : [connection.createResponse()];
    if (this.httpServer.listenerCount(type) === 0) this.refuseRequest(connection, 404);
    this.work.emitEvent(this.httpServer, type, [connection.message, ...values], {
      terminate: () => this.refuseRequest(connection, 500),
    });
  }

  protected refuseRequest(connection: HttpConnection, status: number): void {
    if (connection.phase === "head") this.context.respond(connection.stream, status);
    if (connection.phase === "body") this.context.reset(connection.stream);
    abandonConnection(connection);
  }

  #startRequest(event: RequestEvent): void {
    const [type, stream, request, body] = event;
    const connection = new HttpConnection(this.output, stream, request, body);
    const endTracking = this.work.trackRequest(() => {
      // Only a safe method may run twice (RFC 9110, section 9.2.1).
      if (request.method !== "GET" || connection.phase !== "head") {
        return this.refuseRequest(connection, 503);
      }
      this.#restartedRequests.push(event);
      abandonConnection(connection);
    });
    connection.handleDetach = () => {
      this.#httpConnections.delete(stream);
      endTracking();
    };
    this.#httpConnections.set(stream, connection);
    this.dispatchRequest(type, connection);
  }

  #restartRequests(): void {
    for (const event of this.#restartedRequests.splice(0)) this.#startRequest(event);
  }
}

/** Tells the application that the client has left. */
function abandonConnection(connection: HttpConnection): void {
  connection.detachStream().destroy().message.destroy();
}

/** Input must wait for the listeners, which may not have subscribed to it yet. */
async function waitForRecoveries(recoveries: Recovery[]): Promise<void> {
  if (recoveries.length === 0) return;
  const unfinished = new Set(recoveries);
  await new Promise<void>((resolve) => {
    const timer = setTimeout(resolve, RECOVERY_TIMEOUT_MS);
    for (const recovery of recoveries) {
      recovery[1].then(() => {
        unfinished.delete(recovery);
        if (unfinished.size > 0) return;
        clearTimeout(timer);
        resolve();
      });
    }
  });
  for (const [connection] of unfinished) {
    console.error(`closing a connection whose listener has run for ${RECOVERY_TIMEOUT_MS} ms`);
    connection.terminate();
  }
}
