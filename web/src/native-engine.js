import { LATE_AGE_SEGMENTS } from "./hls-engine.js";
import { BASE_URL_PATTERN, buildJoinURL } from "./join.js";
import { estimateReplayWindow } from "./media.js";
import { waitForRetry } from "./wait.js";

/** @import { Placement } from "./join.js" */
/** @import { EdgeRoute } from "./route.js" */
/** @import { Context, Engine } from "./types.js" */

/** A picture that is frozen this long has lost its edge or its encoder. Before the first frame, the limit is longer. */
const FREEZE_LIMIT_MS = 2500;
const START_LIMIT_MS = 15_000;

/**
 * NativeEngine gives the join URL to a browser without hls.js. Such a browser reports neither a dead edge nor a
 * late stream, so a frozen picture fails the engine, and the player starts another.
 * @implements {Engine}
 */
export class NativeEngine {
  /** @readonly */
  transport = "native";
  #video;
  #route;
  #handleFailure;
  #isLate = false;
  #position = 0;
  /** When the playhead last moved, or undefined before the browser has the URL. @type {number | undefined} */
  #progressTime;
  #newestSequence = 0;
  /** The wall-clock time in seconds at which position 0 was live. @type {number | undefined} */
  #liveEpoch;
  #replaySeconds;

  /**
   * @param {Context} context
   * @param {{route: EdgeRoute, placement: Placement, replaySeconds: number, handleFailure: (error: unknown) => void}} source
   * @param {AbortSignal} signal
   */
  constructor(context, { route, placement, replaySeconds, handleFailure }, signal) {
    const video = (this.#video = context.video);
    this.#route = route;
    this.#handleFailure = handleFailure;
    this.#replaySeconds = replaySeconds;
    video.addEventListener("error", () => handleFailure(new Error(video.error?.message)), { signal });
    this.#waitForEncoder(placement, signal)
      .then(async () => {
        const url = buildJoinURL(context, new URL(placement.url).host, await context.tokens.getToken("hls"), replaySeconds);
        signal.throwIfAborted();
        signal.addEventListener("abort", () => {
          video.removeAttribute("src");
          video.load();
        });
        video.src = url.href;
        this.#progressTime = performance.now();
      })
      .catch((error) => signal.aborted || handleFailure(error));
  }

  /**
   * Polls a media playlist while live playback would only repeat the last segments of a stopped encoder.
   * @param {Placement} placement
   * @param {AbortSignal} signal
   */
  async #waitForEncoder(placement, signal) {
    const url = placement.playlist.split("\n").find((line) => !line.startsWith("#") && BASE_URL_PATTERN.test(line)) ?? "";
    for (;;) {
      const { headers, body } = await this.#route.fetchFile(url, { recordStart() {}, recordHeaders() {}, recordBytes() {} }, signal);
      const text = await new Blob([body]).text();
      const readTag = (/** @type {string} */ name) => Number(new RegExp(`#EXT-X-${name}:(\\d+)`).exec(text)?.[1] ?? 1);
      this.#route.targetSeconds = readTag("TARGETDURATION");
      this.#newestSequence = readTag("MEDIA-SEQUENCE") + text.split("#EXTINF").length - 2;
      const isOld = Number(headers?.get("Spillway-Age")) > LATE_AGE_SEGMENTS * this.#route.targetSeconds * 1000;
      this.#isLate = isOld && this.#replaySeconds === 0 && !text.includes("#EXT-X-ENDLIST");
      if (!this.#isLate) {
        return;
      }
      await waitForRetry(this.#route.targetSeconds * 1000, signal);
    }
  }

  getCondition() {
    return this.#route.condition ?? (this.#isLate ? "late" : undefined);
  }

  getFigures() {
    const hasPosition = this.#liveEpoch !== undefined && this.#replaySeconds > 0;
    return {
      behindLiveSeconds: hasPosition ? Date.now() / 1000 - Number(this.#liveEpoch) - this.#video.currentTime : undefined,
      replayWindowSeconds: estimateReplayWindow(this.#newestSequence, this.#route.targetSeconds),
    };
  }

  handleTick() {
    const { currentTime, paused, ended, played, readyState, HAVE_FUTURE_DATA } = this.#video;
    if (this.#progressTime === undefined) {
      return;
    }
    if (played.length > 0) {
      this.#liveEpoch ??= Date.now() / 1000 - this.#replaySeconds - currentTime;
    }
    if (currentTime !== this.#position || ended || (paused && (played.length > 0 || readyState >= HAVE_FUTURE_DATA))) {
      [this.#position, this.#progressTime] = [currentTime, performance.now()];
    } else if (performance.now() - this.#progressTime > (played.length > 0 ? FREEZE_LIMIT_MS : START_LIMIT_MS)) {
      this.#handleFailure(new Error("the picture is frozen"));
    }
  }
}
