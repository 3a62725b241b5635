import assert from "node:assert/strict";
import { test } from "node:test";
import { createLibraryEnvironment, readFile } from "./library.js";

/** Makes the edges hold each request whose URL matches pattern until it is aborted, as one that waits for the origin. */
function holdRequests(deployment, pattern) {
  const fetchFile = deployment.fetch.bind(deployment);
  deployment.fetch = (url, init) => (pattern.test(url) ? new Promise((_, reject) => init.signal.addEventListener("abort", () => reject(init.signal.reason))) : fetchFile(url, init));
}

const listFailoverReasons = ({ notice }) => notice.filter(({ kind }) => kind === "failover").map(({ reason }) => reason);

test("a late stream that resumes with gaps causes no join", async (t) => {
  const { deployment, video, clock, events, startPlayer, waitForEngine, loadPlaylist } = createLibraryEnvironment(t);
  Object.assign(deployment, { lastSequence: 100, getTags: (sequence) => (sequence > 100 ? "#EXT-X-GAP\n" : "") });
  const player = startPlayer();
  const { hls } = await waitForEngine();
  async function reloadPlaylists(count) {
    for (let index = 0; index < count; index++) {
      await loadPlaylist(hls);
      await clock.tickAsync(500);
    }
  }
  await reloadPlaylists(8);
  video.isFrozen = true;
  await reloadPlaylists(16);
  assert.deepEqual([player.getStatus().state, listFailoverReasons(events)], ["late", []]);
  deployment.lastSequence = Infinity;
  await reloadPlaylists(6);
  assert.deepEqual(listFailoverReasons(events), []);
  // An engine that stays frozen although media has returned is still replaced.
  deployment.getTags = () => "";
  await reloadPlaylists(1);
  await clock.tickAsync(3500);
  assert.deepEqual(listFailoverReasons(events), ["the picture is frozen"]);
});

test("a selected track that does not arrive is reported within 5 s", async (t) => {
  const { deployment, clock, events, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  const player = startPlayer({ replaySeconds: 40 });
  const { hls, sequence } = await waitForEngine();
  holdRequests(deployment, /\/subtitles-/);
  readFile(hls, { url: `https://e1/hls/first/subtitles-00000001/${sequence}.vtt` });
  await clock.tickAsync(5500);
  assert.deepEqual([player.getStatus().state, events.notice], ["playing", [{ kind: "track", track: "subtitles" }]]);
});

test("a replay does not take an edge that waits for the origin for a hung one", async (t) => {
  const { deployment, clock, events, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  startPlayer({ replaySeconds: 40 });
  const { hls, sequence } = await waitForEngine();
  holdRequests(deployment, /\.ts$/);
  readFile(hls, { url: `https://e1/hls/first/0/${sequence + 1}.ts` });
  await clock.tickAsync(3000);
  assert.deepEqual(listFailoverReasons(events), []);
  holdRequests(deployment, /\/replay\.m3u8/);
  await clock.tickAsync(2500);
  assert.deepEqual(listFailoverReasons(events), []);
});

/** Seeks to segment 81. Its stream begins at 71, with dates shifted by clockStepSeconds. The previous stream has no audio in 51 to 55. */
async function seekBeforeClockStep(t, clockStepSeconds) {
  const { deployment, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
  const formatDate = (sequence) => new Date(1000 * (1000 + 2 * sequence + (sequence >= 71 ? clockStepSeconds : 0))).toISOString();
  function getTags(sequence, directory) {
    const isGap = directory.startsWith("audio-") && sequence >= 51 && sequence <= 55;
    return `${sequence === 71 ? "#EXT-X-DISCONTINUITY\n" : ""}#EXT-X-PROGRAM-DATE-TIME:${formatDate(sequence)}\n${isGap ? "#EXT-X-GAP\n" : ""}`;
  }
  Object.assign(deployment, { lastSequence: 100, audioTracks: [{ name: "English", language: "en", id: "00000001" }], getTags });
  const player = startPlayer({ replaySeconds: 10 });
  await waitForEngine();
  player.seekBehindLive(39.5);
  return { sequence: (await waitForEngine()).sequence, jumps: listJumps().map(Math.round) };
}

test("a seek ignores the audio gaps of an earlier stream with other dates", async (t) => {
  assert.deepEqual(await seekBeforeClockStep(t, 0), { sequence: 81, jumps: [] });
});

test("a seek ignores the audio gaps of an earlier stream with the same dates", async (t) => {
  assert.deepEqual(await seekBeforeClockStep(t, -60), { sequence: 81, jumps: [] });
});
