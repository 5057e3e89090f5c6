/** Moves what `connectionStateRecovery` keeps: recent packets, and the sessions of absent clients. */

import { FIRST_LOG_KEY } from "../part-keys.js";
import { deserializeValue, serializeValue } from "../serialization.js";
import { findProblem } from "../value-graph.js";
import type { InternalNamespace, InternalServer, LoggedPacket } from "./internals.js";

const PACKETS_PER_PART = 256;
const EVENT_PACKET_TYPE = 2;

export interface LogRecord {
  /** The parts with the older packets. */
  partKeys: number[];
  packets: LoggedPacket[];
  sessions: Map<string, object>;
}

/** A logged packet never changes, so the parts are never dirty, and the snapshot has the rest. */
export class RecoveryLogs {
  /** On a source, the log of each namespace when the move began. */
  #copies?: Map<InternalNamespace, { partKeys: number[]; lastPacket?: LoggedPacket }>;
  #parts = new Map<number, LoggedPacket[]>();

  constructor(private readonly io: InternalServer) {}

  listParts(): Iterable<number> {
    if (this.#copies) return this.#parts.keys();
    this.#copies = new Map();
    for (const namespace of this.io._nsps.values()) {
      const { packets = [] } = namespace.adapter;
      const partKeys = [];
      for (let index = 0; index < packets.length; index += PACKETS_PER_PART) {
        const key = FIRST_LOG_KEY + this.#parts.size;
        partKeys.push(key);
        this.#parts.set(key, packets.slice(index, index + PACKETS_PER_PART));
      }
      this.#copies.set(namespace, { partKeys, lastPacket: packets.at(-1) });
    }
    return this.#parts.keys();
  }

  forgetParts(): void {
    this.#copies = undefined;
    this.#parts.clear();
  }

  snapshotPart(key: number): Buffer {
    return serializeValue(this.#parts.get(key)?.map((packet) => this.#encodePacket(packet)));
  }

  restorePart(key: number, part: Buffer | undefined): void {
    if (!part) return;
    this.#parts.set(
      key,
      deserializeValue<LoggedPacket[]>(part).map((it) => this.#decodePacket(it)),
    );
  }

  snapshotLog(namespace: InternalNamespace): LogRecord | undefined {
    const { packets, sessions } = namespace.adapter;
    if (!Array.isArray(packets) || !(sessions instanceof Map)) return;
    const { partKeys = [], lastPacket } = this.#copies?.get(namespace) ?? {};
    const newPackets = packets.slice(lastPacket ? packets.lastIndexOf(lastPacket) + 1 : 0);
    return {
      partKeys,
      packets: newPackets.map((packet) => this.#encodePacket(packet)),
      // Such a client is told that it has not recovered, as after any expiry.
      sessions: new Map([...sessions].filter(([, session]) => !findProblem(session))),
    };
  }

  restoreLog({ adapter }: InternalNamespace, record?: LogRecord): void {
    if (!record || !adapter.packets) return;
    adapter.packets = [
      ...record.partKeys.flatMap((key) => this.#parts.get(key) ?? []),
      ...record.packets.map((packet) => this.#decodePacket(packet)),
    ];
    adapter.sessions = record.sessions;
  }

  /** An event's arguments may be class instances, of which a client sees only the encoding. */
  #encodePacket(packet: LoggedPacket): LoggedPacket {
    const data = this.io.encoder.encode({ type: EVENT_PACKET_TYPE, nsp: "/", data: packet.data });
    return { ...packet, data };
  }

  #decodePacket(packet: LoggedPacket): LoggedPacket {
    const decoder = new this.io._parser.Decoder();
    decoder.on("decoded", ({ data }) => {
      packet.data = data;
    });
    for (const chunk of packet.data) decoder.add(chunk);
    return packet;
  }
}
