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
  type ServiceFactory,
} from "./instance.js";

export class Mover {
  #epoch = 1;

  private constructor(
    private readonly createService: ServiceFactory,
    public holder: Instance,
    /** Gets the same events, and never moves. */
    private readonly reference?: Instance,
  ) {}

  static async start(createService: ServiceFactory, comparesOutput: boolean): Promise<Mover> {
    const startInstance = async () => {
      const instance = await Instance.create(createService);
      await instance.activateService(1);
      await instance.waitUntilIdle();
      return instance;
    };
    const reference = comparesOutput ? await startInstance() : undefined;
    reference?.commands.splice(0);
    return new Mover(createService, await startInstance(), reference);
  }

  /**
   * Delivers `event` after the parts were copied and before the pause, where a missed `markDirty`
   * loses its change. Returns the commands of the source, and then those of the target.
   */
  async moveService(event?: Frame): Promise<Frame[]> {
    const { holder: source, reference } = this;
    const parts = await source.copyParts();
    for (const instance of reference ? [source, reference] : [source]) {
      if (event) await instance.sendEvent(event.type, event.id, event.payload);
    }
    const { payload } = await source.requestAnswer(Event.Freeze, parts);
    checkParts(parts, await source.copyParts());
    const commands = takeCommands(source);
    await source.stopService("moved");

    const eventsEnd = payload.length - 8;
    const eventsStart = eventsEnd - readUint64(payload, eventsEnd);
    const target = await Instance.create(this.createService);
    this.holder = target;
    for (const [key, part] of parts) await target.sendEvent(Event.Part, key, part);
    await target.requestAnswer(Event.Restore, parts, payload.subarray(0, eventsStart));
    await target.activateService(++this.#epoch);
    for (const frame of decodeFrames(payload.subarray(eventsStart, eventsEnd))) {
      await target.sendEvent(frame.type, frame.id, frame.payload);
    }
    await target.waitUntilIdle();
    await reference?.waitUntilIdle();
    if (reference) checkCommands(commands, takeCommands(reference));
    return [...commands, ...takeCommands(target)];
  }

  async stopService(): Promise<void> {
    await this.holder.stopService("retired");
    await this.reference?.stopService("retired");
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

function checkParts(copied: Parts, expected: Parts): void {
  for (const key of new Set([...copied.keys(), ...expected.keys()])) {
    if (!isDeepStrictEqual(copied.get(key), expected.get(key))) {
      throw new MoveError(`part ${key} has changed without markDirty(${key})`);
    }
  }
}

/** Only the order of each stream's commands matters. */
function checkCommands(actual: Frame[], expected: Frame[]): void {
  const [actualRows, expectedRows] = [actual, expected].map((frames) =>
    [...frames]
      .sort((left, right) => left.id - right.id)
      .map(({ type, id, payload }) => [Command[type], id, payload.toString("latin1")]),
  );
  if (isDeepStrictEqual(actualRows, expectedRows)) return;
  throw new MoveError(
    `the snapshot is incomplete: the moved service sent ${inspect(actualRows)}, ` +
      `but one that never moved sent ${inspect(expectedRows)}`,
  );
}
