/** Moves a service around each event, and checks that the move changes nothing. */

import { inspect, isDeepStrictEqual } from "node:util";

import { readUint64 } from "../codec.js";
import { Command, Event } from "../frames.js";
import {
  decodeFrames,
  type Frame,
  Instance,
  MoveError,
  type Parts,
  type ServiceDefinition,
} from "./instance.js";

export interface TesterOptions {
  /** Turn it off if the service depends on time, randomness or external systems. */
  comparesOutput?: boolean;
  /** Replaces each move by a checkpoint and the promotion of a replica. */
  failsOver?: boolean;
  /** Continues on the source after a refused move, instead of rejecting. */
  allowsRefusals?: boolean;
}

export class Mover {
  /** The cause of each refused move. */
  readonly refusals: string[] = [];
  #epoch = 1;

  private constructor(
    private readonly definition: ServiceDefinition,
    private readonly options: TesterOptions,
    public holder: Instance,
    /** Gets the same events, and never moves. */
    private reference?: Instance,
  ) {}

  static async start(definition: ServiceDefinition, options: TesterOptions): Promise<Mover> {
    const startInstance = async () => {
      const instance = await Instance.create(definition);
      await instance.activateService(1);
      await instance.waitUntilIdle();
      return instance;
    };
    const reference = (options.comparesOutput ?? true) ? await startInstance() : undefined;
    reference?.commands.splice(0);
    const holder = await startInstance();
    if (options.failsOver && holder.refusesReplicas) {
      throw new MoveError("the service refuses replicas");
    }
    return new Mover(definition, options, holder, reference);
  }

  /**
   * Delivers `event` after the parts were copied and before the snapshot, where a missed `markDirty`
   * loses its change. Returns the commands of the source, and then those of the target.
   */
  async moveService(event?: Frame, isForceRequested = false): Promise<Frame[]> {
    const isForced = isForceRequested && !this.holder.isAdapter;
    // A forced move may close connections, so the two instances differ from then on.
    if (isForced) await this.#stopReference();
    const { holder: source, reference } = this;
    const { failsOver, allowsRefusals } = this.options;
    const listParts = () =>
      failsOver
        ? source.copyParts(Event.Track, 1)
        : source.copyParts(Event.Prepare, Number(isForced));
    const earlyParts = await listParts().catch((error): Parts => {
      // The source repeats a refusal in its next answer.
      if (error instanceof MoveError && error.isRefusal) return new Map();
      throw error;
    });
    const parts = new Map(earlyParts);
    for (const instance of reference ? [source, reference] : [source]) {
      if (event) await instance.sendEvent(event.type, event.id, event.payload);
    }
    try {
      // A part that an unfinished handler has marked too early is copied before its change.
      await source.requestAnswer(Event.Copy, parts);
      for (const step of failsOver ? [] : [Event.Drain, Event.Quiesce])
        await source.requestAnswer(step, parts);
      const { payload } = await source.requestAnswer(
        failsOver ? Event.Checkpoint : Event.Freeze,
        parts,
      );
      // A source goes on after a checkpoint, but none of that output reaches a client.
      const { committedCount } = source;
      if (payload.readUInt32LE(payload.length - 8) === 0) checkParts(parts, await listParts());
      this.holder = await this.#startTarget(earlyParts, parts, payload);
      source.commands.length = committedCount;
      await source.stopService("moved");
    } catch (error) {
      if (!allowsRefusals || !(error instanceof MoveError && error.isRefusal)) throw error;
      this.refusals.push(error.message);
      await source.sendEvent(Event.Resume);
    }
    const commands = takeCommands(source);
    if (this.holder !== source) await this.holder.waitUntilIdle();
    if (reference) {
      await reference.drainProgram();
      if (this.holder !== source) await reference.waitUntilIdle();
      checkCommands(commands, takeCommands(reference), source.isAdapter);
    }
    return [...commands, ...takeCommands(this.holder)];
  }

  /** As in a cluster, the target gets `earlyParts`, and then their differences from `parts`. */
  async #startTarget(earlyParts: Parts, parts: Parts, snapshot: Buffer): Promise<Instance> {
    const eventsEnd = snapshot.length - 8;
    const eventsStart = eventsEnd - readUint64(snapshot, eventsEnd);
    const target = await Instance.create(this.definition);
    for (const [key, part] of earlyParts) await target.sendEvent(Event.Part, key, part);
    for (const key of listChangedKeys(earlyParts, parts))
      await target.sendEvent(parts.has(key) ? Event.Part : Event.PartRemoved, key, parts.get(key));
    try {
      await target.requestAnswer(Event.Restore, parts, snapshot.subarray(0, eventsStart));
    } catch (error) {
      target.killProgram();
      throw error;
    }
    await target.activateService(++this.#epoch);
    for (const frame of decodeFrames(snapshot.subarray(eventsStart, eventsEnd))) {
      await target.sendEvent(frame.type, frame.id, frame.payload);
    }
    return target;
  }

  async #stopReference(): Promise<void> {
    await this.reference?.stopService("retired");
    this.reference = undefined;
  }

  async stopService(): Promise<void> {
    await this.holder.stopService("retired");
    await this.#stopReference();
  }
}

/** Removes the commands of `instance`, and returns them with one send for each recipient. */
export function takeCommands(instance: Instance): Frame[] {
  return instance.commands.splice(0).flatMap((frame) => {
    if (frame.type !== Command.BroadcastText && frame.type !== Command.BroadcastBinary)
      return frame;
    return Array.from({ length: frame.id }, (_, index) => ({
      type: frame.type === Command.BroadcastText ? Command.SendText : Command.SendBinary,
      id: readUint64(frame.payload, 8 * index),
      payload: frame.payload.subarray(8 * frame.id),
    }));
  });
}

function listChangedKeys(before: Parts, after: Parts): number[] {
  const keys = new Set([...before.keys(), ...after.keys()]);
  return [...keys].filter((key) => !isDeepStrictEqual(before.get(key), after.get(key)));
}

function checkParts(copied: Parts, expected: Parts): void {
  for (const key of listChangedKeys(copied, expected)) {
    throw new MoveError(`part ${key} has changed without markDirty(${key})`);
  }
}

/** Only the order of each stream's commands matters. */
function checkCommands(actual: Frame[], expected: Frame[], isAdapter: boolean): void {
  const [actualRows, expectedRows] = [actual, expected].map((frames) =>
    [...frames]
      .sort((left, right) => left.id - right.id)
      .map(({ type, id, payload }) => [Command[type], id, payload.toString("latin1")]),
  );
  if (isDeepStrictEqual(actualRows, expectedRows)) return;
  const problem = isAdapter
    ? "a rollout resets state that the program does not declare"
    : "the snapshot is incomplete";
  throw new MoveError(
    `${problem}: the moved service sent ${inspect(actualRows)}, ` +
      `but one that never moved sent ${inspect(expectedRows)}`,
  );
}
