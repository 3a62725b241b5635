import assert from "node:assert/strict";
import { test } from "node:test";
import { PlaybackError, Player } from "../src/index.js";
import { createEnvironment, createRandom, TARGET_SECONDS } from "./environment.js";

const SILENCE_LIMIT_MS = 5000;
const SILENT_STATES = ["joining", "buffering", "playing"];

function startPlayer(environment, options) {
  const player = new Player(environment.video, { ...environment.options, ...options });
  const notices = [];
  player.addEventListener("notice", ({ detail }) => notices.push(detail));
  environment.signal.addEventListener("abort", () => player.destroy());
  return { ...environment, player, notices, waitForState: (state) => environment.waitUntil(() => player.getStatus().state === state) };
}

/** Returns the position on the channel's timeline, in seconds, at which the element's new src starts. */
function getReplayStart({ video, deployment }) {
  return deployment.getNewestSequence() * TARGET_SECONDS - parseInt(new URL(video.src).searchParams.get("replay")) / 1000;
}

test("a picture that freezes without a cause is reported and joins again", async (t) => {
  const { video, deployment, notices, waitForState, waitUntil } = startPlayer(createEnvironment(t));
  await waitForState("playing");
  await waitUntil(() => video.currentTime > 1);
  video.isFrozen = true;
  assert.ok((await waitForState("slow")) + (await waitUntil(() => deployment.listJoins().length === 2)) < SILENCE_LIMIT_MS);
  assert.deepEqual(notices, [{ kind: "failover", reason: "the picture is frozen" }]);
  video.isFrozen = false;
  await waitForState("playing");
});

test("a start that has too little data for autoplay is no pause", async (t) => {
  const { video, waitForState, waitUntil } = startPlayer(createEnvironment(t));
  video.isFrozen = true;
  await waitUntil(() => video.src);
  video.readyState = video.HAVE_FUTURE_DATA;
  assert.ok((await waitForState("slow")) < SILENCE_LIMIT_MS);
});

test("restarts of a picture that never starts back off", async (t) => {
  const { video, deployment, clock } = startPlayer(createEnvironment(t));
  video.isFrozen = true;
  await clock.tickAsync(60_000);
  assert.equal(deployment.listJoins().length, 4);
});

test("a pause causes no join, and a stopped encoder only one", async (t) => {
  const { player, video, deployment, clock, waitForState } = startPlayer(createEnvironment(t));
  await waitForState("playing");
  video.paused = true;
  await clock.tickAsync(60_000);
  assert.equal(deployment.listJoins().length, 1);
  [deployment.lastSequence, video.paused, video.isFrozen] = [deployment.getNewestSequence(), false, true];
  await clock.tickAsync(120_000);
  assert.deepEqual([player.getStatus().state, deployment.listJoins().length], ["late", 2]);
});

test("an ended channel plays nothing until it starts again", async (t) => {
  const environment = createEnvironment(t);
  Object.assign(environment.deployment, { hasEnded: true, lastSequence: 100 });
  const { player, video, deployment, clock, waitForState } = startPlayer(environment);
  for (let count = 0; count < 2; count++) {
    await waitForState("ended");
    const { src } = video;
    await clock.tickAsync(30_000);
    assert.deepEqual([player.getStatus().state, video.src], ["ended", count === 0 ? "" : src]);
    Object.assign(deployment, { hasEnded: false, lastSequence: Infinity });
    assert.ok((await waitForState("playing")) < SILENCE_LIMIT_MS);
    await clock.tickAsync(1000);
    Object.assign(deployment, { hasEnded: true, lastSequence: deployment.getNewestSequence() });
    Object.assign(video, { ended: true, paused: true }).dispatchEvent(new Event("ended"));
  }
});

test("quick seeks add up, need no steering node, and keep the picture while they wait", async (t) => {
  const environment = startPlayer(createEnvironment(t), { replaySeconds: 60 });
  const { player, video, deployment, clock, waitUntil } = environment;
  await waitUntil(() => video.src);
  const firstStart = getReplayStart(environment);
  await clock.tickAsync(10_000);
  const [expectedStart, { src }] = [firstStart + video.currentTime - 60, video];
  deployment.faults = { s1: "hung", s2: "hung", s3: "hung", e1: "hung" };
  player.seekBehindLive(player.getStatus().behindLiveSeconds + 30);
  player.seekBehindLive(player.getStatus().behindLiveSeconds + 30);
  await clock.tickAsync(1500);
  assert.equal(video.src, src);
  await waitUntil(() => video.src && video.src !== src);
  assert.ok(Math.abs(getReplayStart(environment) - expectedStart) < 0.01, `the replay starts at ${getReplayStart(environment)}, expected ${expectedStart}`);
});

test("a seek keeps its position through an outage of every server", async (t) => {
  const environment = startPlayer(createEnvironment(t), { replaySeconds: 60 });
  const { player, video, deployment, clock, waitUntil } = environment;
  await waitUntil(() => video.src);
  const firstStart = getReplayStart(environment);
  await clock.tickAsync(1000);
  const [expectedStart, { src }] = [firstStart + video.currentTime - 30, video];
  deployment.faults = Object.fromEntries(["s1", "s2", "s3", "e1", "e2"].map((host) => [host, "dead"]));
  player.seekBehindLive(player.getStatus().behindLiveSeconds + 30);
  await clock.tickAsync(40_000);
  deployment.faults = {};
  await waitUntil(() => video.src && video.src !== src);
  assert.ok(Math.abs(getReplayStart(environment) - expectedStart) <= TARGET_SECONDS + 0.01, `the replay starts at ${getReplayStart(environment)}, expected ${expectedStart}`);
});

test("an error of getToken ends playback with its code, and start tries again", async (t) => {
  let isSignedIn = false;
  const getToken = () => (isSignedIn ? "first" : Promise.reject(new PlaybackError("sign_in_required", "status 401")));
  const { player, waitForState } = startPlayer(createEnvironment(t), { getToken });
  await waitForState("error");
  assert.equal(player.getStatus().error.code, "sign_in_required");
  isSignedIn = true;
  player.start();
  await waitForState("playing");
});

for (let seed = 1; seed <= 25; seed++) {
  test(`random operations and faults cause no silent stall, seed ${seed}`, async (t) => {
    const { player, video, deployment, clock, waitUntil } = startPlayer(createEnvironment(t));
    const random = createRandom(seed);
    t.mock.method(Math, "random", createRandom(seed + 1000));
    const choose = (values) => values[Math.floor(random() * values.length)];
    const operations = [
      () => (deployment.faults[choose(["s1", "s2", "s3", "e1", "e2", "e3"])] = choose(["hung", "dead", 429])),
      () => (deployment.faults = {}),
      () => (video.isFrozen = !video.isFrozen),
      () => (deployment.lastSequence = choose([deployment.getNewestSequence(), Infinity])),
      () => player.seekBehindLive(choose([0, 20, 100])),
    ];
    for (let [step, silenceMs, previousTime] = [0, 0, 0]; step < 1200; step++) {
      if (random() < 0.03) {
        choose(operations)();
      }
      await clock.tickAsync(100);
      silenceMs = video.currentTime > previousTime || !SILENT_STATES.includes(player.getStatus().state) ? 0 : silenceMs + 100;
      previousTime = video.currentTime;
      assert.ok(silenceMs < SILENCE_LIMIT_MS, `no picture and no explanation at step ${step}`);
    }
    [deployment.faults, deployment.lastSequence, video.isFrozen] = [{}, Infinity, false];
    await waitUntil(() => player.getStatus().state === "playing", 30_000);
  });
}
