import { connectWebSocket, recordValues, runStep } from "./script.js";

const socket = await connectWebSocket("/");
recordValues(await socket.request(""));
await runStep();
recordValues(await socket.request(""));
process.exit();
