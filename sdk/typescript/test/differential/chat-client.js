import { connectSocketIo, recordValues, runStep } from "./script.js";

const socket = await connectSocketIo("/", { transports: ["websocket"] });
recordValues(await socket.emitWithAck("add user", "ann"));
await runStep();
recordValues(await socket.emitWithAck("add user", "ann"));
const other = await connectSocketIo("/", { transports: ["websocket"] });
recordValues(await other.emitWithAck("add user", "bob"));
process.exit();
