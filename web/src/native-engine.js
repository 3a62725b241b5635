import { buildJoinURL } from "./join.js";

/** @import { Context, Engine, Playback, Start } from "./types.js" */

/** The browser starts at a segment's beginning, so its position is known only this well. */
const MAX_END_ERROR_SECONDS = 4;

/**
 * NativeEngine gives the join URL to a browser without hls.js. Such a browser reports neither
 * a dead edge nor a late stream, so it relies on the watchdog, whose next source finds the cause.
 * @implements {Engine}
 */
export class NativeEngine {
  /** @readonly */
  transport = "native";
  #context;
  #source;
  #start;
  #openTime = performance.now();
  #isLive;
  /** @type {number | undefined} The element's time at the start position. */
  #firstTime;

  /**
   * @param {Context} context
   * @param {{playback: Playback, start: Start}} input
   * @param {AbortSignal} signal
   */
  constructor(context, { playback: { source, handleFailure }, start }, signal) {
    const { video, tokens, isLive } = context;
    this.#context = context;
    this.#source = source;
    this.#start = start;
    this.#isLive = isLive;
    video.addEventListener("error", () => handleFailure(new Error(video.error?.message)), { signal });
    signal.addEventListener("abort", () => {
      video.removeAttribute("src");
      video.load();
    });
    const replay = !isLive && `${Math.floor((start.timeline.edge - start.time + (start.timeline.live ? 0 : (source.getFigures().overdueSeconds ?? 0))) * 1000)}ms`;
    tokens.getToken("hls").then((token) => signal.aborted || (video.src = buildJoinURL(context, new URL(start.url).host, token, { replay }).href), handleFailure);
  }

  /** Returns the picture's time on the timeline of the first playlist. In live playback, the browser has chosen an unknown start. */
  #getReplayTime() {
    const { currentTime, played } = this.#context.video;
    this.#firstTime ??= played.length > 0 ? played.start(0) : undefined;
    return this.#isLive ? undefined : this.#start.time + currentTime - (this.#firstTime ?? currentTime);
  }

  getPosition() {
    const offsetSeconds = this.#getReplayTime();
    return offsetSeconds === undefined ? undefined : { sequence: this.#start.timeline.fragments[0].sn, offsetSeconds };
  }

  /** The browser's replay ends with its stream, whose end the first playlist has as a gap before a discontinuity. */
  getLastSequence() {
    const { timeline: { fragments }, time } = this.#start;
    const end = this.#isLive || !this.#context.video.ended ? undefined : fragments.find(({ start, gap, cc }, index) => start > time && gap && fragments[index + 1] && fragments[index + 1].cc !== cc && start > Number(this.#getReplayTime()) - MAX_END_ERROR_SECONDS);
    return end && end.sn - 1;
  }

  getFigures() {
    const [time, { edge, live }] = [this.#getReplayTime(), this.#start.timeline];
    const livePoint = live ? edge + (performance.now() - this.#openTime) / 1000 : edge;
    return { behindLiveSeconds: time === undefined ? undefined : livePoint - time, replayWindowSeconds: this.#source.getFigures().replayWindowSeconds };
  }
}
