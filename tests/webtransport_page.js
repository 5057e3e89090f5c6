// Scenarios that a page runs against quic_service.py.

function runWithTimeout(scenario) {
  const timeout = new Promise((resolve) => setTimeout(resolve, 60_000, "timed out"));
  return Promise.race([scenario, timeout]);
}

async function connectSession({ url, fingerprint }) {
  const value = new Uint8Array(fingerprint);
  const session = new WebTransport(url, {
    serverCertificateHashes: [{ algorithm: "sha-256", value }],
  });
  await session.ready;
  return session;
}

async function writeAll(writable, bytes) {
  const writer = writable.getWriter();
  await writer.write(bytes);
  await writer.close();
}

async function countBytes(readable) {
  let byteCount = 0;
  for await (const chunk of readable) byteCount += chunk.length;
  return byteCount;
}

/** Sends `commands` on a new stream, and returns the length of the reply. */
async function sendCommands(session, ...commands) {
  const stream = await session.createBidirectionalStream();
  await writeAll(stream.writable, new TextEncoder().encode(`${commands.join("\n")}\n`));
  return countBytes(stream.readable);
}

async function openAllStreams(target) {
  const session = await connectSession(target);
  const create = (method) => Array.from({ length: 256 }, () => session[method]());
  const streams = [...create("createUnidirectionalStream"), ...create("createBidirectionalStream")];
  return (await Promise.all(streams)).length;
}

async function requestBesidePausedUpload(target) {
  const session = await connectSession(target);
  await sendCommands(session, "observe 1");
  const upload = writeAll(await session.createUnidirectionalStream(), new Uint8Array(2e6));
  // An unused window shrinks after 2 s.
  await new Promise((resolve) => setTimeout(resolve, 2500));
  const replyLength = await sendCommands(session, "x".repeat(1e6), "resume", "send 10");
  await upload;
  return replyLength;
}

async function countCleanCloses(target) {
  let cleanCount = 0;
  for (let index = 0; index < 300; index++) {
    const session = await connectSession(target);
    sendCommands(session, "finish_connection").catch(() => {});
    cleanCount += await session.closed.then(
      () => 1,
      () => 0,
    );
  }
  return cleanCount;
}
