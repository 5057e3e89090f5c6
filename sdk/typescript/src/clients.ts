/** Turns the events of clients and timers into calls of the service. */

import { isPending } from "./awaiting.js";
import { parseJson, readUint64 } from "./codec.js";
import type { Context } from "./context.js";
import { Event, Reply } from "./frames.js";
import { HttpEvents } from "./http.js";
import { REFUSED_KEY, Scheduler } from "./scheduler.js";
import type { Service, StreamInfo } from "./service.js";
import type { InstanceState } from "./state.js";

/** A closed stream no longer counts against its connection's limit, but its handlers remain. */
const MAX_CLOSING_STREAM_COUNT = 1024;
/** Stands for the connection of a stream that has none, or whose sidecar has not reported it. */
const UNKNOWN_CONNECTION = 0;
const FAILED_OPEN_KEY = -1;
const FIRST_TIMER_KEY = -2;

/** Also keeps the handlers of a QUIC connection's streams between its open and its close. */
export class ClientEvents {
  readonly scheduler: Scheduler;
  #http: HttpEvents;
  #streamConnections = new Map<number, number>();
  /** The streams that opened on a connection that the service had closed. They run no handler. */
  #refusedStreams = new Set<number>();
  /** The unfinished open handler of each connection. */
  #openingHandlers = new Map<number, Promise<unknown>>();
  /** The unfinished handlers of each connection's closed streams. */
  #closingHandlers = new Map<number, Set<Promise<void>>>();

  constructor(
    private readonly service: Service,
    private readonly context: Context,
    private readonly state: InstanceState,
  ) {
    this.#http = new HttpEvents(service, context, state);
    this.scheduler = new Scheduler(state, context, {
      [Event.WebSocketUpgrade]: (id, data) =>
        this.#http.handleRequest(Event.WebSocketUpgrade, id, data),
      [Event.HttpRequest]: (id, data) => this.#http.handleRequest(Event.HttpRequest, id, data),
      [Event.HttpClose]: (stream, reason) => this.#http.handleClose(stream, reason),
      [Event.Open]: (stream, info) => this.#handleOpen(stream, parseJson(info)),
      [Event.Data]: (stream, data) => service.handleData?.(stream, data),
      [Event.BinaryMessage]: (stream, data) => service.handleMessage?.(stream, data),
      [Event.TextMessage]: (stream, text) => service.handleMessage?.(stream, text.toString()),
      [Event.WebSocketPing]: (stream, data) => service.handlePing?.(stream, data),
      [Event.WebSocketPong]: (stream, data) => service.handlePong?.(stream, data),
      [Event.Finish]: (stream) =>
        service.handleFinish ? service.handleFinish(stream) : context.finish(stream),
      [Event.Close]: (stream, reason) => {
        state.stoppedStreams.delete(stream);
        if (this.#refusedStreams.delete(stream)) return;
        return service.handleClose?.(stream, parseJson(reason));
      },
      [Event.Writable]: (stream) => service.handleWritable?.(stream),
      [Event.StreamStatus]: (stream, status) => service.handleStatus?.(stream, parseJson(status)),
      [Event.StreamOpened]: (stream, token) =>
        service.handleStreamOpened?.(stream || undefined, readUint64(token, 0)),
      [Event.Ping]: (stream) => state.writer.writeFrame(Reply.Pong, stream),
      [Event.ConnectionOpen]: (id, info) => this.#handleConnectionOpen(id, info),
      [Event.Datagram]: (id, data) => service.handleDatagram?.(id, data),
      [Event.ConnectionClose]: (id, reason) =>
        service.handleConnectionClose?.(id, parseJson(reason)),
      [Event.Timer]: (key) => service.handleTimer?.(key),
    });
    state.discardExpiry = (key) => this.scheduler.discardEvents(FIRST_TIMER_KEY - key);
  }

  /** Handles one event. One of an unknown type is ignored. */
  dispatchEvent(type: Event, id: number, payload: Buffer): void {
    if (type === Event.StreamConnection) return void this.#addStream(id, readUint64(payload, 0));
    let key = id;
    if (type === Event.Open) this.#addStream(id, parseJson<StreamInfo>(payload).connection);
    if (type === Event.Writable && payload[0] === 1) this.state.stoppedStreams.add(id);
    if (type === Event.Timer) key = FIRST_TIMER_KEY - id;
    else if (type === Event.StreamOpened && id === 0) key = FAILED_OPEN_KEY;
    if (type === Event.ConnectionClose) this.#scheduleConnectionClose(id, payload);
    else this.scheduler.scheduleEvent(key, type, id, payload);
    if (type === Event.Close) this.#trackClosingStream(id);
  }

  #handleConnectionOpen(connection: number, info: Buffer): unknown {
    const result = this.service.handleConnectionOpen?.(connection, parseJson(info));
    if (!isPending(result)) return;
    const handler = Promise.resolve(result).finally(() => this.#openingHandlers.delete(connection));
    this.#openingHandlers.set(connection, handler);
    return handler;
  }

  /** Its `Open` may be withheld, and a snapshot must not export the input of a refused connection. */
  #addStream(stream: number, connection: number | null): void {
    if (!connection) return;
    this.#streamConnections.set(stream, connection);
    this.state.closedInput.addStream(stream, connection);
  }

  #handleOpen(stream: number, info: StreamInfo): unknown {
    this.#http.endRequest(stream);
    const { connection } = info;
    if (!connection) return this.service.handleOpen?.(stream, info);
    const callHandler = () => {
      if (!(REFUSED_KEY in info) && !this.state.closedInput.isClosed(connection))
        return this.service.handleOpen?.(stream, info);
      this.#refusedStreams.add(stream);
      this.state.closedInput.closeInput(stream);
    };
    const callUnlessSuspended = () =>
      this.scheduler.requeueIfSuspended(stream, Event.Open, Buffer.from(JSON.stringify(info))) ||
      callHandler();
    return this.#openingHandlers.get(connection)?.then(callUnlessSuspended) ?? callHandler();
  }

  #trackClosingStream(stream: number): void {
    const connection = this.#streamConnections.get(stream) ?? UNKNOWN_CONNECTION;
    this.#streamConnections.delete(stream);
    const completion = this.scheduler.getCompletion(stream);
    if (!completion) return;
    const handlers = this.#closingHandlers.get(connection) ?? new Set();
    this.#closingHandlers.set(connection, handlers.add(completion));
    completion.then(() => handlers.delete(completion));
    if (connection !== UNKNOWN_CONNECTION && handlers.size === MAX_CLOSING_STREAM_COUNT + 1) {
      console.error(
        `closing connection ${connection}: over ${MAX_CLOSING_STREAM_COUNT} of its closed streams ` +
          "have unfinished handlers",
      );
      this.context.closeConnection(connection);
    }
  }

  #scheduleConnectionClose(connection: number, reason: Buffer): void {
    const handlers = [connection, UNKNOWN_CONNECTION].flatMap((id) => [
      ...(this.#closingHandlers.get(id) ?? []),
    ]);
    this.#closingHandlers.delete(connection);
    void this.scheduler.scheduleConnectionClose(connection, reason, handlers);
  }
}
