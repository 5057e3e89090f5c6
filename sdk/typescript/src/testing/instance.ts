/** One instance of a service, driven by frames as the sidecar drives it. */

import { setImmediate } from "node:timers/promises";

import { FrameReader, FrameWriter, readUint64 } from "../codec.js";
import { Context } from "../context.js";
import { Dispatcher } from "../dispatcher.js";
import {
  ANSWERS_UPGRADES_FLAG,
  CHECKPOINTS_FLAG,
  Command,
  Event,
  IMAGE_FLAG,
  Reply,
} from "../frames.js";
import type { Awaitable, Service, StopReason } from "../service.js";
import { InstanceState } from "../state.js";
import { Program } from "./program.js";

/** That of the sidecar for `Drain`. */
const TIMEOUT_MS = 20_000;
const SETTLE_ITERATION_COUNT = 3;

export type ServiceFactory = (context: Context) => Awaitable<Service>;
/** A factory for an instance in this process, or the command of a program. */
export type ServiceDefinition = ServiceFactory | string[];
export type Parts = Map<number, Buffer>;

export interface Frame {
  type: number;
  id: number;
  payload: Buffer;
}

/** A move has failed, or has changed the service. */
export class MoveError extends Error {
  override name = "MoveError";

  constructor(
    message: string,
    /** Whether the service has refused the move, as opposed to failing in it. */
    readonly isRefusal = false,
  ) {
    super(message);
  }
}

export class Instance {
  /** Undefined for a program. */
  service?: Service;
  answersUpgrades = false;
  refusesReplicas = false;
  /** Its moves in the kit are rollouts, which are never forced. */
  isAdapter = false;
  /** The commands that the service has written, for the caller to remove. */
  readonly commands: Frame[] = [];
  /** How many of `commands` precede the latest snapshot. */
  committedCount = 0;
  #replies: Frame[] = [];
  #dispatcher!: Dispatcher | Program;
  #state = new InstanceState(
    new FrameWriter((bytes) => {
      for (const frame of decodeFrames(bytes)) this.#handleFrame(frame);
    }),
  );

  static async create(definition: ServiceDefinition): Promise<Instance> {
    const instance = new Instance();
    if (Array.isArray(definition)) await instance.#startProgram(definition);
    else await instance.#createService(definition);
    return instance;
  }

  async #createService(createService: ServiceFactory): Promise<void> {
    const context = new Context(this.#state);
    this.#state.isInTestKit = true;
    this.service = await createService(context);
    this.answersUpgrades = Boolean(this.service.handleWebSocketUpgrade);
    this.refusesReplicas = Boolean(this.service.settings?.refusesReplicas);
    this.isAdapter = Boolean(this.service.settings?.adapter);
    this.#dispatcher = new Dispatcher(this.service, context, this.#state);
  }

  async #startProgram(command: string[]): Promise<void> {
    this.#dispatcher = await Program.start(command, (type, id, payload) =>
      this.#handleFrame({ type, id, payload: Buffer.from(payload) }),
    );
    const flags = (await this.#takeReply("Hello")).payload.readUInt32LE(8);
    this.answersUpgrades = (flags & ANSWERS_UPGRADES_FLAG) !== 0;
    this.refusesReplicas = (flags & CHECKPOINTS_FLAG) === 0;
    this.isAdapter = (flags & IMAGE_FLAG) !== 0;
  }

  #handleFrame(frame: Frame): undefined {
    // A program sends it by the clock.
    if (frame.type === Command.SetMoveBlocker) return;
    if (frame.type === Reply.Snapshot) this.committedCount = this.commands.length;
    (frame.type < Reply.Hello ? this.commands : this.#replies).push(frame);
  }

  async #takeReply(description: string): Promise<Frame> {
    await waitUntil(() => this.#replies.length > 0 || this.#hasExited(), description);
    const reply = this.#replies.shift();
    if (!reply) throw new MoveError(`the program has exited before ${description}`);
    return reply;
  }

  #hasExited(): boolean {
    return this.#dispatcher instanceof Program && this.#dispatcher.isClosed;
  }

  async sendEvent(type: Event, id = 0, payload: Buffer = Buffer.alloc(0)): Promise<void> {
    await this.#dispatcher.dispatchEvent(type, id, Buffer.from(payload));
  }

  activateService(epoch: number): Promise<void> {
    const activation = epoch === 1 ? "fresh" : "moved";
    const instance = { service_name: "test", host: "test", instance_id: "0".repeat(32) };
    return this.sendEvent(
      Event.Activate,
      0,
      encodeJson({ ...instance, generation: 1, epoch, activation }),
    );
  }

  async stopService(reason: StopReason): Promise<void> {
    await this.sendEvent(Event.Stop, 0, encodeJson(reason));
    if (this.service) return;
    await waitUntil(() => this.#hasExited(), "the stop").finally(() => this.killProgram());
  }

  killProgram(): void {
    if (this.#dispatcher instanceof Program) this.#dispatcher.killProcess();
  }

  async waitUntilIdle(): Promise<void> {
    const { service } = this;
    if (!service) return void (await this.requestAnswer(Event.Ping, new Map()));
    let idleCount = 0;
    await waitUntil(() => {
      idleCount = this.#state.holds.count === 0 && !service.isBusy?.() ? idleCount + 1 : 0;
      return idleCount > SETTLE_ITERATION_COUNT;
    }, "the handlers and holds");
  }

  /** Waits for the running work of a program, which only `Drain` shows. */
  async drainProgram(): Promise<void> {
    if (this.service) return;
    await this.requestAnswer(Event.Drain, new Map()).catch((error) => {
      if (!(error instanceof MoveError && error.isRefusal)) throw error;
    });
    await this.sendEvent(Event.Resume);
  }

  /** Starts a move, or with `Track` a replica, and returns every part. */
  async copyParts(type = Event.Prepare, id = 0): Promise<Parts> {
    const parts: Parts = new Map();
    await this.sendEvent(type, id);
    while (readUint64((await this.requestAnswer(Event.Copy, parts)).payload, 0) > 0);
    return parts;
  }

  /** Sends a step of a move, applies the parts before its answer to `parts`, and returns the answer. */
  async requestAnswer(type: Event, parts: Parts, payload?: Buffer): Promise<Frame> {
    await this.sendEvent(type, 0, payload);
    for (;;) {
      const reply = await this.#takeReply(`the answer to ${Event[type]}`);
      if (reply.type === Reply.Failed || reply.type === Reply.Refused)
        throw new MoveError(
          `${Event[type]} failed: ${reply.payload}`,
          reply.type === Reply.Refused,
        );
      if (reply.type === Reply.Part) parts.set(reply.id, reply.payload);
      else if (reply.type === Reply.PartRemoved) parts.delete(reply.id);
      else return reply;
    }
  }
}

export function encodeJson(value: unknown): Buffer {
  return Buffer.from(JSON.stringify(value));
}

export function decodeFrames(bytes: Buffer): Frame[] {
  const frames: Frame[] = [];
  const reader = new FrameReader({
    dispatchEvent: (type, id, payload) =>
      void frames.push({ type, id, payload: Buffer.from(payload) }),
  });
  reader.appendChunk(bytes);
  reader.dispatchFrames();
  return frames;
}

async function waitUntil(predicate: () => boolean, description: string): Promise<void> {
  const deadline = performance.now() + TIMEOUT_MS;
  while (!predicate()) {
    if (performance.now() > deadline) {
      throw new MoveError(`timed out after ${TIMEOUT_MS} ms waiting for ${description}`);
    }
    await setImmediate();
  }
}
