import assert from "node:assert/strict";
import { test } from "node:test";
import { CueQueue } from "../src/cues.js";

test("cues and metadata are dispatched once, also when a jump passes them, but not when a seek does", () => {
  const events = [];
  const queue = new CueQueue((_, detail) => events.push(detail.tag ?? detail.data));
  const tagLists = [[["INF", "2"]], [["EXT-X-CUE-OUT", "DURATION=4"], ["DIS"]], [["EXT-X-SPILLWAY-SKIP", "FIRST=1"]], [["EXT-X-CUE-IN"]], []];
  const fragments = tagLists.map((tagList, sn) => ({ sn, start: 2 * sn, tagList, programDateTime: 0 }));
  const advanceTo = (time) => queue.advanceTo(time, Math.floor(time / 2), fragments, Number) ?? events.splice(0);
  queue.addSamples([{ pts: 3, data: "goal" }], 0);
  queue.addSamples([{ pts: 3, data: "goal" }], 0);
  assert.deepEqual([1.9, 2, 2.5, 3.1, 9].map(advanceTo), [[], ["#EXT-X-CUE-OUT:DURATION=4"], [], ["goal"], ["#EXT-X-CUE-IN"]]);
  queue.seekTo(0);
  assert.deepEqual([0, 3.5].map(advanceTo), [[], ["#EXT-X-CUE-OUT:DURATION=4", "goal"]]);
  queue.seekTo(9);
  assert.deepEqual(advanceTo(9), []);
});

test("a date range that a playlist repeats is dispatched once", () => {
  const sequences = [];
  const queue = new CueQueue((_, { sequence }) => sequences.push(sequence));
  for (const sn of [1, 9]) {
    queue.advanceTo(2 * sn, sn, [{ sn, start: 2 * sn, tagList: [["EXT-X-DATERANGE", 'ID="break"']], programDateTime: 0 }], Number);
  }
  assert.deepEqual(sequences, [1]);
});

test("the tags of an end are dispatched once, in the last segment", () => {
  const tags = [];
  const queue = new CueQueue((_, { tag }) => tags.push(tag));
  const fragments = [0, 1].map((sn) => ({ sn, start: 2 * sn, tagList: [], programDateTime: 0 }));
  queue.addFinalTags(2, "#EXT-X-CUE-OUT:DURATION=4\n#EXT-X-CUE-IN");
  const advanceTo = (time) => queue.advanceTo(time, Math.floor(time / 2), fragments, Number) ?? tags.splice(0);
  assert.deepEqual([1, 2, 3].map(advanceTo), [[], ["#EXT-X-CUE-OUT:DURATION=4", "#EXT-X-CUE-IN"], []]);
});
