import assert from "node:assert/strict";
import { test } from "node:test";
import Hls from "hls.js";
import { parseMediaPlaylist } from "../src/playlist.js";
import { isInterrupted, TOLERANCE_SECONDS } from "../src/timeline.js";
import { createLibraryEnvironment } from "./library.js";

for (const [name, options, skippedCount, jumpCount] of [["live playback", {}, 1, 0], ["a replay", { replaySeconds: 40 }, 2, 1]]) {
  test(`${name} reports filler as a skip`, async (t) => {
    const { startPlayer, waitForEngine, events, listJumps, video } = createLibraryEnvironment(t);
    startPlayer(options);
    const { hls, sequence } = await waitForEngine();
    const filler = hls.latestLevelDetails.fragments.filter(({ sn }) => sn === sequence + 1 || sn === sequence + 2);
    filler.forEach((fragment) => (fragment.tagList = [["EXT-X-SPILLWAY-FILLER"]]));
    Object.assign(video, { currentTime: filler[0].start, duration: Infinity });
    hls.emit(Hls.Events.FRAG_CHANGED, "", { frag: filler[0] });
    assert.deepEqual(events.notice.filter(({ kind }) => kind === "skip"), [{ kind: "skip", first: sequence + 1, last: sequence + skippedCount }]);
    assert.deepEqual(listJumps().map(Math.round), Array(jumpCount).fill(4));
  });
}

test("silent filler interrupts a track only if there is another", () => {
  const parse = (tag) => parseMediaPlaylist(`#EXT-X-TARGETDURATION:2\n${`${tag}#EXTINF:2,\n1.ts\n`.repeat(3)}`, "https://e1/");
  const [filler, media] = [parse("#EXT-X-SPILLWAY-FILLER\n"), parse("")];
  assert.deepEqual([isInterrupted(filler, media, true), isInterrupted(filler, media, false), isInterrupted(filler, filler, true)], [true, false, false]);
});

for (const [name, lastFillerSequences, expectedPath] of [
  ["in another rendition if only the lowest has filler at its position", [85, 0], "1/81.ts"],
  ["at the first media of any rendition after the filler at its position", [83, 81], "1/82.ts"],
  ["in the filler at its position if that ends everywhere at once", [82, 82], "0/81.ts"],
  ["in the filler at its position if that ends first in the lowest rendition", [81, 83], "0/81.ts"],
]) {
  test(`a replay starts ${name}`, async (t) => {
    const { deployment, startPlayer, waitUntil, instances } = createLibraryEnvironment(t);
    const fetchFile = deployment.fetch.bind(deployment);
    deployment.fetch = async (url, init) => {
      const response = await fetchFile(url, init);
      const addVariant = (variant) => variant + variant.replace("BANDWIDTH=1", "BANDWIDTH=2").replace("/0/", "/1/");
      return String(url).includes("index.m3u8") ? new Response((await response.text()).replace(/#EXT-X-STREAM-INF.*\n.*\n/g, addVariant)) : response;
    };
    deployment.getTags = (sequence, directory) => (sequence >= 75 && sequence <= lastFillerSequences[Number(directory)] ? "#EXT-X-SPILLWAY-FILLER\n" : "");
    startPlayer({ replaySeconds: 40 });
    await waitUntil(() => instances.length > 0);
    const segmentPaths = deployment.requests.map(({ pathname }) => pathname.split("/").slice(-2).join("/")).filter((path) => path.endsWith(".ts"));
    assert.deepEqual(segmentPaths, [expectedPath]);
  });
}

for (const [audioSeconds, resetCount] of [[2, 1], [12, 1], [14, 0], [22, 0]]) {
  test(`a segment with 22 s of video and ${audioSeconds} s of audio resets the transmuxer ${resetCount} times`, async (t) => {
    const { startPlayer, waitForEngine } = createLibraryEnvironment(t);
    startPlayer();
    const { hls } = await waitForEngine();
    const { mock } = t.mock.method(hls.streamController, "resetTransmuxer");
    hls.emit(Hls.Events.FRAG_BUFFERED, "", { frag: { elementaryStreams: { audio: { endPTS: audioSeconds }, video: { endPTS: 22 } } } });
    assert.equal(mock.callCount(), resetCount);
  });
}

test("a live jump into a hole in the audio lands after that hole", async (t) => {
  const { startPlayer, waitForEngine, video } = createLibraryEnvironment(t);
  startPlayer();
  const { hls } = await waitForEngine();
  const { edge } = hls.latestLevelDetails;
  hls.emit(Hls.Events.FRAG_BUFFERED, "", { frag: { elementaryStreams: { audio: { endPTS: edge - 12 }, video: { endPTS: edge - 1 } } } });
  Object.assign(video, { currentTime: edge - 13, duration: Infinity, readyState: 4, paused: false, played: { length: 1 } });
  hls.emit(Hls.Events.LEVEL_LOADED, "", {});
  assert.equal(video.currentTime, edge - 1 + TOLERANCE_SECONDS);
});
