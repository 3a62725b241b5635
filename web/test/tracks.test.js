import assert from "node:assert/strict";
import { test } from "node:test";
import Hls from "hls.js";
import { createLibraryEnvironment, deliverSegment, readFile } from "./library.js";

const createTracks = (firstIndex) => ["en", "es"].map((language, index) => ({ name: `audio_${firstIndex + index}`, language, id: `0000000${firstIndex + index}` }));

test("a regional language selects the track of its primary language", async (t) => {
  const { deployment, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  deployment.audioTracks = createTracks(2);
  startPlayer({ audio: "es-MX" });
  assert.equal((await waitForEngine()).hls.config.audioPreference.name, "audio_3");
});

test("renamed tracks keep the selected language and the session", async (t) => {
  const { deployment, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  deployment.audioTracks = createTracks(2);
  const player = startPlayer();
  const { hls } = await waitForEngine();
  player.selectAudioTrack("audio_3");
  Object.assign(deployment, { audioTracks: createTracks(3), playlistHeaders: { "Spillway-Tracks": "audio-00000003,audio-00000004" } });
  readFile(hls, { url: "https://e1/hls/first/0/live.m3u8" });
  assert.equal((await waitForEngine()).hls.config.audioPreference.name, "audio_4");
  assert.equal(deployment.listJoins().at(-1).searchParams.get("ticket"), "first");
});

test("another audio track plays while the selected one has stopped", async (t) => {
  const { deployment, clock, startPlayer, waitForEngine, loadPlaylist } = createLibraryEnvironment(t);
  deployment.audioTracks = createTracks(2);
  deployment.getTags = (sequence, directory) => (directory === "audio-00000003" && sequence > 100 && sequence < 105 ? "#EXT-X-GAP\n" : "");
  startPlayer({ audio: "es" });
  const first = await waitForEngine();
  await clock.tickAsync(4000);
  const request = { url: "https://e1/hls/first/audio-00000003/live.m3u8" };
  readFile(first.hls, request).then(() => readFile(first.hls, request));
  const { hls } = await waitForEngine();
  assert.equal(hls.config.audioPreference.name, "audio_2");
  await clock.tickAsync(14_000);
  await loadPlaylist(hls);
  await clock.tickAsync(2000);
  readFile(hls, { url: "https://e1/hls/first/0/live.m3u8" });
  assert.equal((await waitForEngine()).hls.config.audioPreference.name, "audio_3");
});

test("the timestamp map of subtitles never has the offset 0", async (t) => {
  const { startPlayer, waitForEngine, waitForResult } = createLibraryEnvironment(t);
  startPlayer();
  const { hls } = await waitForEngine();
  globalThis.fetch = async () => new Response("\uFEFFWEBVTT\r\nX-TIMESTAMP-MAP=LOCAL:00:00:00.000,MPEGTS:0\r\n");
  const file = await waitForResult(readFile(hls, { url: "https://e1/hls/first/subtitles-00000001/1.vtt", responseType: "arraybuffer", frag: { type: "subtitle" } }));
  assert.match(new TextDecoder().decode(file), /MPEGTS:1\r/);
});

test("emsg boxes of any scheme raise metadata", async (t) => {
  const { clock, events, startPlayer, waitForEngine, waitForResult } = createLibraryEnvironment(t);
  startPlayer({ replaySeconds: 100 });
  const { hls } = await waitForEngine();
  const encodeNumbers = (...numbers) => numbers.flatMap((number) => [24, 16, 8, 0].map((shift) => (number >> shift) & 255));
  const encodeText = (text) => [...new TextEncoder().encode(text)];
  const bodies = [
    [encodeNumbers(0), encodeText("urn:a\0\0"), encodeNumbers(10, 5, 20, 1), 7],
    [encodeNumbers(1 << 24, 10, 0, 1510, 30, 2), encodeText("urn:b\0v\0"), 8],
    [encodeNumbers(0), encodeText("urn:truncated\0\0"), 0],
  ];
  globalThis.fetch = async () => new Response(new Uint8Array(bodies.map((body) => [encodeNumbers(body.flat().length + 8), encodeText("emsg"), body]).flat(3)));
  const frag = { type: "main", cc: 0, start: 100, elementaryStreams: {} };
  await waitForResult(readFile(hls, { url: "https://e1/hls/first/0/51.m4s", responseType: "arraybuffer", frag }));
  hls.emit(Hls.Events.INIT_PTS_FOUND, "", { timestampOffsets: [{ baseTime: 500, timescale: 10 }] });
  hls.emit(Hls.Events.FRAG_BUFFERED, "", { frag });
  await clock.tickAsync(2000);
  assert.deepEqual(events.metadata.map(({ scheme, data, time, durationSeconds }) => [scheme, ...data, time, durationSeconds]), [["urn:a", 7, 100.5, 2], ["urn:b", 8, 101, 3]]);
});

test("cues wait during a pause, and a jump raises those that no playlist has listed", async (t) => {
  const { deployment, video, clock, events, startPlayer, waitForEngine, loadPlaylist, waitUntil } = createLibraryEnvironment(t);
  deployment.getTags = (sequence) => ({ 103: "#EXT-X-CUE-OUT\n", 110: "#EXT-X-CUE-IN\n" })[sequence] ?? "";
  startPlayer();
  const { hls } = await waitForEngine();
  await clock.tickAsync(300);
  Object.assign(video, { paused: true, duration: Infinity });
  await clock.tickAsync(30_000);
  await loadPlaylist(hls);
  await clock.tickAsync(500);
  assert.deepEqual(events.cue, []);
  video.paused = false;
  await waitUntil(() => events.cue.length > 0);
  assert.deepEqual(events.cue.map(({ tag }) => tag), ["#EXT-X-CUE-OUT", "#EXT-X-CUE-IN"]);
});

test("a new engine repeats no cue", async (t) => {
  const { deployment, clock, events, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  deployment.getTags = (sequence) => (sequence === 51 ? "#EXT-X-CUE-OUT\n" : "");
  const player = startPlayer({ replaySeconds: 100 });
  await waitForEngine();
  await clock.tickAsync(300);
  player.start();
  assert.equal((await waitForEngine()).sequence, 51);
  await clock.tickAsync(300);
  assert.equal(events.cue.length, 1);
});

test("the viewer starts again below a rendition that the browser cannot decode", async (t) => {
  const { workers, startPlayer, waitUntil } = createLibraryEnvironment(t);
  globalThis.MediaSource = { isTypeSupported: (type) => !type.includes("hvc1") };
  startPlayer({ transport: "webtransport" });
  await waitUntil(() => workers.length === 1);
  const playlists = { "index.m3u8": '#EXT-X-STREAM-INF:CODECS="hvc1.1.6.L60.90,mp4a.40.2"\nmedia.m3u8\n' };
  workers[0].dispatchEvent(new MessageEvent("message", { data: { kind: "segment", index: 0, bitrate: 300_000, playlists } }));
  await waitUntil(() => workers.length === 2);
  assert.equal(workers[1].config.maxBitrate, 299_999);
});

test("the viewer waits until the selected audio track is back", async (t) => {
  const { deployment, clock, workers, startPlayer, waitForEngine, loadPlaylist, waitUntil } = createLibraryEnvironment(t);
  Object.assign(deployment, { audioTracks: createTracks(2), playlistHeaders: { "Spillway-Loss": 0.05 } });
  deployment.getTags = (sequence, directory) => (directory === "audio-00000003" && sequence < 102 ? "#EXT-X-GAP\n" : "");
  startPlayer({ audio: "es" });
  const { hls } = await waitForEngine();
  await clock.tickAsync(14_000);
  assert.equal(workers.length, 0);
  await loadPlaylist(hls);
  await clock.tickAsync(2000);
  readFile(hls, { url: "https://e1/hls/first/0/live.m3u8" });
  await waitUntil(() => workers.length === 1);
});

test("metadata at the first frame of the next stream is raised", async (t) => {
  const { deployment, video, clock, events, startPlayer, waitForEngine } = createLibraryEnvironment(t);
  Object.assign(deployment, { hasEnded: true, lastSequence: 100 });
  startPlayer({ replaySeconds: 40 });
  await waitForEngine();
  Object.assign(deployment, { hasEnded: false, lastSequence: Infinity });
  await clock.tickAsync(40_000);
  video.ended = true;
  const { hls } = await waitForEngine();
  hls.emit(Hls.Events.FRAG_PARSING_METADATA, "", { samples: [{ type: "id3", pts: hls.config.startPosition }] });
  await clock.tickAsync(1000);
  assert.equal(events.metadata.length, 1);
});

test("the viewer starts again with the lowest rendition's codecs after the decoder has failed", async (t) => {
  const { workers, instances, startPlayer, waitUntil } = createLibraryEnvironment(t);
  startPlayer({ transport: "webtransport" });
  await waitUntil(() => workers.length === 1);
  deliverSegment(workers[0]);
  await waitUntil(() => instances.length === 1);
  instances[0].emit(Hls.Events.ERROR, "", { type: "mediaError", details: "bufferAppendingError", fatal: false, error: new Error("unsupported codec") });
  await waitUntil(() => workers.length === 2);
  assert.deepEqual(workers.map(({ config }) => config.keepsCodecs), [false, true]);
});

test("the viewer starts once another track is selected instead of a stopped one", async (t) => {
  const { deployment, workers, startPlayer, waitForEngine, waitUntil } = createLibraryEnvironment(t);
  Object.assign(deployment, { audioTracks: createTracks(2), playlistHeaders: { "Spillway-Loss": 0.05 } });
  deployment.getTags = (_, directory) => (directory === "audio-00000003" ? "#EXT-X-GAP\n" : "");
  const player = startPlayer({ audio: "es" });
  await waitForEngine();
  player.selectAudioTrack(deployment.audioTracks[0].name);
  await waitUntil(() => workers.length === 1);
});
