import assert from "node:assert/strict";
import { test } from "node:test";
import Hls from "hls.js";
import { createLibraryEnvironment, readFile, setStart } from "./library.js";

/** Returns details as hls.js reads it after its end, once expiredCount segments have expired. A track's numbers differ by sequenceOffset. */
function expireFragments(details, expiredCount, sequenceOffset) {
  const fragments = details.fragments.slice(expiredCount).map((fragment, index) => ({ ...fragment, sn: fragment.sn + sequenceOffset, start: 2 * index, setStart }));
  return { ...details, fragments, startSN: fragments[0].sn, endSN: fragments.at(-1).sn };
}

for (const [event, sequenceOffset] of [["LEVEL_UPDATED", 0], ["AUDIO_TRACK_UPDATED", 7], ["SUBTITLE_TRACK_UPDATED", 7]]) {
  test(`an ended playlist keeps its times after its oldest segments have expired: ${event}`, async (t) => {
    const { deployment, startPlayer, waitForEngine } = createLibraryEnvironment(t);
    Object.assign(deployment, { hasEnded: true, lastSequence: 100, getTags: (sequence) => `#EXT-X-PROGRAM-DATE-TIME:${new Date(2000 * sequence).toISOString()}\n` });
    startPlayer({ replaySeconds: 40 });
    const { hls } = await waitForEngine();
    const details = expireFragments(hls.latestLevelDetails, 5, sequenceOffset);
    hls.emit(Hls.Events[event], "", { details });
    assert.deepEqual([details.fragments[0].start, details.fragments.at(-1).start], [10, 198]);
  });
}

/** Starts a replay at segment 81. Gaps begin at 84, and another stream at nextSequence. */
async function replayBeforeGaps(t, nextSequence) {
  const environment = createLibraryEnvironment(t);
  const isGap = (sequence) => sequence >= 84 && sequence < nextSequence;
  environment.deployment.getTags = (sequence) => (isGap(sequence) ? "#EXT-X-GAP\n" : sequence === nextSequence ? "#EXT-X-DISCONTINUITY\n" : "");
  environment.startPlayer({ replaySeconds: 40 });
  const { hls, sequence } = await environment.waitForEngine();
  assert.equal(sequence, 81);
  hls.latestLevelDetails.fragments.forEach((fragment) => (fragment.gap = isGap(fragment.sn)));
  return { ...environment, hls };
}

test("a replay passes the gaps before another stream as soon as it reaches them", async (t) => {
  const { video, waitForEngine, listJumps, hls } = await replayBeforeGaps(t, 92);
  // hls.js ends the element only if the last listed segment has media.
  assert.deepEqual([hls.latestLevelDetails.endSN, hls.latestLevelDetails.live], [83, false]);
  video.ended = true;
  assert.equal((await waitForEngine()).sequence, 92);
  assert.deepEqual(listJumps(), [16]);
});

test("a replay requests the next stream before its buffer is empty", async (t) => {
  const { deployment, video, clock, waitForEngine } = await replayBeforeGaps(t, 85);
  const countRequests = () => deployment.requests.filter(({ pathname }) => pathname.endsWith("/85.ts")).length;
  await clock.tickAsync(5500);
  assert.equal(countRequests(), 1);
  video.ended = true;
  assert.deepEqual([(await waitForEngine()).sequence, countRequests()], [85, 1]);
});

test("a replay of an ended stream counts from the live point of the next one", async (t) => {
  const { deployment, startPlayer, waitForEngine, clock } = createLibraryEnvironment(t);
  Object.assign(deployment, { hasEnded: true, lastSequence: 100, playlistHeaders: { "Spillway-End": 200_000 } });
  const player = startPlayer({ replaySeconds: 100 });
  await waitForEngine();
  await clock.tickAsync(10_000);
  const before = player.getStatus();
  Object.assign(deployment, { hasEnded: false, lastSequence: 115, playlistHeaders: { "Spillway-End": 230_000 } });
  await clock.tickAsync(3000);
  const after = player.getStatus();
  assert.deepEqual([Math.round(after.behindLiveSeconds - before.behindLiveSeconds), after.replayWindowSeconds - before.replayWindowSeconds], [30 - 3, 30]);
});

test("a track that a replay loads after the next stream's start ends with the ended playlist of the video", async (t) => {
  const { deployment, startPlayer, waitForEngine, waitForResult } = createLibraryEnvironment(t);
  const audioTracks = [{ name: "English", language: "en", id: "00000001" }, { name: "Spanish", language: "es", id: "00000002" }];
  Object.assign(deployment, { hasEnded: true, lastSequence: 90, audioTracks });
  startPlayer({ replaySeconds: 100 });
  const { hls } = await waitForEngine();
  Object.assign(deployment, { hasEnded: false, lastSequence: 100, getTags: (sequence) => ({ 91: "#EXT-X-GAP\n", 92: "#EXT-X-DISCONTINUITY\n" })[sequence] ?? "" });
  const playlist = await waitForResult(readFile(hls, { type: "audioTrack", url: "https://e1/hls/first/audio-00000002/replay.m3u8" }));
  assert.match(playlist, /\n90\.ts\n#EXT-X-ENDLIST\n$/);
});

for (const [firstReplaySequence, replaySeconds, expectedJumps] of [[71, 100, [40]], [71, 1000, [140]], [71, 60, []], [1, 1000, []]]) {
  test(`a replay reports the media that its playlist omits: ${replaySeconds} s behind live, from segment ${firstReplaySequence}`, async (t) => {
    const { deployment, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
    Object.assign(deployment, { firstReplaySequence, lastSequence: 100 });
    startPlayer({ replaySeconds });
    assert.equal((await waitForEngine()).sequence, firstReplaySequence);
    assert.deepEqual(listJumps(), expectedJumps);
  });
}

test("a replay that joins again reports a jump if its position is no longer listed", async (t) => {
  const { deployment, video, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
  deployment.lastSequence = 100;
  startPlayer({ replaySeconds: 100 });
  await waitForEngine();
  [deployment.firstReplaySequence, video.isFrozen] = [71, true];
  assert.equal((await waitForEngine()).sequence, 71);
  assert.deepEqual(listJumps().map(Math.round), [40]);
});

test("a replay that continues in a playlist without the previous stream's end reports no jump", async (t) => {
  const { deployment, video, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
  Object.assign(deployment, { hasEnded: true, lastSequence: 90 });
  startPlayer({ replaySeconds: 4 });
  await waitForEngine();
  Object.assign(deployment, { hasEnded: false, lastSequence: 100, firstReplaySequence: 92 });
  video.ended = true;
  assert.equal((await waitForEngine()).sequence, 92);
  assert.deepEqual(listJumps(), []);
});

for (const [clockStepSeconds, expectedParameters] of [[0, ["1970-01-01T00:18:23.000Z", null]], [-100, [null, "103000ms"]]]) {
  test(`a replay of an earlier stream asks for its tracks by date only if that is unique: clock step of ${clockStepSeconds} s`, async (t) => {
    const { deployment, startPlayer, waitForEngine } = createLibraryEnvironment(t);
    const formatDate = (sequence) => new Date(1000 * (1000 + 2 * sequence + (sequence >= 81 ? clockStepSeconds : 0))).toISOString();
    deployment.getTags = (sequence) => `${sequence === 81 ? "#EXT-X-DISCONTINUITY\n" : ""}#EXT-X-PROGRAM-DATE-TIME:${formatDate(sequence)}\n`;
    startPlayer({ replaySeconds: 100 });
    assert.equal((await waitForEngine()).sequence, 51);
    const { searchParams } = deployment.listJoins().at(-1);
    assert.deepEqual([searchParams.get("from"), searchParams.get("replay")], expectedParameters);
  });
}

test("a track that is selected in a replay of an ended stream does not move the live point", async (t) => {
  const { deployment, startPlayer, waitForEngine, waitForResult, clock } = createLibraryEnvironment(t);
  Object.assign(deployment, { hasEnded: true, lastSequence: 100, playlistHeaders: { "Spillway-End": 200_000 } });
  const player = startPlayer({ replaySeconds: 100 });
  const { hls } = await waitForEngine();
  const getTags = (sequence) => ({ 101: "#EXT-X-GAP\n", 102: "#EXT-X-DISCONTINUITY\n" })[sequence] ?? "";
  Object.assign(deployment, { hasEnded: false, lastSequence: 115, playlistHeaders: { "Spillway-End": 230_000 }, getTags });
  await clock.tickAsync(31_000);
  const expectedSeconds = player.getStatus().replayWindowSeconds;
  assert.match(await waitForResult(readFile(hls, { url: "https://e1/hls/first/audio-00000001/replay.m3u8" })), /#EXT-X-ENDLIST/);
  assert.equal(player.getStatus().replayWindowSeconds, expectedSeconds);
});

for (const [playlistStart, isBuffered, expectedTime, expectedJumps] of [[0.2, false, 0.2, []], [20, false, 20, [20]], [20, true, 0, []], [0, false, 0, []]]) {
  test(`a replay's seek to ${isBuffered ? "buffered" : "unbuffered"} time 0 continues at ${expectedTime} s if the playlist starts at ${playlistStart} s`, async (t) => {
    const { video, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
    startPlayer({ replaySeconds: 40 });
    const { hls } = await waitForEngine();
    hls.latestLevelDetails.fragmentStart = playlistStart;
    Object.assign(video, { currentTime: 0, seeking: true, buffered: isBuffered ? { length: 1, start: () => 0, end: () => 30 } : [] });
    // The engine's correction causes the second event.
    video.dispatchEvent(new Event("seeking"));
    video.dispatchEvent(new Event("seeking"));
    assert.ok(expectedTime <= video.currentTime && video.currentTime < expectedTime + 0.1, `currentTime is ${video.currentTime}`);
    assert.deepEqual(listJumps(), expectedJumps);
  });
}

test("a replay plays the stream before a change from fMP4, and counts from the live point", async (t) => {
  const { deployment, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
  const fetchFile = deployment.fetch.bind(deployment);
  deployment.fetch = async (url, init) => {
    const isEarlier = String(url).includes("/channel-0.m3u8");
    Object.assign(deployment, isEarlier ? { firstReplaySequence: 1, lastSequence: 70, hasEnded: true } : { firstReplaySequence: 71, lastSequence: 100, hasEnded: false });
    const response = await fetchFile(url, init);
    return String(url).includes("/replay.m3u8") ? new Response((await response.text()).replace("\n", "\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n"), response) : response;
  };
  const player = startPlayer({ replaySeconds: 100 });
  assert.deepEqual([(await waitForEngine()).sequence, listJumps(), Math.round(player.getStatus().behindLiveSeconds)], [51, [], 100]);
});

test("a replay whose unbuffered position expires continues at the oldest segment, not at the live point", async (t) => {
  const { video, clock, startPlayer, waitForEngine, listJumps } = createLibraryEnvironment(t);
  startPlayer({ replaySeconds: 190 });
  const { hls } = await waitForEngine();
  hls.latestLevelDetails.fragmentStart = 14;
  await clock.tickAsync(200);
  assert.deepEqual([Math.round(video.currentTime), listJumps().map(Math.round), hls.liveSyncPosition], [14, [4], null]);
});
