import assert from "node:assert/strict";
import { test } from "node:test";
import { HLSSource } from "../src/hls-source.js";
import { Transfer } from "../src/loader.js";
import { TokenCache } from "../src/tokens.js";
import { createEnvironment } from "./environment.js";

const RESUME_LIMIT_MS = 5000;

/** Opens a live source. fetchSegment waits for the next segment with a blocking reload, as hls.js does. */
async function openSource(t, options, missingByteCount, roundTripMs) {
  const environment = createEnvironment(t);
  const { signal, deployment } = environment;
  deployment.missingByteCount = missingByteCount;
  deployment.roundTripMs = roundTripMs ?? deployment.roundTripMs;
  const context = { video: environment.video, options: { ...environment.options, ...options }, isLive: true, tracks: {}, reportNotice() {} };
  const source = new HLSSource({ ...context, tokens: new TokenCache(context.options, signal) }, undefined, signal);
  await environment.waitForResult(source.open({ library: Promise.resolve(true), getPosition() {} }));
  const readFile = (name) => source.readFile(`https://e1/hls/first/0/${name}`, new Transfer(), signal);
  await environment.waitForResult(readFile("live.m3u8"));
  const fetchSegment = () => {
    const sequence = deployment.getNewestSequence() + 1;
    return readFile(`live.m3u8?_HLS_msn=${sequence}`).then(() => readFile(`${sequence}.ts`));
  };
  await environment.waitForResult(fetchSegment());
  return { ...environment, source, readFile, fetchSegment };
}

for (const [name, faults, expectedEdge, expectedJoinCount] of [
  ["a dead edge", { e1: "dead" }, "e2", 1],
  ["a hung edge", { e1: "hung" }, "e2", 1],
  ["an edge without shields", { e1: "isolated" }, "e2", 1],
  ["a full edge", { e1: 429 }, "e2", 1],
  ["a silent region", { e1: "hung", e2: "hung", s1: "hung", s2: "hung" }, "e3", 4],
]) {
  test(`the next segment arrives within 5 s of ${name}`, async (t) => {
    const { source, deployment, fetchSegment, waitForResult } = await openSource(t);
    const faultTime = performance.now();
    deployment.faults = faults;
    assert.equal((await waitForResult(fetchSegment())).status, 200);
    assert.ok(performance.now() - faultTime < RESUME_LIMIT_MS, `it took ${performance.now() - faultTime} ms`);
    assert.deepEqual([source.getFigures().edge, deployment.listJoins().length], [expectedEdge, expectedJoinCount]);
  });
}

for (const missingByteCount of [0, 1]) {
  test(`the first segment comes with the join, or from the edge: ${missingByteCount} bytes are missing`, async (t) => {
    const { deployment, readFile, waitForResult } = await openSource(t, {}, missingByteCount);
    assert.equal(new TextDecoder().decode((await waitForResult(readFile("99.ts"))).body), "99.ts");
    assert.equal(deployment.requests.filter(({ pathname }) => pathname.endsWith("/99.ts")).length, missingByteCount);
  });
}

test("a track that the join did not list ends the source", async (t) => {
  const { deployment, fetchSegment, waitForResult } = await openSource(t);
  deployment.playlistHeaders = { "Spillway-Tracks": "" };
  await waitForResult(fetchSegment());
  deployment.playlistHeaders = { "Spillway-Tracks": "audio-0123abcd" };
  await assert.rejects(waitForResult(fetchSegment()), /tracks have changed/);
});

for (const [bufferSeconds, expectedDelayMs] of [[3, 900], [1, 0]]) {
  test(`with ${bufferSeconds} s of buffer, a segment waits ${expectedDelayMs} ms for its turn`, async (t) => {
    const { deployment, video, readFile, waitForResult } = await openSource(t);
    deployment.playlistHeaders = { "Spillway-Turn": 900 };
    video.buffered = { length: 1, start: () => 0, end: () => bufferSeconds };
    await waitForResult(readFile("live.m3u8"));
    const startTime = performance.now();
    await waitForResult(readFile("101.ts"));
    assert.ok(Math.abs(performance.now() - startTime - expectedDelayMs) < 100, `it took ${performance.now() - startTime} ms`);
  });
}

test("one long segment does not raise the lag limit", async (t) => {
  const { source, deployment, video, fetchSegment, waitForResult } = await openSource(t);
  deployment.playlistHeaders = { "Spillway-Target": 2 };
  await waitForResult(fetchSegment());
  video.buffered = [];
  const fragments = [{ start: 0, duration: 4 }, { start: 4, duration: 2 }, { start: 6, duration: 2 }];
  assert.equal(source.getTarget({ fragments, edge: 8, targetduration: 4, live: true }).jumpTime, 6);
});

test("a stream is late only while its edge says so", async (t) => {
  const { source, deployment, clock, fetchSegment, waitForResult } = await openSource(t);
  deployment.lastSequence = deployment.getNewestSequence();
  const segment = fetchSegment();
  await clock.tickAsync(3100);
  for (let step = 0; step < 300; step++) {
    assert.deepEqual([source.getCondition(), source.getFigures().edge], ["late", "e1"]);
    await clock.tickAsync(100);
  }
  deployment.lastSequence = Infinity;
  await waitForResult(segment);
  // An engine that has stopped loading must reach the watchdog.
  await clock.tickAsync(4100);
  assert.equal(source.getCondition(), undefined);
});

test("a session that ends with its token continues with a new one, or names the reason", async (t) => {
  let token = "first";
  const { source, deployment, fetchSegment, waitForResult } = await openSource(t, { getToken: () => token });
  token = deployment.validToken = `header.${btoa(JSON.stringify({ exp: 1 }))}.signature`;
  assert.equal((await waitForResult(fetchSegment())).status, 200);
  assert.equal(source.getFigures().edge, "e1");
  deployment.validToken = "third";
  await assert.rejects(waitForResult(fetchSegment()), { code: "token_expired" });
});

test("a region that goes silent just after the join is left within 3 s", async (t) => {
  const { signal, deployment, video, options, waitForResult } = createEnvironment(t);
  Object.assign(deployment, { missingByteCount: 0, faults: { e1: "hung", e2: "hung" } });
  const source = new HLSSource({ video, options, isLive: true, tracks: {}, reportNotice() {}, tokens: new TokenCache(options, signal) }, undefined, signal);
  await waitForResult(source.open({ library: Promise.resolve(true), getPosition() {} }));
  Object.assign(deployment.faults, { s1: "hung", s2: "hung" });
  assert.equal((await waitForResult(source.readFile("https://e1/hls/first/0/100.ts", new Transfer(), signal))).status, 200);
  assert.ok(performance.now() < 3000, `it took ${performance.now()} ms`);
});

for (const [isLive, expectedName] of [[true, "live.m3u8"], [false, "replay.m3u8"]]) {
  test(`a viewer of an ended stream on a CDN requests ${expectedName}`, async (t) => {
    const { signal, deployment, video, options, clock } = createEnvironment(t);
    Object.assign(deployment, { playlistQuery: "", lastSequence: 100, hasEnded: true });
    const source = new HLSSource({ video, options, isLive, tracks: {}, reportNotice() {}, tokens: new TokenCache(options, signal) }, undefined, signal);
    source.open({ library: Promise.resolve(false), getPosition() {} }).catch(() => {});
    await clock.tickAsync(3000);
    const names = deployment.requests.filter(({ host }) => host === "e1").map(({ pathname }) => pathname.split("/").pop());
    assert.deepEqual([...new Set(names)], [expectedName]);
  });
}

test("a viewer that has waited for the next stream keeps its session", async (t) => {
  const { source, deployment, waitForResult } = await openSource(t);
  deployment.hasEnded = true;
  setTimeout(() => (deployment.hasEnded = false), 5000);
  const { downloaded } = await waitForResult(source.open({ library: Promise.resolve(true), getPosition() {} }));
  await waitForResult(downloaded);
  const { searchParams } = deployment.requests.findLast(({ pathname }) => pathname.endsWith("index.m3u8"));
  assert.deepEqual([searchParams.get("ticket"), searchParams.get("edge")], ["first", "e1"]);
});

test("the age of the newest segment on a CDN counts from its first playlist", async (t) => {
  const { deployment, clock, video, options, signal, waitForResult } = createEnvironment(t);
  Object.assign(deployment, { playlistQuery: "", lastSequence: 100, playlistHeaders: { "Spillway-End": 200_000 } });
  const { fetch } = globalThis;
  globalThis.fetch = async (url, init) => {
    const response = await fetch(url, init);
    response.headers.delete("Spillway-Age");
    return response;
  };
  const source = new HLSSource({ video, options, isLive: true, tracks: {}, tokens: new TokenCache(options, signal) }, undefined, signal);
  await waitForResult(source.open({ library: Promise.resolve(true), getPosition() {} }));
  await clock.tickAsync(1800);
  await waitForResult(source.readFile("https://e1/hls/first/0/live.m3u8", new Transfer(), signal));
  await clock.tickAsync(1200);
  assert.equal(Math.round(source.getFigures().overdueSeconds), 1);
});

test("a live source waits for the next segment instead of repeating the newest", async (t) => {
  const { deployment, clock, video, options, signal, waitForResult } = createEnvironment(t);
  deployment.lastSequence = 100;
  const source = new HLSSource({ video, options, isLive: true, tracks: {}, tokens: new TokenCache(options, signal) }, undefined, signal);
  const opened = source.open({ library: Promise.resolve(true), getPosition: () => ({ sequence: 100, offsetSeconds: 1.99 }) });
  await clock.tickAsync(1000);
  assert.equal(source.getCondition(), "late");
  deployment.lastSequence = 101;
  const { time, timeline, downloaded } = await waitForResult(opened);
  await waitForResult(downloaded);
  assert.equal(time, timeline.fragments.find(({ sn }) => sn === 101).start);
});

test("a slow segment does not postpone the discovery of a silent region", async (t) => {
  const { deployment, clock, readFile, fetchSegment, waitForResult } = await openSource(t);
  const nextSegment = fetchSegment();
  await clock.tickAsync(800);
  await waitForResult(readFile("100.ts"));
  const [faultTime, { fetch }] = [performance.now(), globalThis];
  deployment.faults = { e1: "hung", e2: "hung", s1: "hung", s2: "hung" };
  // Each request to the other region needs a retransmission.
  globalThis.fetch = (url, init) => new Promise((resolve) => setTimeout(resolve, 400)).then(() => fetch(url, init));
  await waitForResult(nextSegment);
  assert.ok(performance.now() - faultTime < RESUME_LIMIT_MS, `it took ${performance.now() - faultTime} ms`);
});

test("a region that goes silent just after a segment is left in time on a long path", async (t) => {
  const { deployment, fetchSegment, waitForResult } = await openSource(t, {}, undefined, 300);
  const faultTime = performance.now();
  deployment.faults = { e1: "hung", e2: "hung", s1: "hung", s2: "hung" };
  await waitForResult(fetchSegment());
  assert.ok(performance.now() - faultTime < RESUME_LIMIT_MS, `it took ${performance.now() - faultTime} ms`);
});

for (const retransmissionMs of [0, 1000]) {
  test(`a silent region is left in time if the first connections waited ${retransmissionMs} ms for a retransmission`, async (t) => {
    const roundTripMs = 60;
    const { deployment, fetchSegment, waitForResult } = await openSource(t, {}, undefined, roundTripMs + retransmissionMs);
    deployment.roundTripMs = roundTripMs;
    await waitForResult(fetchSegment());
    const faultTime = performance.now();
    deployment.faults = { e1: "hung", e2: "hung", s1: "hung", s2: "hung" };
    await waitForResult(fetchSegment());
    const elapsedMs = performance.now() - faultTime;
    assert.ok(elapsedMs < RESUME_LIMIT_MS, `it took ${elapsedMs} ms`);
  });
}

test("a late stream causes no request to a backup edge", async (t) => {
  const { deployment, clock, fetchSegment } = await openSource(t);
  deployment.lastSequence = deployment.getNewestSequence();
  fetchSegment().catch(() => {});
  await clock.tickAsync(20_000);
  assert.deepEqual(deployment.requests.filter(({ host }) => host === "e2"), []);
});

test("a save just after a blocking reload has timed out is seen without a backoff", async (t) => {
  const { deployment, clock, readFile, waitForResult } = await openSource(t);
  t.mock.method(Math, "random", () => 0.99);
  deployment.lastSequence = deployment.getNewestSequence();
  const reload = readFile(`live.m3u8?_HLS_msn=${deployment.lastSequence + 1}`);
  await clock.tickAsync(6050);
  const saveTime = performance.now();
  deployment.lastSequence = Infinity;
  await waitForResult(reload);
  assert.ok(performance.now() - saveTime < 200, `it took ${performance.now() - saveTime} ms`);
});

test("gaps of all tracks are no stopped audio, even if the audio's playlist lists them first", async (t) => {
  const { deployment, clock, readFile, source, signal, waitForResult } = await openSource(t);
  const lastSequence = deployment.getNewestSequence();
  deployment.getTags = (sequence) => (sequence > lastSequence ? "#EXT-X-GAP\n" : "");
  await waitForResult(readFile("live.m3u8"));
  await clock.tickAsync(8000);
  assert.equal((await waitForResult(source.readFile("https://e1/hls/first/audio-00000001/live.m3u8", new Transfer(), signal))).status, 200);
});
