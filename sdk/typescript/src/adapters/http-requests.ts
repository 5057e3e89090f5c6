/** The HTTP requests and upgrades that the application has not answered yet. */

import type { Server } from "node:http";

import { runInNewScope } from "../async-scope.js";
import type { HttpRequest } from "../service.js";
import { HttpConnection } from "./http-connection.js";
import type { Output } from "./output.js";
import type { PendingWork } from "./work/pending-work.js";

export type RequestEvent = [
  type: "request" | "upgrade",
  stream: number,
  HttpRequest,
  body?: Buffer,
];

interface Entry {
  connection: HttpConnection;
  /** How long a move has held the request back. */
  delayMs: number;
}

export class HttpRequests {
  #entries = new Map<number, Entry>();
  /** Defined while new requests wait for a move, and on a target until its activation. */
  #queuedEvents?: Map<number, RequestEvent>;
  #queueTimes = new WeakMap<RequestEvent, number>();

  constructor(
    private readonly output: Output,
    private readonly work: PendingWork,
    private readonly dispatchRequest: (type: RequestEvent[0], connection: HttpConnection) => void,
  ) {}

  getConnection(stream: number): HttpConnection | undefined {
    return this.#entries.get(stream)?.connection;
  }

  handleRequest(event: RequestEvent, canWait: boolean): void {
    const [type, stream, request, body] = event;
    // Node's parser rejects such a target, so a server may copy any other into a header.
    if (/[^!-~]/.test(request.path)) return void this.output.flushText().respond(stream, 400);
    if (this.#queuedEvents && canWait) return void this.#queueEvent(event);
    const connection = new HttpConnection(this.output, this.work, stream, request, body);
    const { owner } = connection;
    const endOperation = this.work.startOperation(owner, "the response");
    connection.handleDetach = () => {
      this.#entries.delete(stream);
      endOperation();
    };
    const startTime = performance.now();
    const delayMs = startTime - (this.#queueTimes.get(event) ?? startTime);
    this.#entries.set(stream, { connection, delayMs });
    this.dispatchRequest(type, connection);
  }

  /** Returns whether `stream` was a request. */
  handleClose(stream: number): boolean {
    const event = this.#queuedEvents?.get(stream);
    this.#queuedEvents?.delete(stream);
    // The request is complete, so a stock server would have handled it.
    if (event?.[0] === "request") runInNewScope(() => this.handleRequest(event, false));
    const entry = this.#entries.get(stream);
    if (!entry) return event !== undefined;
    const { connection, delayMs } = entry;
    if (delayMs === 0 || connection.request.method === "GET") connection.abandonRequest();
    else {
      // Its listener gets as much time to read the body as it would have had without the move.
      const abandonRequest = () => this.#entries.has(stream) && connection.abandonRequest();
      setTimeout(abandonRequest, delayMs).unref();
    }
    return true;
  }

  #queueEvent(event: RequestEvent): void {
    this.#queuedEvents?.set(event[1], event);
    this.#queueTimes.set(event, performance.now());
  }

  /** Holds new requests back, so that overlapping ones cannot block a move. */
  suspendRequests(events: RequestEvent[] = []): void {
    this.#queuedEvents ??= new Map();
    for (const event of events) this.#queueEvent(event);
  }

  resumeRequests(): void {
    const events = this.#queuedEvents?.values() ?? [];
    this.#queuedEvents = undefined;
    for (const event of events) runInNewScope(() => this.handleRequest(event, false));
  }

  /** Returns the requests for the target to handle. If the move is aborted, they go on here. */
  snapshotRequests(): RequestEvent[] {
    return [...(this.#queuedEvents?.values() ?? [])];
  }
}

/** Passes a request to the listeners of `server`. */
export function emitRequest(server: Server, type: RequestEvent[0], connection: HttpConnection) {
  const { message, owner } = connection;
  const expectsContinue = /\b100-continue\b/i.test(message.headers.expect ?? "");
  const isChecked = expectsContinue && server.listenerCount("checkContinue") > 0;
  const name = type === "request" && isChecked ? "checkContinue" : type;
  if (server.listenerCount(name) === 0) return connection.refuseRequest(404);
  if (type === "upgrade")
    return owner.work.emitEvent(
      server,
      name,
      [message, connection, Buffer.alloc(0)],
      owner,
      "setup",
    );
  const response = connection.createResponse();
  connection.setTimeout(server.timeout).on("timeout", () => {
    const listeningEmitters = [response, server].filter((it) => it.listenerCount("timeout") > 0);
    for (const it of listeningEmitters) owner.work.emitEvent(it, "timeout", [connection], owner);
    if (listeningEmitters.length === 0) connection.destroy();
  });
  owner.work.emitEvent(server, name, [message, response], owner);
}
