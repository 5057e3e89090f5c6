/** Hands ordered input from outside, such as Redis channels, over with no gap or repeat. */

import { randomUUID } from "node:crypto";

import { runInNewScope } from "./async-scope.js";
import { isPending, waitWithTimeout } from "./awaiting.js";
import type { InstanceState } from "./state.js";

/** The key of the part that describes all subscriptions to the target. */
export const SUBSCRIPTIONS_PART_KEY = 2 ** 53 - 2;
export const MARKER_CHANNEL_PREFIX = "splice-marker-";
const SUBSCRIBE_TIMEOUT_MS = 3000;
const MARKER_TIMEOUT_MS = 400;

/** One subscriber connection, on which the broker delivers all channels in one order. */
export interface SubscriptionTransport<Message> {
  /** Resolves once the broker has confirmed `channel`, whose messages go to `pushMessage`. */
  subscribe(channel: string): PromiseLike<unknown>;
  unsubscribe(channel: string): PromiseLike<unknown>;
  /** Publishes `text`. The message that results must convert to `text` by `String`. */
  publish(channel: string, text: string): PromiseLike<unknown>;
  /** Runs only while this process holds the service. A snapshot waits for its promise. */
  handleMessage(channel: string, message: Message): unknown;
}

export interface SubscriptionPart {
  channels: string[];
  markerChannel: string;
  marker: string;
  /** "cut" once the source has stopped at the marker, and "lost" if a forced move has no marker. */
  phase: "copying" | "cut" | "lost";
  /** The channels that each process adds at its start, and that the service has removed. */
  removedChannels?: string[];
  isForced?: boolean;
  /** Whether a message has arrived during the move. */
  hasMessages?: boolean;
}

interface Move extends Pick<SubscriptionPart, "marker" | "phase" | "isForced" | "hasMessages"> {
  hasReconnected?: boolean;
}

/** Create it with `Context.createSubscription`. */
export class Subscription<Message = unknown> {
  #channels = new Map<string, PromiseLike<unknown>>();
  /** Every holder of the service uses the same one. */
  #markerChannel = MARKER_CHANNEL_PREFIX + randomUUID();
  #markerSubscription?: PromiseLike<unknown>;
  /** Defined during a move, on both sides. */
  #move?: Move;
  /** The channels of the start. Defined from the first part or activation on. */
  #initialChannels?: string[];
  /** @internal On the target of a forced move, why messages may be missing. */
  lossCause?: string;
  /** @internal */
  runningHandlerCount = 0;
  /** A target discards up to the marker. Both sides buffer after it, as before the activation. */
  #mode: "delivering" | "discarding" | "buffering" = "buffering";
  #buffer: [channel: string, Message][] = [];
  #handleMarker?: () => void;
  /** The channels of the source's latest part. */
  #movedChannels: string[] = [];

  constructor(
    private readonly name: string,
    private readonly transport: SubscriptionTransport<Message>,
    private readonly state: InstanceState,
  ) {}

  /** Subscribes to `channel`, also in each later holder. Resolves once it is confirmed. */
  async addChannel(channel: string): Promise<void> {
    if (!this.#channels.has(channel)) {
      this.#channels.set(channel, this.transport.subscribe(channel));
      this.state.dirtyParts?.add(SUBSCRIPTIONS_PART_KEY);
    }
    try {
      await this.#channels.get(channel);
    } catch (error) {
      this.#channels.delete(channel);
      throw error;
    }
  }

  async removeChannel(channel: string): Promise<void> {
    if (!this.#channels.delete(channel)) return;
    this.state.dirtyParts?.add(SUBSCRIPTIONS_PART_KEY);
    await this.transport.unsubscribe(channel);
  }

  /** The transport calls this for each message, in the order of its connection. */
  pushMessage(channel: string, message: Message): void {
    if (channel === this.#markerChannel) {
      if (String(message) !== this.#move?.marker) return;
      this.#mode = "buffering";
      this.#handleMarker?.();
      return;
    }
    // A pattern can match the markers of other services.
    if (channel.startsWith(MARKER_CHANNEL_PREFIX)) return;
    if (this.#move) this.#move.hasMessages = true;
    if (this.#mode === "delivering") this.#deliverMessage(channel, message);
    else if (this.#mode === "buffering") this.#buffer.push([channel, message]);
  }

  /** The transport calls this when its connection breaks. It aborts a move in progress. */
  reportDisconnect(): void {
    if (this.#move) this.#move.hasReconnected = true;
  }

  /** @internal Drops the messages before the first move or activation, which another holder gets. */
  discardEarlyMessages(): void {
    if (this.#initialChannels) return;
    this.#mode = "discarding";
    this.#buffer = [];
  }

  /** @internal */
  async prepareSource(isForced: boolean): Promise<void> {
    const move: Move = { marker: randomUUID(), phase: "copying", isForced };
    this.#move = move;
    await this.#subscribeAll().catch((error) => {
      if (!isForced) throw error;
      move.phase = "lost";
    });
  }

  /** @internal Handles every message before the marker. */
  async cutSource(isForced: boolean): Promise<void> {
    const move = this.#move;
    if (!move) return;
    if (move.phase !== "lost") await this.#publishMarker(move, isForced);
    if (this.#move === move) this.#mode = "buffering";
  }

  async #publishMarker(move: Move, isForced: boolean): Promise<void> {
    try {
      await this.#waitForMarker(this.transport.publish(this.#markerChannel, move.marker));
      move.phase = "cut";
    } catch (error) {
      if (!isForced) throw error;
      console.warn(`a forced move may lose messages: ${error}`);
      move.phase = "lost";
    }
  }

  /** @internal */
  snapshotPart(): SubscriptionPart | undefined {
    if (!this.#move) return;
    const { hasReconnected: _, ...move } = this.#move;
    const channels = [...this.#channels.keys()];
    const removedChannels = this.#initialChannels?.filter((it) => !this.#channels.has(it));
    return { ...move, channels, removedChannels, markerChannel: this.#markerChannel };
  }

  /** @internal */
  async restorePart(part: SubscriptionPart): Promise<void> {
    const { channels, removedChannels = [], marker, phase, isForced } = part;
    this.#initialChannels ??= [...this.#channels.keys()];
    if (!this.#move) {
      this.#markerChannel = part.markerChannel;
      this.#mode = "discarding";
      this.#buffer = [];
    }
    this.#move = { ...this.#move, marker, phase };
    this.#move.hasMessages ||= part.hasMessages;
    for (const channel of channels.filter((channel) => !this.#channels.has(channel))) {
      const error =
        phase === "cut" && this.#createError(`gained the channel ${channel} in the pause`);
      if (error && !isForced) throw error;
      if (error) this.#reportLoss(error);
      this.addChannel(channel).catch(() => this.reportDisconnect());
    }
    // Channels that the source has dropped since its start, or since an earlier part.
    for (const channel of [...removedChannels, ...this.#movedChannels]) {
      if (!channels.includes(channel)) this.removeChannel(channel).catch(() => {});
    }
    this.#movedChannels = channels;
    if (phase === "copying") await this.#subscribeAll();
  }

  /** @internal Discards every message before the marker. */
  async cutTarget(): Promise<void> {
    if (this.#move?.phase === "cut") return this.#waitForMarker();
    if (this.#move?.hasMessages) this.#reportLoss(this.#createError("has moved without a marker"));
    // Without a marker, what has arrived so far counts as handled by the source.
    this.#buffer = [];
    this.#mode = "buffering";
  }

  /** @internal Delivers the buffered messages, after an activation or an aborted move. */
  resumeDelivery(): void {
    this.#initialChannels ??= [...this.#channels.keys()];
    this.#move = undefined;
    this.#mode = "delivering";
    for (const [channel, message] of this.#buffer.splice(0)) this.#deliverMessage(channel, message);
  }

  #reportLoss({ message }: Error): void {
    if (!this.lossCause) console.warn(`a forced move may lose messages: ${message}`);
    this.lossCause ??= message;
  }

  async #subscribeAll(): Promise<void> {
    this.#markerSubscription ??= this.transport.subscribe(this.#markerChannel);
    const confirmations = Promise.all([this.#markerSubscription, ...this.#channels.values()]);
    confirmations.catch(() => {
      this.#markerSubscription = undefined;
    });
    if (!(await waitWithTimeout(confirmations, SUBSCRIBE_TIMEOUT_MS))) {
      throw this.#createError(`was not confirmed within ${SUBSCRIBE_TIMEOUT_MS} ms`);
    }
  }

  async #waitForMarker(publication?: PromiseLike<unknown>): Promise<void> {
    const arrival = new Promise<void>((resolve) => {
      this.#handleMarker = resolve;
      if (this.#mode === "buffering") resolve();
    });
    const hasArrived = await waitWithTimeout(
      Promise.all([arrival, publication]),
      MARKER_TIMEOUT_MS,
    );
    if (this.#move?.hasReconnected) throw this.#createError("lost its connection during the move");
    if (!hasArrived) throw this.#createError(`got no marker within ${MARKER_TIMEOUT_MS} ms`);
  }

  #deliverMessage(channel: string, message: Message): void {
    if (this.state.phase === "stopped") return;
    const description = `a handler of the subscription ${this.name}`;
    const logError = (error: unknown) => console.error(`${description} failed:`, error);
    try {
      const result = runInNewScope(() => this.transport.handleMessage(channel, message));
      if (!isPending(result)) return;
      const { release } = this.state.holds.acquireHold(description);
      this.runningHandlerCount++;
      Promise.resolve(result)
        .catch(logError)
        .finally(() => {
          this.runningHandlerCount--;
          release();
        });
    } catch (error) {
      logError(error);
    }
  }

  #createError(problem: string): Error {
    return new Error(`the subscription ${this.name} ${problem}`);
  }
}
