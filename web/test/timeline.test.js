import assert from "node:assert/strict";
import { test } from "node:test";
import { findTrack, parseMediaPlaylist } from "../src/playlist.js";
import { chooseLiveStart, chooseSpeed, convertTime, findGapEnd, findPlayableStart, getLiveTarget, isInterrupted, locatePosition } from "../src/timeline.js";
import { createRandom } from "./environment.js";

/** A negative duration is that of a gap. */
function createTimeline(firstSequence, durations) {
  const entries = durations.map((duration) => `${duration < 0 ? "#EXT-X-GAP\n" : ""}#EXTINF:${Math.abs(duration)},\nsegment.ts\n`);
  return parseMediaPlaylist(`#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:${firstSequence}\n${entries.join("")}`, "https://edge.example/");
}

test("a position names the same media in every playlist", () => {
  const durations = Array.from({ length: 50 }, createRandom(1)).map((fraction) => 1 + Math.round(4 * fraction) / 4);
  for (let first = 0; first < 20; first++) {
    const timeline = createTimeline(first + 1, durations.slice(first, first + 30));
    const { fragment, time } = findPlayableStart(timeline, locatePosition(timeline, { sequence: 25, offsetSeconds: 0.5 - durations[23] - durations[22] }));
    assert.deepEqual([fragment.sn, time - fragment.start], [23, 0.5]);
  }
});

test("playback starts neither in a gap nor outside the playlist", () => {
  const timeline = createTimeline(1, [2, -2, -2, 2, -2]);
  assert.deepEqual([-5, 1, 3, 9, 50].map((time) => findPlayableStart(timeline, time).time), [0, 1, 6, 6, 6]);
});

test("a gap ends with the first segment that any rendition has", () => {
  const timelines = [[2, -2, -2, 2, -2], [-2, -2, 2, -2, -2], [2]].map((durations) => createTimeline(1, durations));
  assert.deepEqual([-1, 1, 3, 5, 7, 9].map((time) => Math.round(findGapEnd(timelines, time))), [0, 0, 4, 0, 0, 0]);
});

test("a track that has drifted is aligned by the dates near the position", () => {
  const [video, audio] = [[0, 2, 10, 12], [0, 10.5, 12.5]].map((seconds) => ({
    fragments: seconds.map((second, index) => ({ start: 2 * index, duration: 2, programDateTime: 1000 * second })),
  }));
  assert.deepEqual([1, 7].map((time) => convertTime(video, audio, time)), [1, 4.5]);
});

test("a live start keeps the lag limit, and has half a segment before the next", () => {
  const timeline = createTimeline(1, Array(6).fill(2));
  for (let age = 0; age < 2; age += 0.05) {
    const time = chooseLiveStart(timeline, age);
    assert.ok(timeline.edge - time + age <= 5.2 + 1e-9 && time % 2 <= 1, `age ${age} gives the start ${time}`);
  }
});

test("from any buffer, a new viewer's margin returns within 45 s and without a jump", () => {
  for (let bufferSeconds = 0; bufferSeconds < 3.9; bufferSeconds += 0.1) {
    // Time 0 is just before a save.
    let [currentTime, margin] = [10 - bufferSeconds, Infinity];
    for (let step = 0; step < 900; step++) {
      const timeline = createTimeline(1, Array(6 + Math.floor(step / 20)).fill(2));
      const target = getLiveTarget(timeline, (step % 20) / 10, { currentTime, buffered: [] });
      assert.equal(target.jumpTime, undefined);
      currentTime += chooseSpeed(target, currentTime) / 10;
      if (step >= 430) {
        assert.equal(chooseSpeed(target, currentTime - 0.1), 1);
        margin = Math.min(margin, timeline.edge - currentTime);
      }
    }
    assert.ok(margin > 3.1, `a buffer of ${bufferSeconds} s became ${margin} s, expected 3.2 s`);
  }
});

test("a picture past the lag limit jumps into its buffer, or else to the newest segment", () => {
  const timeline = createTimeline(1, Array(6).fill(2));
  const getJumpTime = (bufferEnd) => getLiveTarget(timeline, 0, { currentTime: 5, buffered: { length: 1, start: () => 0, end: () => bufferEnd } }).jumpTime;
  assert.deepEqual([getJumpTime(12), getJumpTime(6)], [6.8, 10]);
});

test("a track is found by name or language in any letter case", () => {
  const multivariant = [
    '#EXT-X-MEDIA:TYPE=AUDIO,NAME="Home, radio",LANGUAGE="es",URI="a"',
    '#EXT-X-MEDIA:TYPE=AUDIO,NAME="audio_4",LANGUAGE="en",DEFAULT=YES,URI="b"',
    '#EXT-X-MEDIA:TYPE=SUBTITLES,NAME="text",ASSOC-LANGUAGE="es",LANGUAGE="en",URI="c"',
  ].join("\n");
  const requests = [["audio", "home, RADIO"], ["audio", "ES"], ["audio", "fr"], ["subtitles", "en"], ["subtitles", "es"], ["subtitles", ""]];
  assert.deepEqual(requests.map(([kind, name]) => findTrack(multivariant, kind, name)?.uri), ["a", "a", "b", "c", undefined, undefined]);
});

test("a target duration far above the usual segment does not enlarge the lag", () => {
  const measurePeakLag = (durations) => {
    const timeline = { ...createTimeline(1, durations), targetduration: 4 };
    return (timeline.edge - getLiveTarget(timeline, 0, { currentTime: timeline.edge }).time).toFixed(1);
  };
  assert.deepEqual([[2, 1.4, 2.9, 2, 1.9, 2], [4, 2, 2, 1.8, 2, 2], [4, 4, 0.2, 4, 4, 4]].map(measurePeakLag), ["5.2", "6.0", "10.4"]);
});

test("audio gaps that are newer than the video's playlist are no interruption", () => {
  const addDates = (timeline) => ({ ...timeline, fragments: timeline.fragments.map(({ start, duration, gap }) => ({ start, duration, gap, programDateTime: 1000 * start })) });
  const audioTimeline = addDates(createTimeline(1, [2, 2, -2, -2]));
  assert.deepEqual([[2, 2], [2, 2, 2]].map((durations) => isInterrupted(audioTimeline, addDates(createTimeline(1, durations)))), [false, true]);
});
