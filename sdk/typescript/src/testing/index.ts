/** Runs a service without a cluster, and moves it after every event. See docs/test-kit.md. */

import { parseJson, readUint64 } from "../codec.js";
import { Command, Event } from "../frames.js";
import type { HttpRequest, Service } from "../service.js";
import { encodeJson, type Frame, type ServiceDefinition, type ServiceFactory } from "./instance.js";
import { Mover, type TesterOptions, takeCommands } from "./mover.js";

export { MoveError } from "./instance.js";
export type { TesterOptions };

const ADDRESSES = { client_address: "192.0.2.1:50000", public_address: "192.0.2.2:443" };
const UPGRADE_HEADERS = {
  connection: "Upgrade",
  upgrade: "websocket",
  "sec-websocket-key": "dGhlIHNhbXBsZSBub25jZQ==",
  "sec-websocket-version": "13",
};

/** What the client of one stream or QUIC connection has received. */
export class TestClient {
  /** The status of the HTTP response, which is 101 for an accepted WebSocket. */
  status?: number;
  isClosed = false;
  /** The status of the service's Close frame. */
  closeCode?: number;
  /** Messages, datagrams or pieces of a byte stream or response body. */
  readonly messages: (string | Buffer)[] = [];

  constructor(
    readonly id: number,
    readonly request?: HttpRequest,
  ) {}

  takeMessages(): (string | Buffer)[] {
    return this.messages.splice(0);
  }
}

/** Each method rejects with `MoveError` if a move fails or changes the service's behaviour. */
export class ServiceTester {
  /** By id, including the streams that the service has opened. */
  readonly clients = new Map<number, TestClient>();
  isFinished = false;
  #events: Frame[] = [];
  #timeUs = 0;
  #timerDeadlinesUs = new Map<number, number>();

  private constructor(private readonly mover: Mover) {}

  /** `createService` runs once for each instance, so it must share no state between its results. */
  static start(createService: ServiceFactory, options: TesterOptions = {}) {
    return ServiceTester.#startMover(createService, options);
  }

  /**
   * Runs each instance as a process of `command`, such as `["node", "chat.js"]`. It is slower than
   * `start`, but each instance then has its own module variables and timers, as in a rollout.
   */
  static startProgram(command: string[], options: TesterOptions = {}) {
    return ServiceTester.#startMover(command, options);
  }

  static async #startMover(definition: ServiceDefinition, options: TesterOptions) {
    const tester = new ServiceTester(await Mover.start(definition, options));
    for (const command of takeCommands(tester.mover.holder)) tester.#applyCommand(command);
    await tester.moveService();
    return tester;
  }

  /** The instance that holds the service now. */
  get service(): Service {
    const { service } = this.mover.holder;
    if (!service) throw new TypeError("the service of startProgram is in another process");
    return service;
  }

  /** With `allowsRefusals`, the cause of each refused move. */
  get refusals(): string[] {
    return this.mover.refusals;
  }

  async connectWebSocket(path = "/", headers: Record<string, string> = {}): Promise<TestClient> {
    const client = this.#addClient(buildRequest("GET", path, { ...UPGRADE_HEADERS, ...headers }));
    if (this.mover.holder.answersUpgrades) this.#queueRequest(Event.WebSocketUpgrade, client);
    else this.#acceptWebSocket(client);
    await this.moveService();
    return client;
  }

  async sendRequest(
    method: string,
    path: string,
    body: string | Buffer = "",
    headers: Record<string, string> = {},
  ): Promise<TestClient> {
    const client = this.#addClient(buildRequest(method, path, headers));
    this.#queueRequest(Event.HttpRequest, client, body);
    await this.moveService();
    return client;
  }

  /** Opens a TCP stream, or a stream of the QUIC `connection`. */
  async openStream(connection?: TestClient): Promise<TestClient> {
    const client = this.#addClient();
    this.#queueOpen(client, connection ? "quic" : "tcp", connection?.id);
    await this.moveService();
    return client;
  }

  async openConnection(): Promise<TestClient> {
    const client = this.#addClient();
    const info = { ...ADDRESSES, protocol: "quic", path: null, origin: null };
    await this.#deliverEvent(Event.ConnectionOpen, client.id, encodeJson(info));
    return client;
  }

  sendMessage(client: TestClient, message: string | Buffer): Promise<void> {
    const type = typeof message === "string" ? Event.TextMessage : Event.BinaryMessage;
    return this.#deliverEvent(type, client.id, message);
  }

  sendData(client: TestClient, data: string | Buffer): Promise<void> {
    return this.#deliverEvent(Event.Data, client.id, data);
  }

  sendDatagram(connection: TestClient, data: string | Buffer): Promise<void> {
    return this.#deliverEvent(Event.Datagram, connection.id, data);
  }

  closeStream(client: TestClient, code = 1000): Promise<void> {
    this.#queueClose(client, "finished", code);
    return this.moveService();
  }

  closeConnection(connection: TestClient): Promise<void> {
    this.#queueClose(connection, "finished", 0, Event.ConnectionClose);
    return this.moveService();
  }

  /** Advances the clock of `Context.setTimer`, and delivers the timers that expire. */
  async advanceTime(durationMs: number): Promise<void> {
    const endUs = this.#timeUs + Math.round(durationMs * 1000);
    for (;;) {
      const [timer] = [...this.#timerDeadlinesUs].sort((left, right) => left[1] - right[1]);
      if (!timer || timer[1] > endUs) break;
      this.#timeUs = timer[1];
      this.#timerDeadlinesUs.delete(timer[0]);
      await this.#deliverEvent(Event.Timer, timer[0], "");
    }
    this.#timeUs = endUs;
  }

  /** Moves the service at least once, and once for each event that its commands cause. */
  async moveService({ isForced = false } = {}): Promise<void> {
    do {
      for (const command of await this.mover.moveService(this.#events.shift(), isForced)) {
        this.#applyCommand(command);
      }
    } while (this.#events.length > 0);
  }

  stopService(): Promise<void> {
    return this.mover.stopService();
  }

  #addClient(request?: HttpRequest): TestClient {
    const client = new TestClient(this.clients.size + 1, request);
    this.clients.set(client.id, client);
    return client;
  }

  #deliverEvent(type: Event, id: number, payload: string | Buffer): Promise<void> {
    this.#queueEvent(type, id, payload);
    return this.moveService();
  }

  #queueEvent(type: Event, id: number, payload: string | Buffer = ""): void {
    this.#events.push({ type, id, payload: Buffer.from(payload) });
  }

  #queueRequest(type: Event, client: TestClient, body: string | Buffer = ""): void {
    const head = encodeJson(client.request);
    const payload = Buffer.concat([Buffer.alloc(4), head, Buffer.from(body)]);
    payload.writeUInt32LE(head.length);
    this.#queueEvent(type, client.id, payload);
  }

  #queueOpen(client: TestClient, protocol: string, connection: number | null = null): void {
    const request = client.request ?? null;
    const info = { ...ADDRESSES, protocol, connection, direction: "bidirectional", request };
    this.#queueEvent(Event.Open, client.id, encodeJson(info));
  }

  #acceptWebSocket(client: TestClient): void {
    client.status = 101;
    this.#queueOpen(client, "ws");
  }

  #queueClose(client: TestClient, name: string, code = 0, type?: Event): void {
    if (client.isClosed) return;
    client.isClosed = true;
    const streamType = client.request && client.status !== 101 ? Event.HttpClose : Event.Close;
    this.#queueEvent(type ?? streamType, client.id, encodeJson({ name, code, reason: "" }));
  }

  #applyCommand(command: Frame): void {
    const { type, id, payload } = command;
    const client = this.clients.get(id);
    if (type === Command.SetTimer) {
      this.#timerDeadlinesUs.set(id, this.#timeUs + Math.max(1, readUint64(payload, 0)));
    } else if (type === Command.CancelTimer) this.#timerDeadlinesUs.delete(id);
    else if (type === Command.FinishService) this.isFinished = true;
    else if (client && !client.isClosed) this.#applyClientCommand(client, command);
  }

  #applyClientCommand(client: TestClient, { type, id, payload }: Frame): unknown {
    switch (type) {
      case Command.SendText:
        return client.messages.push(payload.toString());
      case Command.SendBinary:
      case Command.SendDatagram:
        return client.messages.push(payload);
      case Command.Respond:
      case Command.StartResponse:
        return this.#applyResponse(client, payload, type === Command.Respond);
      case Command.Finish:
      case Command.Close:
        return this.#queueClose(client, "finished");
      case Command.CloseWebSocket:
        if (payload.readUInt16LE() === 0) return this.#queueClose(client, "service_reset");
        client.closeCode = payload.readUInt16LE();
        return this.#queueClose(client, "finished", client.closeCode);
      case Command.Interrupt:
        if (client.status === 101) client.closeCode = 1012;
        else if (client.request) client.status ??= 503;
        return this.#queueClose(client, "service_reset");
      case Command.SendPing:
        return this.#queueEvent(Event.WebSocketPong, id, payload);
      case Command.Reset:
        return this.#queueClose(client, "service_reset");
      case Command.FinishConnection:
        return this.#queueClose(client, "finished", 0, Event.ConnectionClose);
      case Command.CloseConnection:
        return this.#queueClose(client, "service_reset", 0, Event.ConnectionClose);
      case Command.RequestWritable:
        return this.#queueEvent(Event.Writable, id);
      case Command.RequestStatus:
        return this.#queueEvent(Event.StreamStatus, id, '{"received":0,"sent":0,"backlog":0}');
      case Command.OpenStream:
        return this.#queueEvent(Event.StreamOpened, this.#addClient().id, payload.subarray(0, 8));
    }
  }

  #applyResponse(client: TestClient, payload: Buffer, isComplete: boolean): void {
    if (client.status !== undefined) return;
    const bodyIndex = 4 + payload.readUInt32LE();
    client.status = parseJson<{ status: number }>(payload.subarray(4, bodyIndex)).status;
    if (bodyIndex < payload.length) client.messages.push(payload.subarray(bodyIndex));
    if (client.status === 101) this.#acceptWebSocket(client);
    else if (isComplete) this.#queueClose(client, "finished");
  }
}

function buildRequest(method: string, path: string, headers: Record<string, string>): HttpRequest {
  const rawHeaders = Object.entries(headers);
  return {
    ...ADDRESSES,
    protocol: "ws",
    method,
    path,
    headers: Object.fromEntries(rawHeaders.map(([name, value]) => [name.toLowerCase(), value])),
    raw_headers: rawHeaders,
    subprotocols: [],
    subprotocol: null,
  };
}
