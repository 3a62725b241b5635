import assert from "node:assert/strict";
import { test } from "node:test";
import { createLibraryEnvironment, deliverSegment, readFile } from "./library.js";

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

test("a renewed token extends the session over HLS, although no file is loaded", async (t) => {
  const { deployment, clock, startPlayer, waitForEngine, loadPlaylist } = createLibraryEnvironment(t);
  const [first, second] = [20, 35].map((exp) => formatToken({ exp, session_exp: exp + 5 }));
  startPlayer({ getToken: () => (deployment.validToken = Date.now() < 10_000 ? first : second) });
  const { hls } = await waitForEngine();
  await clock.tickAsync(17_000);
  await loadPlaylist(hls);
  assert.deepEqual(deployment.listJoins().map(({ searchParams }) => searchParams.get("ticket")), [null, first]);
});

test("a ticket that expires during a blocking reload causes no failover", async (t) => {
  const { deployment, clock, events, startPlayer, waitForEngine, waitForResult } = createLibraryEnvironment(t);
  deployment.lastSequence = 100;
  startPlayer({ getToken: () => deployment.validToken });
  const { hls } = await waitForEngine();
  await clock.tickAsync(1000);
  const reload = readFile(hls, { type: "level", url: "https://e1/hls/first/0/live.m3u8?_HLS_msn=101" });
  deployment.validToken = "second";
  await clock.tickAsync(10_000);
  deployment.lastSequence = Infinity;
  assert.match(await waitForResult(reload), /101\.ts/);
  assert.deepEqual(events.notice.filter(({ kind }) => kind === "failover"), []);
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

for (const [name, exp, isRenewed, hasTrackChange, expected] of [
  ["is replaced", 1000, true, true, "playing"], ["ends playback", 1000, false, false, "token_invalid"],
  ["that has expired keeps its session", 1, false, false, "playing"], ["that has expired ends playback if the tracks change", 1, false, true, "token_expired"],
]) {
  test(`at the next stream, a token of a retired key ${name}`, async (t) => {
    const { deployment, video, clock, startPlayer, waitForEngine, waitUntil } = createLibraryEnvironment(t);
    const token = (deployment.validToken = formatToken({ exp }));
    let latestToken = token;
    const player = startPlayer({ getToken: () => latestToken });
    await waitForEngine();
    Object.assign(deployment, { hasEnded: true, lastSequence: 100 });
    video.ended = true;
    await clock.tickAsync(4000);
    // The ticket stays valid on the edges.
    const { fetch } = globalThis;
    globalThis.fetch = (url, init) => fetch(String(url).includes("index.m3u8") ? String(url).replace(token, "revoked").replace("renewed", token) : url, init);
    latestToken = isRenewed ? "renewed" : token;
    Object.assign(deployment, { hasEnded: false, lastSequence: Infinity });
    if (hasTrackChange) {
      Object.assign(deployment, { audioTracks: [{ name: "en", language: "en", id: "00000001" }], playlistHeaders: { "Spillway-Tracks": "audio-00000001" } });
    }
    await waitUntil(() => ["playing", "error"].includes(player.getStatus().state));
    assert.equal(player.getStatus().error?.code ?? player.getStatus().state, expected);
    assert.equal(deployment.listJoins().at(-1).pathname.includes("/revoked/"), !isRenewed);
  });
}

test("a token whose session_exp has passed is reported as expired", async (t) => {
  const { clock, startPlayer, waitUntil } = createLibraryEnvironment(t);
  await clock.tickAsync(2000);
  const player = startPlayer({ getToken: () => formatToken({ exp: 3600, session_exp: 1 }) });
  await waitUntil(() => player.getStatus().error);
  assert.equal(player.getStatus().error.code, "token_expired");
});

test("a viewer over WebTransport gets one HLS ticket before its last token expires", async (t) => {
  const { deployment, clock, workers, startPlayer, waitUntil } = createLibraryEnvironment(t);
  deployment.validToken = formatToken({ exp: 100 });
  const player = startPlayer({ transport: "webtransport", getToken: () => deployment.validToken });
  await waitUntil(() => workers.length === 1);
  deliverSegment(workers[0]);
  await clock.tickAsync(140_000);
  assert.deepEqual([player.getStatus().transport, deployment.listJoins().length], ["webtransport", 1]);
  deployment.faults = { s1: 403, s2: 403, s3: 403 };
  player.seekBehindLive(30);
  await waitUntil(() => player.getStatus().transport !== "webtransport");
  assert.equal(player.getStatus().transport, "hls");
});
