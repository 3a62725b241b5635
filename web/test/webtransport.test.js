import assert from "node:assert/strict";
import { test } from "node:test";
import Hls from "hls.js";
import { createLibraryEnvironment, deliverSegment, postEvent } from "./library.js";

/** Returns the environment of a player that shows segment 100 over WebTransport. */
async function startViewer(t, options) {
  const environment = createLibraryEnvironment(t);
  const { workers, startPlayer, waitUntil } = environment;
  const player = startPlayer({ transport: "webtransport", ...options });
  await waitUntil(() => workers.length === 1);
  deliverSegment(workers[0]);
  await waitUntil(() => player.getStatus().state === "playing");
  return { ...environment, player };
}

/** Ends the stream of a viewer whose token server has failed after its start. */
async function reachHalfTime(t) {
  const environment = await startViewer(t, { getToken: () => (performance.now() < 1000 ? "first" : Promise.reject(new Error("unreachable"))) });
  const { clock, workers, video, player } = environment;
  await clock.tickAsync(1000);
  postEvent(workers[0], { kind: "ended", playlists: {} });
  video.ended = true;
  await clock.tickAsync(90_000);
  assert.equal(player.getStatus().state, "ended");
  return environment;
}

test("the viewer keeps its session for the next stream", async (t) => {
  const { deployment, workers, events, player, waitUntil } = await reachHalfTime(t);
  deliverSegment(workers[0], 102);
  await waitUntil(() => player.getStatus().state === "playing", 1000);
  const { sequence, transport } = player.getStatus();
  assert.deepEqual([sequence, transport, deployment.listJoins(), workers.map(({ isStopped }) => isStopped)], [102, "webtransport", [], [false]]);
  assert.ok(events.notice.every(({ kind }) => kind !== "failover"));
  player.destroy();
  assert.ok(workers[0].isStopped);
});

test("HLS plays the next stream if the viewer fails before it", async (t) => {
  const { workers, player, waitUntil } = await reachHalfTime(t);
  postEvent(workers[0], { kind: "condition", condition: "unreachable" });
  await waitUntil(() => player.getStatus().state === "playing", 2000);
  assert.deepEqual([player.getStatus().transport, workers[0].isStopped], ["hls", true]);
});

test("a replay at half-time ends the viewer's session", async (t) => {
  const { workers, player } = await reachHalfTime(t);
  player.seekBehindLive(30);
  assert.ok(workers[0].isStopped);
});

test("HLS plays a stream whose lowest rendition the browser cannot decode", async (t) => {
  const { clock, workers, instances, player, waitUntil } = await startViewer(t);
  const failure = { type: "mediaError", details: "bufferAddCodecError", fatal: true, error: new Error("unsupported codec") };
  instances[0].emit(Hls.Events.ERROR, "", failure);
  await waitUntil(() => workers.length === 2);
  deliverSegment(workers[1]);
  await waitUntil(() => instances.length === 2);
  instances[1].emit(Hls.Events.ERROR, "", failure);
  await clock.tickAsync(6 * 60_000);
  assert.deepEqual([player.getStatus().state, player.getStatus().transport, workers.length], ["playing", "hls", 2]);
});

test("the tags of segments that no playlist of the viewer has listed raise cues", async (t) => {
  const { deployment, video, clock, workers, instances, events } = await startViewer(t);
  deployment.getTags = (sequence) => (sequence === 101 ? "#EXT-X-CUE-IN\n" : "");
  const [hls, fragments] = [instances[0], [0, 1].map((sn) => ({ sn, start: 2 * sn, duration: 2, end: 2 * sn + 2, tagList: [] }))];
  const listFragments = (count) => hls.emit(Hls.Events.LEVEL_UPDATED, "", { details: (hls.latestLevelDetails = { fragments: fragments.slice(count - 1, count), edge: 2 * count }) });
  listFragments(1);
  hls.emit(Hls.Events.FRAG_CHANGED, "", { frag: fragments[0] });
  await clock.tickAsync(6000);
  deliverSegment(workers[0], 103, 1);
  listFragments(2);
  video.currentTime = 2;
  await clock.tickAsync(1000);
  assert.deepEqual(events.cue.map(({ tag, sequence, time }) => [tag, sequence, time]), [["#EXT-X-CUE-IN", 101, 2]]);
});
