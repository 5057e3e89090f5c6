/** The frame types of the sidecar protocol. */

export const PROTOCOL_VERSION = 3;
export const ANSWERS_UPGRADES_FLAG = 1;
export const ANSWERS_REQUESTS_FLAG = 2;
export const RECEIVES_PINGS_FLAG = 4;
export const ANSWERS_PINGS_FLAG = 8;
export const ANSWERS_CHECKPOINTS_FLAG = 16;
export const CHECKPOINTS_DURING_MOVES_FLAG = 32;

/** The type of a frame from the sidecar to the service. */
export enum Event {
  Activate = 1,
  Stop = 2,
  Open = 3,
  Data = 4,
  BinaryMessage = 5,
  TextMessage = 6,
  Finish = 7,
  Close = 8,
  Writable = 9,
  StreamStatus = 10,
  ConnectionOpen = 11,
  Datagram = 12,
  ConnectionClose = 13,
  StreamOpened = 14,
  Timer = 15,
  Ping = 16,
  Version = 17,
  WebSocketUpgrade = 18,
  HttpRequest = 19,
  HttpClose = 20,
  WebSocketPing = 21,
  WebSocketPong = 22,
  StreamConnection = 23,
  Prepare = 32,
  Copy = 33,
  Freeze = 34,
  Resume = 35,
  Part = 36,
  PartRemoved = 37,
  Restore = 38,
  Sync = 39,
  Drain = 40,
  Track = 41,
  Checkpoint = 42,
}

/** The type of a frame by which an active service acts on clients and timers. */
export enum Command {
  SendBinary = 64,
  SendText = 65,
  BroadcastBinary = 66,
  BroadcastText = 67,
  Finish = 68,
  Close = 69,
  CloseWebSocket = 70,
  Reset = 71,
  PauseReading = 72,
  ResumeReading = 73,
  RequestWritable = 74,
  RequestStatus = 75,
  SendDatagram = 76,
  OpenStream = 77,
  CloseConnection = 78,
  SetTimer = 79,
  CancelTimer = 80,
  FinishConnection = 81,
  Respond = 82,
  StartResponse = 83,
  FinishService = 84,
  SendPing = 85,
  SendPong = 86,
  SetMoveBlocker = 87,
  Interrupt = 88,
}

/** The type of a frame by which the service takes part in the start or in a handover. */
export enum Reply {
  Hello = 96,
  Part = 97,
  PartRemoved = 98,
  Copied = 99,
  Snapshot = 100,
  Restored = 101,
  Failed = 102,
  Synced = 103,
  Pong = 104,
  Drained = 105,
  Refused = 106,
}

/** In the payload of `Version`: `Finish` may carry the status of a Close frame. */
export const FINISH_STATUS_FLAG = 1;
