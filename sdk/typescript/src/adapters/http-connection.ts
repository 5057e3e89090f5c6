/** Presents one request of the sidecar as the socket that `node:http` and `ws` write to. */

import { IncomingMessage, ServerResponse } from "node:http";
import type { Socket } from "node:net";
import { Duplex } from "node:stream";

import type { HttpRequest } from "../service.js";
import type { Output } from "./output.js";
import {
  applyProperties,
  isSessionReplaced,
  type RequestProperties,
  restoreSessionId,
  splitProperties,
} from "./request-properties.js";
import { collectProperties } from "./serialization.js";
import { Owner } from "./work/owner.js";
import type { PendingWork } from "./work/pending-work.js";

const HEAD_END = "\r\n\r\n";
const FRAMING_HEADER = /^(connection|keep-alive|transfer-encoding|upgrade|sec-websocket-accept):/i;
/** After this much of a body, the writer waits until the client's backlog is empty. */
const WINDOW_BYTES = 256 << 10;

/** The properties of a request that are not the application's. */
const INITIAL_REQUEST_KEYS = Object.keys(new IncomingMessage(new Duplex() as Socket));
const REQUEST_KEYS = new Set([
  ...INITIAL_REQUEST_KEYS,
  ...["_events", "_eventsCount", "_maxListeners", "_query", "res", "recovered"],
]);

export class HttpConnection extends Duplex {
  readonly remoteAddress: string;
  readonly remotePort: number;
  readonly encrypted: boolean;
  readonly message: IncomingMessage;
  /** In the phase "detached", writes are discarded and the stream belongs to other code. */
  phase: "head" | "body" | "detached" = "head";
  handleDetach?: () => void;
  readonly owner: Owner;
  /** The source's properties that are still to be applied after the middlewares. */
  #pendingProperties?: RequestProperties;
  /** Defined while a target passes the upgrade to the application again. */
  #handleReplayEnd?: (problem?: string) => void;
  #head = Buffer.alloc(0);
  #hasResponseObject = false;
  #windowBytes = WINDOW_BYTES;
  #continueWrite?: () => void;

  constructor(
    private readonly output: Output,
    work: PendingWork,
    readonly stream: number,
    readonly request: HttpRequest,
    readonly body: Buffer = Buffer.alloc(0),
  ) {
    super({ read() {} });
    this.owner = new Owner(work, {
      key: stream,
      description: `the ${request.method} request of ${request.client_address}`,
      terminate: () => this.refuseRequest(500),
      interrupt: () => this.refuseRequest(503),
    });
    const portIndex = request.client_address.lastIndexOf(":");
    this.remoteAddress = request.client_address.slice(0, portIndex).replace(/^\[|\]$/g, "");
    this.remotePort = Number(request.client_address.slice(portIndex + 1));
    this.encrypted = request.protocol === "wss";
    this.message = Object.assign(new IncomingMessage(this as Duplex as Socket), {
      method: request.method,
      url: request.path,
      headers: { ...request.headers },
      rawHeaders: request.raw_headers.flat(),
      httpVersion: "1.1",
      httpVersionMajor: 1,
      httpVersionMinor: 1,
      complete: true,
    });
    if (body.length > 0) this.message.push(body);
    this.message.push(null);
    this.on("error", (error) => console.error(`the response on stream ${stream} failed:`, error));
  }

  createResponse(): ServerResponse {
    const response = new ServerResponse(this.message);
    // The sidecar frames the body.
    Object.defineProperty(response, "chunkedEncoding", { get: () => false, set() {} });
    response.assignSocket(this as Duplex as Socket);
    this.#hasResponseObject = true;
    this.on("drain", () => response.emit("drain"));
    return response.on("finish", () => {
      if (this.phase === "body") this.output.flushText().finish(this.stream);
      this.detachStream().destroy();
    });
  }

  detachStream(): this {
    if (this.phase !== "detached") this.handleDetach?.();
    this.phase = "detached";
    this.owner.isRestartable = false;
    return this;
  }

  refuseRequest(status: number): void {
    if (this.phase === "head") this.output.flushText().respond(this.stream, status);
    if (this.phase === "body") this.output.flushText().reset(this.stream);
    if (this.phase !== "detached") this.abandonRequest();
    this.#endReplay(`gets status ${status} on the target`);
  }

  /** Tells the application that the client has left. */
  abandonRequest(): this {
    this.detachStream().destroy().message.destroy();
    return this;
  }

  snapshotProperties(): RequestProperties | undefined {
    const values = collectProperties(this.message, REQUEST_KEYS, INITIAL_REQUEST_KEYS.length);
    return values && splitProperties(values, this.message);
  }

  /** Returns whether the middlewares must run again, to set a property that cannot move. */
  restoreProperties(properties: RequestProperties): boolean {
    const [values, instances] = properties;
    Object.assign(this.message, values);
    this.#pendingProperties = properties;
    return instances.length > 0;
  }

  /** Undoes what a replay has reset. Returns the name of a property that it has not set yet. */
  reapplyProperties(): string | undefined {
    if (!this.#pendingProperties) return;
    if (isSessionReplaced(this.message, this.#pendingProperties))
      this.#endReplay(
        "has an HTTP session that its request's cookie does not load from an external store",
      );
    const missingInstances = applyProperties(this.message, this.#pendingProperties);
    restoreSessionId(this.message);
    this.#pendingProperties = [{}, missingInstances];
    return missingInstances[0]?.[0];
  }

  /** Calls `handleEnd` after `finishReplay`, or once the application refuses the request. */
  startReplay(handleEnd: (problem?: string) => void): void {
    this.#handleReplayEnd = handleEnd;
  }

  finishReplay(): void {
    const name = this.reapplyProperties();
    this.#endReplay(name && `has the request property "${name}", which cannot move`);
  }

  #endReplay(problem?: string): void {
    const handleEnd = this.#handleReplayEnd;
    this.#handleReplayEnd = undefined;
    handleEnd?.(problem);
  }

  handleWritable(): void {
    const continueWrite = this.#continueWrite;
    this.#continueWrite = undefined;
    this.#windowBytes = WINDOW_BYTES;
    continueWrite?.();
  }

  // The gateway owns the TCP options.
  setTimeout = () => this;
  setNoDelay = () => this;
  setKeepAlive = () => this;

  override _write(chunk: Buffer, _: string, callback: (error?: Error) => void): void {
    let body = chunk;
    const status = this.#handleReplayEnd && /^HTTP\/1\.1 ([2-5]\d\d)/.exec(`${chunk}`)?.[1];
    if (status) this.#endReplay(`gets status ${status} on the target`);
    try {
      if (this.phase === "head") body = this.#writeHead(chunk);
    } catch (error) {
      callback(error as Error);
      return;
    }
    this.#writeBody(body, callback);
  }

  override _final(callback: () => void): void {
    this.#endStream();
    callback();
  }

  override _destroy(error: Error | null, callback: (error: Error | null) => void): void {
    this.#endStream();
    callback(error);
  }

  /** Closing the socket ends a response that was written directly, and truncates any other. */
  #endStream(): void {
    this.#endReplay("is closed by the target's upgrade listener");
    if (this.phase === "detached") return;
    const context = this.output.flushText();
    if (this.phase === "body" && !this.#hasResponseObject) context.finish(this.stream);
    else context.reset(this.stream);
    this.detachStream();
  }

  /** Returns the bytes after the head. */
  #writeHead(chunk: Buffer): Buffer {
    this.#head = Buffer.concat([this.#head, chunk]);
    const endIndex = this.#head.indexOf(HEAD_END);
    if (endIndex < 0) return Buffer.alloc(0);
    const [statusLine, ...lines] = this.#head.toString("latin1", 0, endIndex).split("\r\n");
    const rest = this.#head.subarray(endIndex + HEAD_END.length);
    this.#head = Buffer.alloc(0);
    const status = Number(statusLine.split(" ")[1]);
    const headers = lines.filter((line) => !FRAMING_HEADER.test(line)).map(parseHeader);
    if (status === 101) {
      this.output.flushText().acceptWebSocket(this.stream, null, headers);
      this.detachStream();
    } else if (status < 200) {
      return this.#writeHead(rest);
    } else {
      this.output.flushText().startResponse(this.stream, status, headers);
      this.phase = "body";
      this.owner.isRestartable = false;
    }
    return rest;
  }

  #writeBody(body: Buffer, callback: () => void): void {
    if (this.phase === "body" && body.length > 0) {
      const context = this.output.flushText();
      const slice = body.subarray(0, this.#windowBytes);
      context.send(this.stream, slice);
      this.#windowBytes -= slice.length;
      if (this.#windowBytes === 0) {
        this.#continueWrite = () => this.#writeBody(body.subarray(slice.length), callback);
        context.requestWritable(this.stream);
        return;
      }
    }
    callback();
  }
}

function parseHeader(line: string): [string, string] {
  const index = line.indexOf(":");
  return [line.slice(0, index), line.slice(index + 1).trim()];
}
