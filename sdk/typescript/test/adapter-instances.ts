// Drives an adapter in this process, and moves it only when a test says so.

import { createServer, type Server } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import { createWebSocketService, type WebSocketOptions } from "splice-sdk/ws";
import { WebSocketServer } from "ws";

import { Command, type DEFAULT_TIMEOUTS, Event } from "../src/frames.js";
import {
  encodeJson,
  type Frame,
  Instance,
  type ServiceDefinition,
} from "../src/testing/instance.js";
import { takeCommands } from "../src/testing/mover.js";

const TIMEOUT_MS = 20_000;
const UPGRADE_HEADERS: Header[] = [
  ["connection", "Upgrade"],
  ["upgrade", "websocket"],
  ["sec-websocket-key", "dGhlIHNhbXBsZSBub25jZQ=="],
  ["sec-websocket-version", "13"],
];

type Header = [name: string, value: string];

export async function waitUntil(predicate: () => unknown): Promise<void> {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!predicate()) {
    if (performance.now() > deadline) throw new Error(`timed out waiting for ${predicate}`);
    await sleep(2);
  }
}

export class ServiceDriver {
  #commands: Frame[] = [];
  #streamCount = 0;

  private constructor(
    private readonly definition: ServiceDefinition,
    public holder: Instance,
  ) {}

  static async start(definition: ServiceDefinition): Promise<ServiceDriver> {
    const holder = await Instance.create(definition);
    await holder.activateService(1);
    return new ServiceDriver(definition, holder);
  }

  static startWebSockets(
    configure: (sockets: WebSocketServer, options: WebSocketOptions, server: Server) => unknown,
  ) {
    return ServiceDriver.start((context) => {
      const [server, options] = [createServer(), {}];
      const sockets = new WebSocketServer({ server });
      configure(sockets, options, server);
      return createWebSocketService(context, sockets, options);
    });
  }

  /** Returns the stream. The values of `headers` are sent as UTF-8. */
  async sendRequest(path = "/", headers: Header[] = [], body?: string): Promise<number> {
    const head = encodeJson({
      protocol: "ws",
      client_address: "192.0.2.1:50000",
      public_address: "192.0.2.2:80",
      method: body === undefined ? "GET" : "POST",
      path,
      headers: Object.fromEntries(headers),
      raw_headers: headers.map(([name, value]) => [name, Buffer.from(value).toString("latin1")]),
      subprotocols: [],
    });
    const payload = Buffer.concat([Buffer.alloc(4), head, Buffer.from(body ?? "")]);
    payload.writeUInt32LE(head.length);
    const stream = ++this.#streamCount;
    await this.holder.sendEvent(
      headers === UPGRADE_HEADERS ? Event.WebSocketUpgrade : Event.HttpRequest,
      stream,
      payload,
    );
    return stream;
  }

  connectWebSocket(path = "/"): Promise<number> {
    return this.sendRequest(path, UPGRADE_HEADERS);
  }

  sendMessage(stream: number, text = ""): Promise<void> {
    return this.holder.sendEvent(Event.TextMessage, stream, Buffer.from(text));
  }

  closeStream(stream: number, code = 1000): Promise<void> {
    return this.holder.sendEvent(
      Event.Close,
      stream,
      encodeJson({ name: "finished", code, reason: "" }),
    );
  }

  setTimeouts(timeouts: Partial<typeof DEFAULT_TIMEOUTS>): Promise<void> {
    return this.holder.sendEvent(Event.Version, 4, encodeJson(timeouts));
  }

  /** Returns the payloads of all commands so far for `stream` that have one of `types`. */
  listOutput(stream: number, types = [Command.SendText, Command.SendBinary]): string[] {
    this.#commands.push(...takeCommands(this.holder));
    return this.#commands
      .filter(({ id, type }) => id === stream && types.includes(type))
      .map(({ payload }) => payload.toString());
  }

  /** `beforePause` runs between `Drain` and `Quiesce`. */
  async moveService({
    isForced = false,
    beforePause = (): unknown => undefined,
  } = {}): Promise<void> {
    const source = this.holder;
    const target = await Instance.create(this.definition);
    try {
      const parts = await source.copyParts(Event.Prepare, Number(isForced));
      await source.requestAnswer(Event.Drain, parts);
      await beforePause();
      await source.requestAnswer(Event.Quiesce, parts);
      const { payload } = await source.requestAnswer(Event.Freeze, parts);
      for (const [key, part] of parts) await target.sendEvent(Event.Part, key, part);
      await target.requestAnswer(Event.Restore, parts, payload.subarray(0, -8));
    } catch (error) {
      target.killProgram();
      await source.sendEvent(Event.Resume);
      throw error;
    }
    source.commands.length = source.committedCount;
    this.#commands.push(...takeCommands(source));
    await target.activateService(2);
    this.holder = target;
    await source.stopService("moved");
  }
}
