/** Routes requests to sessions. Engine.IO's own server runs its middlewares and checks first. */

import type { ResponseHeaders } from "../../response-head.js";
import type { HttpRequest } from "../../service.js";
import type { HttpConnection } from "../http-connection.js";
import type { Output } from "../output.js";
import { getQuery, type InternalEngine, type InternalServer } from "./internals.js";
import { Session } from "./session.js";

const BAD_REQUEST_CODE = 3;
const FORBIDDEN_CODE = 4;
const UNSUPPORTED_VERSION_CODE = 5;

interface Refusal {
  code: number;
  context?: { message?: string };
}

export class Engine {
  readonly options: InternalEngine["opts"];
  readonly #path: string;
  /** By `record.key`. */
  readonly sessions = new Map<number, Session>();
  /** The session of each open poll and WebSocket. */
  readonly streamSessions = new Map<number, Session>();

  constructor(
    readonly io: InternalServer,
    readonly output: Output,
    /** Whether ids derive from streams, so that the test kit can compare two instances. */
    readonly hasPredictableIds: boolean,
  ) {
    this.options = io.engine.opts;
    this.#path = io.engine._computePath(this.options);
    for (const name of ["allowEIO3", "cookie"] as const) {
      if (this.options[name]) throw new TypeError(`the Socket.IO option ${name} is not supported`);
    }
  }

  addSession(session: Session): void {
    const { key, webSocket, poll, probe } = session.record;
    this.sessions.set(key, session);
    if (webSocket) this.streamSessions.set(webSocket, session);
    if (poll) this.streamSessions.set(poll.stream, session);
    if (probe) this.streamSessions.set(probe.stream, session);
    this.io.engine.clients[session.id] = session;
    this.io.engine.clientsCount = this.sessions.size;
  }

  removeSession(session: Session): void {
    const { key, webSocket, poll, probe } = session.record;
    this.sessions.delete(key);
    for (const stream of [webSocket, poll?.stream, probe?.stream]) {
      if (stream) this.streamSessions.delete(stream);
    }
    delete this.io.engine.clients[session.id];
    this.io.engine.clientsCount = this.sessions.size;
  }

  /** Socket.IO's own listeners serve the client bundle under the same path, and refuse the rest. */
  isSessionRequest({ request, message }: HttpConnection): boolean {
    if (!request.path.startsWith(this.#path)) return false;
    this.io.engine.prepare(message);
    return getQuery(message).transport !== undefined;
  }

  continuesSession({ path }: HttpRequest): boolean {
    return path.startsWith(this.#path) && /[?&]sid=/.test(path);
  }

  /** Has the middlewares set the properties of a moved request again, such as its HTTP session. */
  replayMiddlewares(connection: HttpConnection, handleEnd: (problem?: string) => void): void {
    connection.startReplay(handleEnd);
    this.io.engine._applyMiddlewares(connection.message, connection.createResponse(), (error) =>
      error ? connection.refuseRequest(400) : connection.finishReplay(),
    );
  }

  async handleRequest(connection: HttpConnection, isUpgrade: boolean): Promise<void> {
    const { engine } = this.io;
    const { message } = connection;
    const response = connection.createResponse();
    Reflect.set(message, "res", response);
    const error = await new Promise((done) => engine._applyMiddlewares(message, response, done));
    const refusal = error
      ? { code: BAD_REQUEST_CODE }
      : await this.#verifyRequest(connection, isUpgrade);
    if (refusal) {
      const { code, context } = refusal as Refusal;
      const text = engine.constructor.errorMessages[code];
      engine.emit("connection_error", { req: message, code, message: text, context });
      response.writeHead(code === FORBIDDEN_CODE ? 403 : 400, {
        "Content-Type": "application/json",
      });
      response.end(JSON.stringify({ code, message: context?.message ?? text }));
      return;
    }
    const { sid } = getQuery(message);
    const id =
      sid ||
      (this.hasPredictableIds ? `session-${connection.stream}` : await engine.generateId(message));
    // The client has left.
    if (connection.phase !== "head") return;
    const headers = isUpgrade
      ? {}
      : { "Content-Type": "text/plain; charset=UTF-8", "Cache-Control": "no-store" };
    if (!sid) engine.emit("initial_headers", headers, message);
    engine.emit("headers", headers, message);
    for (const [name, value] of Object.entries(headers)) response.setHeader(name, value);
    // This sends nothing, but session middlewares add their cookies in it.
    response.writeHead(200);
    Reflect.set(message, "res", undefined);
    const session = sid ? engine.clients[sid] : this.#createSession(connection, id, isUpgrade);
    if (!session) throw new Error("the session was closed during its request");
    this.#passRequest(session, connection, isUpgrade, {
      ...response.getHeaders(),
    } as ResponseHeaders);
    if (!sid) session.sendHandshake();
  }

  #verifyRequest({ message }: HttpConnection, isUpgrade: boolean): Promise<Refusal | undefined> {
    return new Promise((resolve) => {
      const { EIO, transport } = getQuery(message);
      const isKnownMethod = message.method === "GET" || message.method === "POST";
      this.io.engine.verify(message, isUpgrade, (code, context) => {
        if (code !== undefined) resolve({ code, context });
        else if (EIO !== "4") resolve({ code: UNSUPPORTED_VERSION_CODE });
        else if (isKnownMethod && isUpgrade === (transport === "websocket")) resolve(undefined);
        else resolve({ code: BAD_REQUEST_CODE });
      });
    });
  }

  #createSession(connection: HttpConnection, id: string, isUpgrade: boolean): Session {
    const { stream: key, request } = connection;
    const webSocket = isUpgrade ? key : undefined;
    const record = { key, id, request, webSocket, outbox: [], outboxBytes: 0, partialPacket: [] };
    const session = new Session(this, record, connection);
    this.addSession(session);
    return session;
  }

  #passRequest(
    session: Session,
    connection: HttpConnection,
    isUpgrade: boolean,
    headers: ResponseHeaders,
  ): void {
    const { stream, request, body } = connection.detachStream();
    this.streamSessions.set(stream, session);
    if (isUpgrade) {
      this.output.flushText().acceptWebSocket(stream, request.subprotocols[0], headers);
      if (stream !== session.record.key) session.startProbe(stream);
    } else if (request.method === "GET") session.handlePoll(stream, headers);
    else session.handlePost(stream, body, headers);
  }
}
