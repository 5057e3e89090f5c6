/** Turns HTTP events into calls of the service. */

import { isPending } from "./awaiting.js";
import { copyUnpooled, parseJson } from "./codec.js";
import type { Context } from "./context.js";
import { Event } from "./frames.js";
import { RequestEndedError, RequestHandler } from "./request-handler.js";
import type { HttpRequest, Service } from "./service.js";
import type { InstanceState } from "./state.js";
import { describeValue } from "./values.js";

export class HttpEvents {
  constructor(
    private readonly service: Service,
    private readonly context: Context,
    private readonly state: InstanceState,
  ) {}

  /** Returns what the stream's later events must wait for. */
  handleRequest(type: Event, stream: number, payload: Buffer): Promise<void> {
    const handler = new RequestHandler(this.state, type, copyUnpooled(payload), stream, () =>
      this.context.interrupt(stream),
    );
    this.state.requestHandlers.set(stream, handler);
    void this.#runHandler(stream, handler);
    return handler.unblocked;
  }

  handleClose(stream: number, reason: Buffer): unknown {
    this.endRequest(stream);
    return this.service.handleHttpClose?.(stream, parseJson(reason));
  }

  endRequest(stream: number): void {
    this.state.requestHandlers.get(stream)?.endRequest();
  }

  async #runHandler(stream: number, handler: RequestHandler): Promise<void> {
    try {
      const bodyIndex = 4 + handler.payload.readUInt32LE();
      const request = parseJson<HttpRequest>(handler.payload.subarray(4, bodyIndex));
      const body = copyUnpooled(handler.payload.subarray(bodyIndex));
      let result =
        handler.type === Event.WebSocketUpgrade
          ? this.#handleUpgrade(stream, request)
          : this.#handlePlainRequest(stream, request, body);
      while (isPending(result)) result = await result;
      checkHandlerResult(result);
    } catch (error) {
      if (!(error instanceof RequestEndedError)) this.#failRequest(stream, error);
    } finally {
      this.state.requestHandlers.delete(stream);
      handler.finishHandler();
    }
  }

  // A service without these handlers gets a request only from a move of an earlier revision.
  #handleUpgrade(stream: number, request: HttpRequest): unknown {
    if (this.service.handleWebSocketUpgrade)
      return this.service.handleWebSocketUpgrade(stream, request);
    this.context.acceptWebSocket(stream, request.subprotocol);
  }

  #handlePlainRequest(stream: number, request: HttpRequest, body: Buffer): unknown {
    if (this.service.handleHttpRequest)
      return this.service.handleHttpRequest(stream, request, body);
    this.context.respond(stream, 426);
  }

  /** The sidecar applies the status if the request is unanswered, and otherwise the reset. */
  #failRequest(stream: number, error: unknown): void {
    console.error(`the service failed on the HTTP request with id ${stream}:`, error);
    if (!this.context.isActive) return;
    this.context.respond(stream, 500);
    this.context.reset(stream);
  }
}

/** Rejects what looks like an answer. Other results may be those of an arrow function's last call. */
function checkHandlerResult(result: unknown): void {
  if (typeof result === "boolean" || typeof result === "string" || "status" in Object(result)) {
    throw new TypeError(
      `the handler returned ${describeValue(result)}; call context.respond instead`,
    );
  }
}
