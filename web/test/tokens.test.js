import assert from "node:assert/strict";
import { test } from "node:test";
import { createLibraryEnvironment } from "./library.js";

const formatToken = (claims) => `header.${btoa(JSON.stringify(claims)).replaceAll("=", "")}.signature`;

test("a token that has expired during an outage is replaced", async (t) => {
  const { deployment, clock, startPlayer, waitUntil } = createLibraryEnvironment(t);
  deployment.faults = { s1: "dead", s2: "dead", s3: "dead" };
  const player = startPlayer({ getToken: () => deployment.validToken });
  await clock.tickAsync(60_000);
  Object.assign(deployment, { faults: {}, validToken: "second" });
  await waitUntil(() => ["playing", "error"].includes(player.getStatus().state));
  assert.equal(player.getStatus().state, "playing");
});

test("a token request that never settles is repeated", async (t) => {
  const { startPlayer, waitForEngine } = createLibraryEnvironment(t);
  let requestCount = 0;
  startPlayer({ getToken: () => (requestCount++ === 0 ? new Promise(() => {}) : "first") });
  await waitForEngine();
  assert.equal(requestCount, 2);
});

test("a renewed token extends the session over HLS", async (t) => {
  const { deployment, clock, startPlayer, waitForEngine, loadPlaylist } = createLibraryEnvironment(t);
  const [first, second] = [20, 35].map((exp) => formatToken({ exp, session_exp: exp + 5 }));
  deployment.validToken = first;
  startPlayer({ getToken: () => (Date.now() < 10_000 ? first : second) });
  const { hls } = await waitForEngine();
  await clock.tickAsync(16_000);
  await loadPlaylist(hls);
  deployment.validToken = second;
  await clock.tickAsync(1000);
  await loadPlaylist(hls);
  assert.deepEqual(deployment.listJoins().map(({ searchParams }) => searchParams.get("ticket")), [null, first]);
});

test("a denied udp token is replaced, and the viewer starts again", async (t) => {
  const { workers, events, startPlayer, waitUntil } = createLibraryEnvironment(t);
  let requestCount = 0;
  const player = startPlayer({ transport: "webtransport", getToken: (protocol) => (protocol === "udp" ? `udp${requestCount++}` : "first") });
  await waitUntil(() => player.getStatus().state === "playing");
  workers[0].dispatchEvent(new MessageEvent("message", { data: { kind: "failed", message: "denied", isDenied: true } }));
  await waitUntil(() => workers.length === 2);
  assert.deepEqual([requestCount, events.notice], [2, []]);
});

test("a new source continues the session after the link's token has expired", async (t) => {
  const { deployment, clock, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  deployment.validToken = formatToken({ exp: 5 });
  const player = startPlayer({ getToken: () => deployment.validToken });
  await waitForEngine();
  await clock.tickAsync(10_000);
  deployment.faults = { s1: 403, s2: 403, s3: 403 };
  player.start();
  assert.equal((await waitForEngine()).sequence, 104);
});
