/**
 * Makes the processes of a service count as one server. A peer awaits as many answers as a request
 * channel has subscribers, and patterns do not count. So only this connection subscribes to it by name,
 * and a target closes the source's connection and subscribes in one step of Redis.
 */

import type { Writable } from "node:stream";

import { waitWithTimeout } from "../../awaiting.js";
import {
  callMethod,
  closeClient,
  duplicateClient,
  isNodeRedis,
  type RedisClient,
} from "../../redis.js";

const RETRY_DELAY_MS = 500;
/** How long a source stays subscribed after its move, if the target does not replace it. */
const REPLACEMENT_TIMEOUT_MS = 2000;
/** No client has this id. */
const UNUSED_CLIENT_ID = `${Number.MAX_SAFE_INTEGER}`;

interface PresenceConnection {
  client: RedisClient;
  id?: string;
  ended: Promise<void>;
}

export class Presence {
  /** Why the connection cannot be replaced in one step. */
  problem?: string;
  #channels = new Set<string>();
  #connection?: PresenceConnection;
  #attempt?: Promise<void>;
  #phase: "waiting" | "active" | "stopped" = "waiting";

  constructor(
    private readonly template: RedisClient,
    private readonly isServiceActive: () => boolean,
  ) {
    void this.#openConnection();
  }

  get clientId(): string | undefined {
    return this.#connection?.id;
  }

  /** Resolves once an attempt to connect has ended. */
  async waitForConnection(): Promise<void> {
    await this.#attempt;
  }

  addChannel(channel: string): void {
    this.#channels.add(channel);
    if (this.#phase === "active") this.#callCommand("subscribe", [channel]);
  }

  removeChannel(channel: string): void {
    this.#channels.delete(channel);
    if (this.#phase === "active") this.#callCommand("unsubscribe", [channel]);
  }

  /** Redis runs the commands of one read without a break, so both leave in one write. */
  activatePresence(sourceId?: string): void {
    this.#phase = "active";
    const client = this.#connection?.client;
    if (!client) return;
    // The package `redis` collects the commands of a tick itself.
    const stream: Writable | undefined = isNodeRedis(client)
      ? undefined
      : Reflect.get(client, "stream");
    stream?.cork();
    if (sourceId) sendCommand(client, "CLIENT", "KILL", "ID", sourceId).catch(logError);
    this.#callCommand("subscribe", [...this.#channels]);
    stream?.uncork();
  }

  async stopPresence(hasMoved: boolean): Promise<void> {
    this.#phase = "stopped";
    const connection = this.#connection;
    if (!connection) return;
    if (hasMoved) await waitWithTimeout(connection.ended, REPLACEMENT_TIMEOUT_MS);
    closeClient(connection.client);
  }

  #callCommand(name: "subscribe" | "unsubscribe", channels: string[]): void {
    const client = this.#connection?.client;
    if (!client || channels.length === 0) return;
    const listeners = name === "subscribe" && isNodeRedis(client) ? [ignoreMessage, true] : [];
    callMethod(client, name, channels, ...listeners).catch(logError);
  }

  async #openConnection(): Promise<void> {
    while (this.#phase !== "stopped") {
      // A source whose target has closed its connection must not come back.
      if (this.#phase === "waiting" || this.isServiceActive()) {
        this.#attempt = this.#connectClient().catch(logError);
        await this.#attempt;
        await this.#connection?.ended;
        this.#connection = undefined;
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS).unref());
    }
  }

  async #connectClient(): Promise<void> {
    const client = await duplicateClient(this.template);
    const ended = new Promise<void>((resolve) => client.on("error", resolve).on("end", resolve));
    void ended.then(() => closeClient(client));
    await callMethod(client, "connect");
    let id: string | undefined;
    try {
      id = `${await sendCommand(client, "CLIENT", "ID")}`;
      await sendCommand(client, "CLIENT", "KILL", "ID", UNUSED_CLIENT_ID);
      this.problem = undefined;
    } catch (error) {
      this.problem = `Redis refuses CLIENT KILL: ${(error as Error).message}`;
    }
    if (this.#phase === "stopped") return closeClient(client);
    this.#connection = { client, id, ended };
    if (this.#phase === "active") this.activatePresence();
  }
}

function sendCommand(client: RedisClient, ...words: string[]): Promise<unknown> {
  return isNodeRedis(client)
    ? callMethod(client, "sendCommand", words)
    : callMethod(client, "call", ...words);
}

function ignoreMessage(): void {}

function logError(error: unknown): void {
  console.error("the Redis connection by which peers count this server has failed:", error);
}
