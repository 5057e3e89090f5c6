/**
 * One session of the Engine.IO protocol, revision 4, with the interface that Socket.IO expects of
 * `socket.conn`. Engine.IO's own keeps its state in closures and timers. Here it is one plain record.
 */

import { EventEmitter } from "node:events";
import type { IncomingMessage } from "node:http";

import type { ResponseHeaders } from "../../response-head.js";
import type { HttpRequest } from "../../service.js";
import { BACKLOG_LIMIT_BYTES } from "../adapter-service.js";
import type { HttpConnection } from "../http-connection.js";
import { SendWindow } from "../send-window.js";
import { type Connection, Owner } from "../work/owner.js";
import type { Engine } from "./engine.js";
import { Client, type InternalClient, type InternalSocket } from "./internals.js";

const PACKET_SEPARATOR = "\x1e";

enum Packet {
  Open = "0",
  Close = "1",
  Ping = "2",
  Pong = "3",
  Message = "4",
  Upgrade = "5",
  Noop = "6",
  Base64Message = "b",
}

interface SessionLimits {
  pingInterval: number;
  pingTimeout: number;
  maxHttpBufferSize: number;
}

export interface SessionRecord {
  /** The stream of the handshake. It is the key of the session's part and heartbeat timer. */
  key: number;
  id: string;
  request: HttpRequest;
  /** The stream of the transport, unless that is polling. */
  webSocket?: number;
  /** The WebSocket of an upgrade in progress. Its stream is also the key of its timeout. */
  probe?: { stream: number; isAnswered: boolean };
  poll?: { stream: number; headers: ResponseHeaders };
  /** The packets that wait for the next poll. */
  outbox: string[];
  outboxBytes: number;
  /** The messages so far of a Socket.IO packet that lacks some of its binary attachments. */
  partialPacket: (string | Buffer)[];
  /** Numbers the sockets' ids in the test kit. */
  socketCount?: number;
  /** What the handshake has told the client. Release 0.5.0 omits it. */
  limits?: SessionLimits;
  isAwaitingPong?: boolean;
  /** A closed session remains until its client has polled the close, or its timer expires. */
  isClosed?: boolean;
}

export class Session extends EventEmitter implements Connection {
  readonly protocol = 4;
  readonly client: InternalClient;
  /** Owns the work that precedes a socket. */
  readonly owner: Owner;
  #window?: SendWindow;

  constructor(
    private readonly engine: Engine,
    readonly record: SessionRecord,
    readonly connection: HttpConnection,
  ) {
    super();
    this.owner = new Owner(connection.owner.work, this);
    this.client = new Client(engine.io, this);
  }

  get id(): string {
    return this.record.id;
  }

  get #limits(): SessionLimits {
    return this.record.limits ?? this.engine.options;
  }

  get key(): number {
    return this.record.key;
  }

  get description(): string {
    return `the session of ${this.record.request.client_address}`;
  }

  get request(): IncomingMessage {
    return this.connection.message;
  }

  /** Undefined while the transport is polling. */
  get window(): SendWindow | undefined {
    const { webSocket } = this.record;
    if (webSocket) this.#window ??= new SendWindow(this.engine.output, webSocket);
    return this.#window;
  }

  get readyState(): string {
    return this.record.isClosed ? "closed" : "open";
  }

  get remoteAddress(): string | undefined {
    return this.request.socket.remoteAddress;
  }

  get transport(): { name: string; writable: boolean } {
    const { webSocket, poll } = this.record;
    const writable = webSocket ? this.window?.bufferedBytes === 0 : poll !== undefined;
    return { name: webSocket ? "websocket" : "polling", writable };
  }

  write(data: string | Uint8Array | ArrayBuffer): void {
    const { webSocket, isClosed } = this.record;
    if (isClosed) return;
    if (typeof data === "string") this.#sendPacket(Packet.Message, data);
    else if (webSocket) {
      this.engine.output.flushText().send(webSocket, data);
      this.window?.recordOutput(data.byteLength);
    } else this.#sendPacket(Packet.Base64Message, encodeBase64(data));
  }

  /** Closes the session after its output. */
  close(): void {
    if (this.record.isClosed) return;
    this.#reportClose("forced close");
    if (this.record.webSocket || this.record.poll) this.terminate();
    else this.#setHeartbeatTimer(this.#limits.pingTimeout);
  }

  /** Closes the transports. The stock client then fails its acknowledgements and reconnects. */
  terminate(reason = "transport error"): void {
    const { webSocket, poll } = this.record;
    const context = this.markDirty();
    if (poll) context.respond(poll.stream, 200, Packet.Close, poll.headers);
    if (webSocket) context.closeWebSocket(webSocket, 1000);
    this.record.poll = undefined;
    this.#cancelProbe();
    this.#reportClose(reason);
    context.cancelTimer(this.record.key);
    this.#window?.closeWindow();
    this.engine.removeSession(this);
  }

  /** Closes the session after a loss of state. The stock client reconnects. */
  interrupt(): void {
    const { webSocket } = this.record;
    if (webSocket) this.markDirty().interrupt(webSocket);
    this.terminate("transport close");
  }

  /** Marks the session's part dirty, and returns the context for the command of that change. */
  markDirty() {
    const context = this.engine.output.flushText();
    context.markDirty(this.record.key);
    return context;
  }

  /** In the test kit, replaces the random ids of a new `socket`. */
  assignPredictableId(socket: InternalSocket): void {
    if (!this.engine.hasPredictableIds || socket.recovered) return;
    this.record.socketCount = (this.record.socketCount ?? 0) + 1;
    this.markDirty();
    socket.id = `socket-${this.key}-${this.record.socketCount}`;
    socket.pid &&= `private-${socket.id}`;
  }

  sendHandshake(): void {
    const { pingInterval, pingTimeout, maxHttpBufferSize, allowUpgrades, transports } =
      this.engine.options;
    const canUpgrade = allowUpgrades && !this.record.webSocket && transports.includes("websocket");
    const upgrades = canUpgrade ? ["websocket"] : [];
    this.record.limits = { pingInterval, pingTimeout, maxHttpBufferSize };
    const handshake = { sid: this.id, upgrades, pingInterval, pingTimeout };
    this.#sendPacket(Packet.Open, JSON.stringify({ ...handshake, maxPayload: maxHttpBufferSize }));
    this.#setHeartbeatTimer(pingInterval);
  }

  handlePoll(stream: number, headers: ResponseHeaders): void {
    if (this.record.poll) {
      this.markDirty().respond(stream, 400, "", headers);
      this.terminate();
      return;
    }
    this.record.poll = { stream, headers };
    // The stock client drops the messages that share a response with the Close packet.
    if (this.record.isClosed && this.record.outbox.length === 0) this.terminate();
    else this.#answerPoll();
  }

  handlePost(stream: number, body: Buffer, headers: ResponseHeaders): void {
    const isTooLarge = body.length > this.#limits.maxHttpBufferSize;
    this.engine.output.flushText().respond(stream, isTooLarge ? 413 : 200, "ok", headers);
    if (isTooLarge) this.terminate();
    else for (const packet of body.toString().split(PACKET_SEPARATOR)) this.#handlePacket(packet);
  }

  startProbe(stream: number): void {
    const context = this.markDirty();
    if (this.record.webSocket || this.record.probe || this.record.isClosed) {
      context.closeWebSocket(stream, 1008);
      return;
    }
    this.record.probe = { stream, isAnswered: false };
    context.setTimer(stream, this.engine.options.upgradeTimeout);
  }

  handleMessage(stream: number, message: string | Buffer): void {
    const { webSocket, probe } = this.record;
    if (stream === probe?.stream) this.#handleProbeMessage(probe, message);
    else if (stream !== webSocket) return;
    else if (Buffer.byteLength(message) > this.#limits.maxHttpBufferSize) this.terminate();
    else if (typeof message === "string") this.#handlePacket(message);
    else this.#deliverData(Buffer.from(message));
  }

  handleClose(stream: number, reason: string): void {
    const { webSocket, poll, probe } = this.record;
    if (stream === probe?.stream) this.#cancelProbe();
    else if (stream === webSocket || stream === poll?.stream) this.terminate(reason);
  }

  handleTimer(key: number): void {
    const { record } = this;
    if (key === record.probe?.stream) this.#cancelProbe();
    else if (key !== record.key) return;
    else if (record.isAwaitingPong || record.isClosed) this.terminate("ping timeout");
    else {
      record.isAwaitingPong = true;
      this.#setHeartbeatTimer(this.#limits.pingTimeout);
      this.#sendPacket(Packet.Ping);
    }
  }

  #handlePacket(packet: string): void {
    const type = packet[0];
    if (type === Packet.Message) this.#deliverData(packet.slice(1));
    else if (type === Packet.Base64Message) this.#deliverData(decodeBase64Packet(packet));
    else if (type === Packet.Close) this.terminate("transport close");
    else if (type === Packet.Pong) this.#handlePong();
    else if (type !== Packet.Noop) this.terminate("parse error");
  }

  #handlePong(): void {
    if (!this.record.isAwaitingPong || this.record.isClosed) return;
    this.record.isAwaitingPong = false;
    this.#setHeartbeatTimer(this.#limits.pingInterval);
    this.emit("heartbeat");
  }

  #deliverData(data: string | Buffer): void {
    const { partialPacket, isClosed } = this.record;
    if (isClosed) return;
    this.emit("data", data);
    if (this.client.decoder.reconstructor) partialPacket.push(data);
    else if (partialPacket.length > 0) partialPacket.length = 0;
    else return;
    this.markDirty();
  }

  #handleProbeMessage(probe: NonNullable<SessionRecord["probe"]>, message: string | Buffer): void {
    const context = this.markDirty();
    if (message === `${Packet.Ping}probe`) {
      probe.isAnswered = true;
      context.send(probe.stream, `${Packet.Pong}probe`);
      this.#answerPoll();
    } else if (message === Packet.Upgrade && probe.isAnswered) {
      context.cancelTimer(probe.stream);
      this.record.probe = undefined;
      this.record.webSocket = probe.stream;
      for (const packet of this.#takeOutbox()) {
        const isBinary = packet[0] === Packet.Base64Message;
        context.send(probe.stream, isBinary ? decodeBase64Packet(packet) : packet);
      }
      this.emit("upgrade", this.transport);
    } else this.#cancelProbe();
  }

  #cancelProbe(): void {
    const { probe } = this.record;
    if (!probe) return;
    this.record.probe = undefined;
    const context = this.markDirty();
    context.cancelTimer(probe.stream);
    context.closeWebSocket(probe.stream, 1000);
  }

  #sendPacket(type: Packet, data = ""): void {
    const { record } = this;
    if (record.webSocket) {
      this.engine.output.sendText(record.webSocket, data, type);
      this.window?.recordOutput(data.length);
      return;
    }
    record.outbox.push(type + data);
    record.outboxBytes += Buffer.byteLength(data) + type.length + PACKET_SEPARATOR.length;
    if (record.outboxBytes > BACKLOG_LIMIT_BYTES) this.terminate();
    else this.#answerPoll();
  }

  /** A client completes its upgrade only after its last poll has ended. */
  #answerPoll(): void {
    const { poll, probe, outbox } = this.record;
    const context = this.markDirty();
    if (!poll || (outbox.length === 0 && !probe?.isAnswered)) return;
    this.record.poll = undefined;
    const body = this.#takeOutbox().join(PACKET_SEPARATOR) || Packet.Noop;
    context.respond(poll.stream, 200, body, poll.headers);
  }

  #takeOutbox(): string[] {
    this.record.outboxBytes = 0;
    return this.record.outbox.splice(0);
  }

  #setHeartbeatTimer(delayMs: number): void {
    this.markDirty().setTimer(this.record.key, delayMs);
  }

  /** Socket.IO handles a packet one tick after its arrival, so the close must wait as long. */
  #reportClose(reason: string): void {
    if (!this.record.isClosed) process.nextTick(() => this.emit("close", reason));
    this.record.isClosed = true;
    this.owner.work.releaseOwner(this.owner);
  }
}

function encodeBase64(data: Uint8Array | ArrayBuffer): string {
  const view = ArrayBuffer.isView(data) ? data : new Uint8Array(data);
  return Buffer.from(view.buffer, view.byteOffset, view.byteLength).toString("base64");
}

function decodeBase64Packet(packet: string): Buffer {
  return Buffer.from(packet.slice(1), "base64");
}
