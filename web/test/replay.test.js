import assert from "node:assert/strict";
import { test } from "node:test";
import Hls from "hls.js";
import { createLibraryEnvironment, setStart } from "./library.js";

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
  return environment;
}

test("expected failure replay-freezes-before-final-gaps: a replay passes the gaps before another stream as soon as it reaches them", async (t) => {
  const { instances, clock } = await replayBeforeGaps(t, 92);
  await clock.tickAsync(6300);
  assert.equal(instances.length, 0, "the bug did not show; if it is fixed, invert this assertion and remove the known issue in README.md");
});

test("expected failure replay-empties-buffer-between-streams: a replay requests the next stream before its buffer is empty", async (t) => {
  const { deployment, clock } = await replayBeforeGaps(t, 85);
  await clock.tickAsync(5500);
  const isRequested = deployment.requests.some(({ pathname }) => pathname.endsWith("/85.ts"));
  assert.ok(!isRequested, "the bug did not show; if it is fixed, invert this assertion and remove the known issue in README.md");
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
