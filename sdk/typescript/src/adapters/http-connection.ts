/** Presents one request of the sidecar as the socket that `node:http` and `ws` write to. */

import { subscribe } from "node:diagnostics_channel";
import { IncomingMessage, ServerResponse } from "node:http";
import { type AddressInfo, isIPv6, type Socket } from "node:net";
import { Duplex } from "node:stream";

import type { HttpRequest } from "../service.js";
import { assignContents } from "./containers.js";
import type { Output } from "./output.js";
import {
  applyProperties,
  isSessionReplaced,
  type RequestProperties,
  restoreSessionId,
  splitProperties,
} from "./request-properties.js";
import { collectProperties, isMovable } from "./value-graph.js";
import { Owner } from "./work/owner.js";
import type { PendingWork } from "./work/pending-work.js";

const HEAD_END = "\r\n\r\n";
const FRAMING_HEADER =
  /^(connection|keep-alive|trailer|transfer-encoding|upgrade|sec-websocket-accept):/i;
/** After this much of a body, the writer waits until the client's backlog is empty. */
const WINDOW_BYTES = 256 << 10;

/** The properties of a request that are not the application's. */
const INITIAL_REQUEST_KEYS = Object.keys(new IncomingMessage(new Duplex() as Socket));
const REQUEST_KEYS = new Set([
  ...INITIAL_REQUEST_KEYS,
  ...["_events", "_eventsCount", "_maxListeners", "_query", "res", "recovered"],
]);

const FASTIFY_REQUEST_KEYS = new Set(["id", "raw", "log", "ws"]);

/** The fields of a request's head that the application has changed. */
type HeadChanges = Partial<Pick<IncomingMessage, "method" | "url" | "headers">>;

export type RequestRecord = [...RequestProperties, head?: HeadChanges, fastify?: RequestProperties];

// Fastify gives its handlers a request of its own, to which Node's request has no reference.
subscribe("tracing:fastify.request.handler:start", (event) => {
  const { request } = event as { request: { raw: IncomingMessage } };
  const connection: unknown = request.raw.socket;
  if (connection instanceof HttpConnection) connection.fastifyRequest = request;
});

export class HttpConnection extends Duplex {
  readonly localAddress: string;
  readonly localPort: number;
  readonly remoteFamily: string;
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
  #pendingFastifyProperties?: RequestProperties;
  #pendingHead?: HeadChanges;
  fastifyRequest?: object;
  /** The client's headers, as JSON. */
  #initialHeaders?: string;
  #idleTimer?: NodeJS.Timeout;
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
      description: `the ${request.method} request of ${request.client_address}`,
      terminate: () => this.refuseRequest(500),
      interrupt: () => this.refuseRequest(503),
    });
    const [remote, local] = [parseAddress(request.client_address), this.address()];
    this.remoteAddress = remote.address;
    this.remoteFamily = remote.family;
    this.remotePort = remote.port;
    this.localAddress = local.address;
    this.localPort = local.port;
    this.encrypted = request.protocol === "wss";
    this.message = this.#createMessage();
    if (body.length > 0) this.message.push(body);
    this.message.push(null);
    this.on("error", (error) => console.error(`the response on stream ${stream} failed:`, error));
  }

  createResponse(): ServerResponse {
    const response = new ServerResponse(this.message);
    // The sidecar frames the body. Node accepts a `Trailer` header only if it would do that itself.
    const get = () =>
      !response.headersSent && response.statusCode !== 204 && response.statusCode !== 304;
    Object.defineProperty(response, "chunkedEncoding", { get, set() {} });
    response.assignSocket(this as Duplex as Socket);
    this.#hasResponseObject = true;
    // Only Node's own server can clear the flag behind the inherited getter.
    Object.defineProperty(response, "writableNeedDrain", { get: () => this.writableNeedDrain });
    this.on("drain", () => response.emit("drain"));
    return response.on("finish", () => {
      if (this.phase === "body") this.output.flushText().finish(this.stream);
      this.detachStream().destroy();
      // A request emits "close" only after the end of its body.
      if (this.message.readableFlowing === null) this.message.resume();
    });
  }

  #createMessage(): IncomingMessage {
    const { method, path, raw_headers } = this.request;
    const message = Object.assign(new IncomingMessage(this as Duplex as Socket), {
      method,
      url: path,
      httpVersion: "1.1",
      httpVersionMajor: 1,
      httpVersionMinor: 1,
    });
    // Node's parser calls this method, which has the rules for repeated headers.
    Reflect.get(message, "_addHeaderLines").call(
      message,
      raw_headers.flat(),
      2 * raw_headers.length,
    );
    message.complete = true;
    return message;
  }

  detachStream(): this {
    if (this.phase !== "detached") this.handleDetach?.();
    this.phase = "detached";
    this.setTimeout(0);
    return this;
  }

  refuseRequest(status: number): void {
    if (this.phase === "head") this.output.flushText().respond(this.stream, status);
    if (this.phase === "body") this.output.flushText().reset(this.stream);
    if (this.phase !== "detached") this.abandonRequest();
    this.endReplay(`gets status ${status} on the target`);
  }

  /** Tells the application that the client has left. */
  abandonRequest(): this {
    this.detachStream().destroy().message.destroy();
    return this;
  }

  /** Returns the application's properties of Node's request, and those of Fastify's. */
  snapshotProperties(): RequestRecord | undefined {
    const values = collectProperties(this.message, REQUEST_KEYS, INITIAL_REQUEST_KEYS.length);
    const fastifyValues =
      this.fastifyRequest && collectProperties(this.fastifyRequest, FASTIFY_REQUEST_KEYS);
    const head = this.#findHeadChanges();
    if (!values && !fastifyValues && !head) return;
    const fastify = fastifyValues && splitProperties(fastifyValues);
    return [...splitProperties(values ?? {}), head, fastify];
  }

  #findHeadChanges(): HeadChanges | undefined {
    const { method, url, headers } = this.message;
    this.#initialHeaders ??= JSON.stringify(this.#createMessage().headers);
    const isText = Object.values(headers).every((it) => typeof it === "string");
    if (!isText || JSON.stringify(headers) !== this.#initialHeaders) {
      const entries = Object.entries(headers).filter(([, value]) => isMovable(value));
      return { method, url, headers: Object.fromEntries(entries) };
    }
    if (method !== this.request.method || url !== this.request.path) return { method, url };
  }

  /** Returns whether the middlewares must run again, to set a property that cannot move. */
  restoreProperties([values, instances, head, fastify]: RequestRecord): boolean {
    Object.assign(this.message, values);
    this.#pendingProperties = [values, instances];
    this.#pendingHead = head;
    this.#pendingFastifyProperties = fastify;
    return instances.length > 0;
  }

  /** Call it after any replay, because the middlewares expect the head that the client has sent. */
  restoreHead(): void {
    if (!this.#pendingHead) return;
    const { headers, ...fields } = this.#pendingHead;
    this.#pendingHead = undefined;
    Object.assign(this.message, fields);
    if (headers) assignContents(this.message.headers, headers);
  }

  /** Undoes what a replay has reset. Returns the name of a property that it has not set yet. */
  reapplyProperties(): string | undefined {
    if (!this.#pendingProperties) return;
    this.restoreHead();
    if (isSessionReplaced(this.message, this.#pendingProperties))
      this.endReplay(
        "has an HTTP session that its request's cookie does not load from an external store",
      );
    const missingInstances = applyProperties(this.message, this.#pendingProperties);
    restoreSessionId(this.message);
    this.#pendingProperties = [{}, missingInstances];
    const missingName = this.#reapplyFastifyProperties();
    return missingInstances[0]?.[0] ?? missingName;
  }

  #reapplyFastifyProperties(): string | undefined {
    if (!this.fastifyRequest || !this.#pendingFastifyProperties) return;
    const missingInstances = applyProperties(this.fastifyRequest, this.#pendingFastifyProperties);
    this.#pendingFastifyProperties = [{}, missingInstances];
    return missingInstances.find(([, fields]) => fields)?.[0];
  }

  /** Calls `handleEnd` after `finishReplay`, or once the application refuses the request. */
  startReplay(handleEnd: (problem?: string) => void): void {
    this.#handleReplayEnd = handleEnd;
  }

  finishReplay(): void {
    const name = this.reapplyProperties();
    this.endReplay(name && `has the request property "${name}", which cannot move`);
  }

  endReplay(problem?: string): void {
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

  address(): AddressInfo {
    return parseAddress(this.request.public_address);
  }

  /** Emits "timeout" after `timeoutMs` without output, unless the request has ended. */
  setTimeout(timeoutMs: number, listener?: () => void): this {
    clearTimeout(this.#idleTimer);
    this.#idleTimer = undefined;
    if (!timeoutMs || this.phase === "detached") return this;
    this.#idleTimer = setTimeout(() => this.emit("timeout"), timeoutMs).unref();
    return listener ? this.once("timeout", listener) : this;
  }

  destroySoon(): void {
    this.end(() => this.destroy());
  }

  // The gateway owns the socket and its TCP options.
  ref = () => this;
  unref = () => this;
  setNoDelay = () => this;
  setKeepAlive = () => this;

  override _write(chunk: Buffer, _: string, callback: (error?: Error) => void): void {
    let body = chunk;
    const status = this.#handleReplayEnd && /^HTTP\/1\.1 ([2-5]\d\d)/.exec(`${chunk}`)?.[1];
    if (status) this.endReplay(`gets status ${status} on the target`);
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
    this.endReplay("is closed by the target's upgrade listener");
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
    }
    return rest;
  }

  #writeBody(body: Buffer, callback: () => void): void {
    if (this.phase === "body" && body.length > 0) {
      const context = this.output.flushText();
      this.#idleTimer?.refresh();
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
  return [line.slice(0, index), line.slice(index + 1).replace(/^[ \t]+|(?<![ \t])[ \t]+$/g, "")];
}

function parseAddress(text: string): AddressInfo {
  const portIndex = text.lastIndexOf(":");
  const address = text.slice(0, portIndex).replace(/^\[|\]$/g, "");
  const family = isIPv6(address) ? "IPv6" : "IPv4";
  return { address, family, port: Number(text.slice(portIndex + 1)) };
}
