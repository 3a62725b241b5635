import assert from "node:assert/strict";
import { test } from "node:test";
import { createLibraryEnvironment, readFile } from "./library.js";

test("a replay continues at the start of the next stream", async (t) => {
  const { deployment, video, clock, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  Object.assign(deployment, { hasEnded: true, lastSequence: 100 });
  const player = startPlayer({ replaySeconds: 40 });
  await waitForEngine();
  Object.assign(deployment, { hasEnded: false, lastSequence: Infinity });
  await clock.tickAsync(40_000);
  video.ended = true;
  assert.deepEqual([(await waitForEngine()).sequence, player.getStatus().isLive], [101, false]);
});

test("a replay plays up to a change of the tracks, and continues there", async (t) => {
  const { deployment, video, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
  deployment.getTags = (sequence) => (sequence === 95 ? "#EXT-X-DISCONTINUITY\n" : "");
  deployment.playlistHeaders = { "Spillway-Tracks": "audio-0123abcd" };
  const player = startPlayer({ replaySeconds: 16 });
  assert.equal((await waitForEngine()).hls.latestLevelDetails.endSN, 94);
  assert.equal(Math.round(player.getStatus().behindLiveSeconds), 16);
  video.ended = true;
  assert.deepEqual([(await waitForEngine()).sequence, listJumps()], [95, []]);
});

for (const startsAgain of [true, false]) {
  test(`a live picture that was paused across an end jumps with a notice, startsAgain=${startsAgain}`, async (t) => {
    const { deployment, video, clock, startPlayer, waitForEngine, loadPlaylist, listJumps } = createLibraryEnvironment(t);
    startPlayer();
    const { hls } = await waitForEngine();
    await clock.tickAsync(200);
    Object.assign(video, { paused: true, duration: Infinity });
    await clock.tickAsync(20_000);
    Object.assign(deployment, { hasEnded: true, lastSequence: 110 });
    await loadPlaylist(hls);
    Object.assign(deployment, startsAgain ? { hasEnded: false, lastSequence: Infinity } : {});
    await clock.tickAsync(20_000);
    Object.assign(video, { paused: false }).dispatchEvent(new Event("play"));
    await clock.tickAsync(500);
    const seconds = listJumps().reduce((a, b) => a + b, 0);
    assert.ok(Math.abs(seconds - (startsAgain ? 40 : 20)) < 2, `the notices cover ${seconds} s`);
  });
}

test("with keepsPosition, a pause of a minute resumes at its position and behind the live point", async (t) => {
  const { video, clock, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
  const player = startPlayer({ keepsPosition: true });
  await waitForEngine();
  await clock.tickAsync(200);
  const { sequence } = player.getStatus();
  video.paused = true;
  assert.equal((await waitForEngine()).sequence, sequence);
  await clock.tickAsync(60_000);
  assert.deepEqual([player.getStatus().isLive, player.getStatus().sequence, video.autoplay, listJumps()], [false, sequence, false, []]);
});

test("a return to live ends the replay of an ended stream", async (t) => {
  const { deployment, video, clock, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  Object.assign(deployment, { hasEnded: true, lastSequence: 100 });
  const player = startPlayer({ replaySeconds: 40 });
  await waitForEngine();
  player.returnToLive();
  await clock.tickAsync(1000);
  assert.deepEqual([player.getStatus().state, video.src], ["ended", ""]);
});

test("a return to live cancels a refused rewind", async (t) => {
  const { deployment, clock, startPlayer, waitForEngine, waitUntil } = createLibraryEnvironment(t);
  const player = startPlayer();
  await waitForEngine();
  deployment.faults = { e1: 429, e2: 429, s1: 503, s2: 503, s3: 503 };
  player.seekBehindLive(30);
  await waitUntil(() => player.getStatus().state === "refused");
  player.returnToLive();
  await clock.tickAsync(1000);
  assert.equal(player.getStatus().state, "playing");
});

test("hls.js recovers at the start position, and leaves a playing replay alone", async (t) => {
  const { video, clock, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  video.isFrozen = true;
  startPlayer({ replaySeconds: 80 });
  const { hls } = await waitForEngine();
  Object.defineProperty(hls.latencyController, "liveSyncPosition", { value: 194 });
  assert.equal(hls.liveSyncPosition, 120);
  video.isFrozen = false;
  await clock.tickAsync(200);
  assert.equal(hls.liveSyncPosition, null);
});

test("hls.js returns only a live picture that plays to the live point", async (t) => {
  const { video, clock, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  startPlayer();
  const { hls } = await waitForEngine();
  Object.defineProperty(hls.latencyController, "liveSyncPosition", { value: 194 });
  await clock.tickAsync(200);
  assert.equal(hls.liveSyncPosition, 194);
  video.paused = true;
  assert.equal(hls.liveSyncPosition, null);
});

test("a failing key server is not reported as a slow link", async (t) => {
  const { video, clock, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  video.isFrozen = true;
  const player = startPlayer({ fetchKey: async () => new Response("", { status: 500 }) });
  await readFile((await waitForEngine()).hls, { type: "key" });
  await clock.tickAsync(4000);
  assert.equal(player.getStatus().state, "unreachable");
});

test("hls.js gets no other start position from a playlist", async (t) => {
  const { deployment, startPlayer, waitForEngine, waitForResult } = createLibraryEnvironment(t);
  deployment.getTags = (sequence) => (sequence === 1 ? "#EXT-X-START:TIME-OFFSET=-6\n" : "");
  startPlayer({ replaySeconds: 80 });
  assert.doesNotMatch(await waitForResult(readFile((await waitForEngine()).hls, { url: "https://e1/hls/first/0/replay.m3u8" })), /EXT-X-START/);
});

test("another rendition's playlist expires once it ends within the buffer of a replay", async (t) => {
  const { startPlayer, waitForEngine, loadPlaylist } = createLibraryEnvironment(t);
  startPlayer({ replaySeconds: 40 });
  const { hls } = await waitForEngine();
  Object.defineProperty(hls, "levels", { value: [82, 95].map((endSN) => ({ attrs: {}, details: { live: true, expired: false, endSN, edge: 2 * endSN } })) });
  await loadPlaylist(hls);
  assert.deepEqual(hls.levels.map(({ details }) => details.expired), [true, false]);
});

test("another rendition's playlist is discarded once it does not overlap the current one", async (t) => {
  const { startPlayer, waitForEngine, loadPlaylist } = createLibraryEnvironment(t);
  startPlayer();
  const { hls } = await waitForEngine();
  const { startSN } = hls.latestLevelDetails;
  Object.defineProperty(hls, "levels", { value: [startSN - 1, startSN + 2].map((endSN) => ({ attrs: {}, details: { live: true, endSN } })) });
  await loadPlaylist(hls);
  assert.deepEqual(hls.levels.map(({ details }) => details?.endSN), [undefined, startSN + 2]);
});

test("the replay window covers segments that are longer than their target duration", async (t) => {
  const { deployment, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  deployment.playlistHeaders = { "Spillway-End": 240_000 };
  const player = startPlayer();
  await waitForEngine();
  assert.equal(player.getStatus().replayWindowSeconds, 240);
});

for (const delaysMs of [[7000, 7000], [600_000, 100]]) {
  test(`a key arrives from a server that answers its requests after ${delaysMs} ms`, async (t) => {
    const { startPlayer, waitForEngine, waitForResult } = createLibraryEnvironment(t);
    const [key, remainingDelaysMs] = [new ArrayBuffer(16), [...delaysMs]];
    startPlayer({ fetchKey: (_, { signal }) => new Promise((resolve, reject) => {
      setTimeout(resolve, remainingDelaysMs.shift(), { status: 200, arrayBuffer: () => key });
      signal.addEventListener("abort", reject);
    }) });
    const [{ hls }, startTime] = [await waitForEngine(), performance.now()];
    assert.equal(await waitForResult(readFile(hls, { type: "key", responseType: "arraybuffer" })), key);
    assert.ok(performance.now() - startTime < 8000);
  });
}

test("a series of seeks starts few sources, and ends at the last position", async (t) => {
  const { clock, instances, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  const player = startPlayer({ replaySeconds: 190 });
  await waitForEngine();
  for (let count = 0; count < 25; count++) {
    player.seekBehindLive(185 - 5 * count);
    assert.ok(Math.abs(player.getStatus().behindLiveSeconds - (185 - 5 * count)) < 0.001);
    await clock.tickAsync(1000);
  }
  assert.ok(instances.length <= 8, `${instances.length} engines`);
  instances.length = 0;
  player.seekBehindLive(60);
  const { sequence } = await waitForEngine();
  assert.ok(Math.abs(sequence - (100 + (26 - 60) / 2)) <= 2, `segment ${sequence}`);
});

test("a seek backwards on the element starts a replay after the stream has ended", async (t) => {
  const { deployment, video, clock, startPlayer, waitForEngine, loadPlaylist } = createLibraryEnvironment(t);
  const player = startPlayer();
  const { hls } = await waitForEngine();
  Object.assign(deployment, { hasEnded: true, lastSequence: 100 });
  Object.assign(video, { currentTime: (await loadPlaylist(hls)).edge, ended: true });
  await clock.tickAsync(3000);
  Object.assign(video, { currentTime: video.currentTime - 9, ended: false, seeking: true }).dispatchEvent(new Event("seeking"));
  assert.equal(player.getStatus().isLive, false);
  assert.equal((await waitForEngine()).sequence, 96);
});

test("a gap of 1 ms is no skip", async (t) => {
  const { clock, events, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  startPlayer();
  const { hls } = await waitForEngine();
  for (const [sn, seconds] of [[101, "0.001"], [102, "2.000"]]) {
    hls.emit("hlsError", "", { details: "fragGap", frag: { type: "main", sn, duration: 0.04, tagList: [["GAP"], ["INF", seconds]] } });
  }
  await clock.tickAsync(1);
  assert.deepEqual(events.notice.filter(({ kind }) => kind === "skip"), [{ kind: "skip", first: 102, last: 102 }]);
});

test("a replay's buffer continues across a gap, but not across other holes", async (t) => {
  const { video, clock, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  startPlayer({ replaySeconds: 40 });
  const { hls, sequence } = await waitForEngine();
  const [details, defaultSeconds] = [hls.latestLevelDetails, hls.config.maxBufferHole];
  const missing = details.fragments.find(({ sn }) => sn === sequence + 2);
  Object.defineProperty(hls, "levels", { value: [{ details }] });
  video.buffered = { length: 2, start: (index) => [0, missing.end][index], end: (index) => [missing.start, missing.end + 2][index] };
  await clock.tickAsync(200);
  assert.equal(hls.config.maxBufferHole, defaultSeconds);
  missing.gap = true;
  await clock.tickAsync(200);
  assert.ok(hls.config.maxBufferHole > missing.duration);
  assert.equal(hls.config.maxMaxBufferLength, 6 + missing.duration);
  await clock.tickAsync(7000);
  assert.equal(hls.config.maxBufferHole, defaultSeconds);
});

test("a jump includes the time that hls.js omits between two distant playlists", async (t) => {
  const { deployment, video, clock, startPlayer, waitForEngine, loadPlaylist, listJumps } = createLibraryEnvironment(t);
  deployment.getTags = (sequence) => `#EXT-X-PROGRAM-DATE-TIME:${new Date(2000 * sequence).toISOString()}\n`;
  startPlayer();
  const { hls } = await waitForEngine();
  await clock.tickAsync(200);
  Object.assign(video, { paused: true, duration: Infinity });
  await clock.tickAsync(120_000);
  // The next playlist begins 100 s too early.
  hls.firstSequence += 50;
  await loadPlaylist(hls);
  video.paused = false;
  await clock.tickAsync(200);
  assert.deepEqual(listJumps().map((seconds) => Math.round(seconds / 10)), [12]);
});
