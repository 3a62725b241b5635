import assert from "node:assert/strict";
import { test } from "node:test";
import { ViewerSource } from "../src/viewer-source.js";
import { getSharedTime } from "../src/workers/messages.js";
import { createEnvironment } from "./environment.js";

function createSource(t, video) {
  const { options, signal, clock } = createEnvironment(t);
  const worker = Object.assign(new EventTarget(), { postMessage() {} });
  globalThis.Worker = function (url) {
    return url.pathname.endsWith("viewer-worker.js") ? worker : { postMessage() {}, addEventListener() {} };
  };
  const context = { options, video, tokens: new EventTarget() };
  const source = new ViewerSource(context, assert.fail, signal);
  return { source, clock, createSuccessor: () => new ViewerSource(context, assert.fail, signal, source), postEvent: (data) => worker.dispatchEvent(new MessageEvent("message", { data })) };
}

test("a stream is late until the playhead moves again, and then ends", (t) => {
  const { source, postEvent } = createSource(t);
  const events = [{ kind: "playhead", speed: 0 }, { kind: "condition", condition: "late" }, { kind: "segment", index: 0 }, { kind: "playhead", speed: 1 }, { kind: "ended" }];
  assert.deepEqual(events.map((event) => postEvent(event) && source.getCondition()), [undefined, "late", "late", undefined, "ended"]);
});

// The picture is 1.6 s into segment 66.
for (const [name, sequences, playhead, expectedJumpTime, played = [{}]] of [
  ["a playhead within the slack", [66, 67], { sequence: 67, offsetSeconds: 0.4, hasJumped: false }, undefined],
  ["a playhead beyond the slack", [66, 67], { sequence: 67, offsetSeconds: 1, hasJumped: false }, 3],
  ["a jump over skipped segments", [66, 71], { sequence: 71, offsetSeconds: 0, hasJumped: true }, 2],
  ["a jump to a segment that has not arrived", [66], { sequence: 71, offsetSeconds: 0, hasJumped: true }, 2],
  ["a playhead that has frozen at the end up to its last frames", [66, 67], { sequence: 67, offsetSeconds: 2, hasJumped: false }, 3.5],
  ["a playhead that waits for the next segment up to the last frames", [66, 67], { sequence: 68, offsetSeconds: 0, hasJumped: false }, 3.5],
  ["a playhead that has frozen at the end without a seek back", [66], { sequence: 67, offsetSeconds: 0, hasJumped: true, slackSeconds: 0 }, undefined],
  ["a playhead just beyond the slack by its speed", [66, 67], { sequence: 67, offsetSeconds: 0.5, hasJumped: false }, undefined],
  ["that playhead by a seek before the first frame", [66, 67], { sequence: 67, offsetSeconds: 0.5, hasJumped: false }, 2.5, []],
]) {
  test(`the picture follows ${name}`, (t) => {
    const video = { currentTime: 1.6, duration: 2 * sequences.length, buffered: [], played };
    const { source, postEvent } = createSource(t, video);
    sequences.forEach((sequence, index) => postEvent({ kind: "segment", sequence, index }));
    postEvent({ kind: "playhead", time: 0, speed: 0, slackSeconds: 1, ...playhead });
    const fragments = sequences.map((_, sn) => ({ sn, start: 2 * sn, duration: 2 }));
    assert.equal(source.getTarget({ fragments, edge: video.duration }).jumpTime, expectedJumpTime);
  });
}

test("a paused picture keeps its sequence number after its segment has left the window", (t) => {
  const { source, postEvent } = createSource(t);
  for (let index = 0; index < 12; index++) {
    postEvent({ kind: "segment", sequence: 50 + index, index });
  }
  assert.equal(source.describeSegment(1)?.sequence, 51);
});

test("after the end, the live point moves only with the next stream", async (t) => {
  const { source, postEvent, clock, createSuccessor } = createSource(t);
  postEvent({ kind: "segment", sequence: 50, index: 0, playTime: getSharedTime(), startSeconds: 0 });
  postEvent({ kind: "ended" });
  createSuccessor();
  await clock.tickAsync(25_000);
  assert.equal(source.getFigures({ targetduration: 2 }).overdueSeconds, 0);
  postEvent({ kind: "segment", sequence: 55, index: 0 });
  assert.equal(source.getFigures({ targetduration: 2 }).overdueSeconds, 10);
});
