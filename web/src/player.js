import { PlaybackError } from "./errors.js";
import { HLSEngine } from "./hls-engine.js";
import { loadLibrary } from "./media.js";
import { NativeEngine } from "./native-engine.js";
import { isLinkKnownAsLossy, rememberLink } from "./preference.js";
import { EdgeRoute } from "./route.js";
import { TokenCache } from "./tokens.js";
import { ViewerEngine } from "./viewer-engine.js";
import { ViewerSession } from "./viewer-session.js";
import { deriveController, waitForRetry } from "./wait.js";

/** @import { Context, Engine, Notice, Options, State, Status } from "./types.js" */

const TICK_INTERVAL_MS = 100;
const WORKER_START_MS = 80;
/** The time for the viewer's download while the picture waits for it, and while HLS plays. */
const LOAD_TIMEOUT_MS = 4000;
const BACKGROUND_LOAD_TIMEOUT_MS = 60_000;
/** From this loss ratio, WebTransport is worth its cost to the edge. See journal/browser-player.md. */
const LOSSY_RATIO = 0.015;
/** After WebTransport has failed, the player stays on HLS for this long. */
const WEBTRANSPORT_HOLD_MS = 5 * 60_000;
/** A seek backwards by more than this is the viewer's. The browser and hls.js correct positions by less. */
const MIN_REWIND_SECONDS = 1;
/** The random delay before a failed engine is replaced is below a limit that doubles in this range. */
const MIN_RESTART_DELAY_MS = 125;
const MAX_RESTART_DELAY_MS = 4000;

/**
 * Player plays a Spillway channel in a video element.
 *
 * It dispatches two CustomEvents: "status", whose detail is a Status, when its state
 * changes, and "notice", whose detail is a Notice, for each jump, skip, refusal or move.
 */
export class Player extends EventTarget {
  /** @type {Context} */
  #context;
  #lifetime = new AbortController();
  /** Ends the current engine, or the attempt to start one. */
  #playback = deriveController(this.#lifetime.signal);
  /** @type {ReturnType<typeof loadLibrary>} */
  #library;
  /** @type {Engine | undefined} */
  #engine;
  /** @type {EdgeRoute | undefined} */
  #route;
  /** @type {{session: ViewerSession, controller: AbortController} | undefined} A viewer that is loaded and has not joined. */
  #prepared;
  #replaySeconds;
  /** @type {PlaybackError | undefined} */
  #error;
  /** @type {State} */
  #state = "idle";
  #isStarted = false;
  #hasPlayed = false;
  #failureCount = 0;
  /** The earliest time for another attempt at WebTransport. */
  #nextUpgradeTime = 0;
  /** The position at the last tick, or of the last seek that an engine made. */
  #position = 0;

  /**
   * @param {HTMLVideoElement} video
   * @param {Options} options
   */
  constructor(video, options) {
    super();
    if (!Array.isArray(options.steering) || options.steering.length === 0 || !options.channel || typeof options.getToken !== "function") {
      throw new TypeError("options must have steering, a list of HOST:PORT addresses, channel and the function getToken");
    }
    const { signal } = this.#lifetime;
    this.#replaySeconds = options.replaySeconds ?? 0;
    this.#context = {
      video,
      options,
      tokens: new TokenCache(options, signal),
      reportNotice: (notice) => this.#reportNotice(notice),
      seekTo: (position) => (video.currentTime = this.#position = position),
    };
    video.addEventListener("seeking", () => this.#handleSeek(), { signal });
    video.addEventListener("playing", () => ([this.#hasPlayed, this.#failureCount] = [true, 0]), { signal });
    video.addEventListener("waiting", () => video.seeking || video.played.length === 0 || this.#reportNotice({ kind: "stall" }), { signal });
    const timer = setInterval(() => this.#handleTick(), TICK_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    if (this.#shouldStartWithViewer()) {
      this.#prepared = this.#prepareViewer();
    }
    // Workers start only while this thread is free, and hls.js is not needed before their first segment.
    this.#library = this.#prepared ? waitForRetry(WORKER_START_MS, signal).then(loadLibrary, () => undefined) : loadLibrary();
    if (!options.startsIdle) {
      this.start();
    }
  }

  /** Starts playback of a player that was idle, or tries again after an error. */
  start() {
    this.#restartPlayback(this.#replaySeconds);
  }

  /**
   * Plays from seconds behind the live point; 0 returns to live.
   * @param {number} seconds
   */
  seekBehindLive(seconds) {
    if (!(seconds >= 0 && Number.isFinite(seconds))) {
      throw new RangeError(`seconds must be a finite number and not negative, got ${seconds}`);
    }
    const { video, seekTo } = this.#context;
    const { behindLiveSeconds } = this.getStatus();
    if (seconds > 0 && this.#replaySeconds > 0 && behindLiveSeconds !== undefined && this.#engine instanceof HLSEngine) {
      seekTo(Math.max(0, video.currentTime + behindLiveSeconds - seconds));
    } else {
      this.#restartPlayback(seconds);
    }
  }

  returnToLive() {
    this.seekBehindLive(0);
  }

  /** Lists the channel's alternate audio tracks. Subtitles are in the video element's textTracks. */
  listAudioTracks() {
    const hls = this.#engine instanceof HLSEngine ? this.#engine.hls : undefined;
    return (hls?.audioTracks ?? []).map(({ name, lang }, index) => ({ name, language: lang, isSelected: index === hls?.audioTrack }));
  }

  /** @param {string} name The name of a track from listAudioTracks. It stays selected across seeks. */
  selectAudioTrack(name) {
    this.#context.audioTrackName = name;
    if (this.#engine instanceof HLSEngine) {
      this.#engine.hls.setAudioOption({ name });
    }
  }

  /** @returns {Status} */
  getStatus() {
    return {
      behindLiveSeconds: undefined, replayWindowSeconds: undefined, bitrate: undefined, maxBitrate: undefined, sequence: undefined, edge: undefined,
      ...this.#engine?.getFigures(),
      state: this.#getState(), error: this.#error, isLive: this.#replaySeconds === 0, transport: this.#engine?.transport,
    };
  }

  /** Ends playback and releases the video element. */
  destroy() {
    this.#lifetime.abort();
    [this.#engine, this.#route, this.#isStarted] = [undefined, undefined, false];
  }

  /** @returns {State} */
  #getState() {
    const { paused, ended, readyState, seeking, HAVE_FUTURE_DATA } = this.#context.video;
    if (this.#error || !this.#isStarted) {
      return this.#error ? "error" : "idle";
    } else if (ended) {
      return "ended";
    } else if (this.#engine && readyState >= HAVE_FUTURE_DATA && !seeking) {
      return paused ? "paused" : "playing";
    }
    return this.#engine?.getCondition() ?? this.#route?.condition ?? (this.#hasPlayed ? "buffering" : "joining");
  }

  /** @param {Notice} detail */
  #reportNotice(detail) {
    this.dispatchEvent(new CustomEvent("notice", { detail }));
  }

  #canUseViewer() {
    const isSupported = "WebTransport" in globalThis && "WebAssembly" in globalThis;
    return isSupported && this.#context.options.transport !== "hls" && this.#replaySeconds === 0 && performance.now() >= this.#nextUpgradeTime;
  }

  #shouldStartWithViewer() {
    return this.#canUseViewer() && (this.#context.options.transport === "webtransport" || isLinkKnownAsLossy(this.#context.options.channel));
  }

  #prepareViewer() {
    const controller = deriveController(this.#lifetime.signal);
    try {
      return { session: new ViewerSession(this.#context, controller.signal), controller };
    } catch {
      return undefined; // The page's origin or policy forbids the workers.
    }
  }

  /**
   * Ends the current engine. The next one plays only if this one was playing.
   * @param {AbortController} controller Ends the next engine.
   */
  #replacePlayback(controller) {
    const { video } = this.#context;
    if (video.readyState > video.HAVE_NOTHING || !video.paused) {
      video.autoplay = !video.paused || video.ended;
    }
    if (this.#engine instanceof HLSEngine && this.#engine.hls.subtitleTracks.length > 0) {
      this.#context.subtitleTrackName = Array.from(video.textTracks).find(({ mode }) => mode === "showing")?.label;
    }
    this.#playback.abort();
    [this.#playback, this.#engine, this.#route, this.#error, this.#position] = [controller, undefined, undefined, undefined, 0];
  }

  /**
   * @param {number} replaySeconds
   * @param {number} [delayMs]
   */
  async #restartPlayback(replaySeconds, delayMs = 0) {
    this.#replacePlayback(deriveController(this.#lifetime.signal));
    [this.#replaySeconds, this.#isStarted] = [replaySeconds, true];
    const { signal } = this.#playback;
    try {
      if (delayMs > 0) {
        await waitForRetry(delayMs, signal);
      }
      if (!this.#shouldStartWithViewer() || !(await this.#switchToViewer())) {
        await this.#startHLS(signal);
      }
    } catch (error) {
      this.#handleFailure(error, signal);
    }
  }

  /** @param {AbortSignal} signal */
  async #startHLS(signal) {
    signal.throwIfAborted();
    const replaySeconds = this.#replaySeconds;
    const route = (this.#route = new EdgeRoute(this.#context, replaySeconds, signal));
    const [library, placement] = await Promise.all([this.#library, route.joinChannel()]);
    signal.throwIfAborted();
    const handleFailure = (/** @type {unknown} */ error) => this.#handleFailure(error, signal);
    if (library) {
      this.#engine = new HLSEngine(this.#context, { library, route, placement, isLive: replaySeconds === 0, handleFailure }, signal);
    } else if (this.#context.video.canPlayType("application/vnd.apple.mpegurl")) {
      this.#engine = new NativeEngine(this.#context, { route, placement, replaySeconds, handleFailure }, signal);
    } else {
      throw new PlaybackError("unsupported", "the browser has no native HLS, and hls.js is missing or does not support it");
    }
  }

  /** Joins over WebTransport. A current engine keeps playing until the first segment has arrived. Reports whether it was replaced. */
  async #switchToViewer() {
    const previous = this.#playback;
    this.#nextUpgradeTime = performance.now() + WEBTRANSPORT_HOLD_MS;
    let viewer = this.#prepared;
    this.#prepared = undefined;
    try {
      if (!(await this.#context.tokens.getToken("udp")) || !(viewer ??= this.#prepareViewer())) {
        throw new Error("the viewer needs a token for udp, and workers");
      }
      const { session, controller } = viewer;
      const handleFailure = (/** @type {unknown} */ error) => this.#handleFailure(error, controller.signal);
      const cancelSwitch = () => controller.abort();
      previous.signal.addEventListener("abort", cancelSwitch);
      const joined = session.joinChannel(this.#engine ? BACKGROUND_LOAD_TIMEOUT_MS : LOAD_TIMEOUT_MS);
      joined.catch(() => this.#playback === controller && rememberLink(this.#context.options.channel, false));
      // Without an engine to keep, hls.js is set up during the join.
      const [library] = await Promise.all([this.#library, this.#engine && joined]);
      previous.signal.throwIfAborted();
      if (!library) {
        throw new Error("the viewer needs hls.js");
      }
      previous.signal.removeEventListener("abort", cancelSwitch);
      this.#replacePlayback(controller);
      this.#engine = new ViewerEngine(this.#context, { library, session, handleFailure }, controller.signal);
      this.#nextUpgradeTime = 0;
      joined.catch(handleFailure);
      this.#reportNotice({ kind: "transport", transport: "webtransport", reason: "the link is lossy, or the application asked for it" });
      return true;
    } catch (error) {
      viewer?.controller.abort();
      if (previous.signal.aborted) {
        this.#nextUpgradeTime = 0;
      } else {
        rememberLink(this.#context.options.channel, false);
        this.#reportNotice({ kind: "transport", transport: "hls", reason: String(error) });
      }
      return false;
    }
  }

  /**
   * Starts another engine at the same position, unless error is final.
   * @param {unknown} error
   * @param {AbortSignal} signal The signal of the engine that failed.
   */
  #handleFailure(error, signal) {
    if (signal.aborted) {
      return;
    }
    const { behindLiveSeconds, transport } = this.getStatus();
    const replaySeconds = this.#replaySeconds && (behindLiveSeconds ?? this.#replaySeconds);
    if (error instanceof PlaybackError) {
      this.#replacePlayback(deriveController(this.#lifetime.signal));
      [this.#error, this.#replaySeconds] = [error, replaySeconds];
      return;
    }
    if (transport === "webtransport") {
      this.#nextUpgradeTime = performance.now() + WEBTRANSPORT_HOLD_MS;
    }
    this.#reportNotice({ kind: "failover", reason: error instanceof Error ? error.message : String(error) });
    this.#restartPlayback(replaySeconds, Math.random() * Math.min(MIN_RESTART_DELAY_MS * 2 ** this.#failureCount++, MAX_RESTART_DELAY_MS));
  }

  /** Turns the viewer's own seek backwards, such as on the browser's seek bar, into a replay. */
  #handleSeek() {
    const { currentTime, played } = this.#context.video;
    const { behindLiveSeconds, isLive } = this.getStatus();
    if (isLive && played.length > 0 && behindLiveSeconds !== undefined && currentTime < this.#position - MIN_REWIND_SECONDS) {
      this.#restartPlayback(behindLiveSeconds);
    }
  }

  #handleTick() {
    const { video } = this.#context;
    const engine = this.#engine;
    // The event "seeking" follows a change of currentTime only after other tasks.
    if (!video.seeking) {
      this.#position = video.currentTime;
    }
    if (video.currentTime >= this.#position - MIN_REWIND_SECONDS) {
      engine?.handleTick();
    }
    if (engine instanceof HLSEngine && Number(engine.lossRatio) >= LOSSY_RATIO && video.played.length > 0 && this.#canUseViewer()) {
      // The viewer in the browser carries no alternate tracks.
      if (engine.hls.audioTracks.length + engine.hls.subtitleTracks.length === 0) {
        this.#switchToViewer().then((hasSwitched) => hasSwitched && rememberLink(this.#context.options.channel, true));
      }
    }
    const status = this.getStatus();
    if (status.state !== this.#state) {
      this.#state = status.state;
      this.dispatchEvent(new CustomEvent("status", { detail: status }));
    }
  }
}
