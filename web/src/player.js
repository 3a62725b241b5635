import { CueQueue } from "./cues.js";
import { buildKeyConfig } from "./encryption.js";
import { PlaybackError, TokenChangeError, TrackChangeError } from "./errors.js";
import { HLSSource } from "./hls-source.js";
import { prefetchPlacement } from "./join.js";
import { attachLibrary, LibraryEngine, loadLibrary } from "./library-engine.js";
import { NativeEngine } from "./native-engine.js";
import { preconnect } from "./preconnect.js";
import { SeekLimiter } from "./seek-limiter.js";
import { removeActiveCues } from "./subtitles.js";
import { findPlayableStart } from "./timeline.js";
import { TokenCache } from "./tokens.js";
import { TransportChoice } from "./transport-choice.js";
import { ViewerSource } from "./viewer-source.js";
import { deriveController, drawBackoffMs, waitForRetry } from "./wait.js";
import { Watchdog } from "./watchdog.js";

/** @import { Position } from "./timeline.js" */
/** @import { Context, Engine, Options, Playback, Source, Start, State, Status } from "./types.js" */

const TICK_INTERVAL_MS = 100;
const WORKER_START_MS = 80;
/** A start over WebTransport has this long before HLS starts beside it. */
const HLS_HEDGE_DELAY_MS = 2000;
/** The time for the viewer's download and its first segment. */
const VIEWER_TIMEOUT_MS = 60_000;
/** After a pause of this length, a viewer with a session limit leaves its edge. An HLS session lapses about as soon. */
const LIMITED_PAUSE_MS = 2000;
/** Timed metadata at the first frame of a stream can have a time this far before the start position. */
const FIRST_FRAME_MARGIN_SECONDS = 0.25;

/**
 * Player plays a Spillway channel in a video element. A source supplies files, and an engine shows
 * them. The engine of one source keeps its picture until the next source has its first segment.
 *
 * It dispatches the CustomEvents that the type EventDetails lists.
 */
export class Player extends EventTarget {
  /** @type {Context} */
  #context;
  #lifetime = new AbortController();
  #watchdog = new Watchdog();
  /** @type {ReturnType<typeof loadLibrary>} */
  #library;
  /** @type {{engine: Engine, playback: Playback, controller: AbortController, isLive: boolean} | undefined} */
  #shown;
  /** @type {ReturnType<typeof attachLibrary> | undefined} An instance of hls.js that waits for the first source. */
  #attachment;
  /** @type {{hls?: Playback, webtransport?: Playback}} The sources that have no engine yet. */
  #pending = {};
  /** @type {{position?: Position, behindLiveSeconds?: number, isSeek?: boolean, followsEnd?: boolean} | undefined} Where the viewer has asked to be, until an engine is there. */
  #request;
  /** @type {PlaybackError | undefined} */
  #error;
  /** @type {State} The state of the last event "status". */
  #reportedState = "idle";
  #isStarted = false;
  #hasPlayed = false;
  /** The number of denied tokens since the viewer last delivered a segment. */
  #denialCount = 0;
  /** When the element was last seen playing. */
  #playTime = 0;
  /** Set from the end of a paused source until the next start. */
  #isSuspended = false;
  #transportChoice;
  #lastTick = { time: performance.now(), currentTime: 0 };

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
    const { replaySeconds = 0, audio = "", subtitles } = options;
    /** @type {Context["dispatchEvent"]} */
    const dispatchEvent = (type, detail) => void this.dispatchEvent(new CustomEvent(type, { detail }));
    this.#context = {
      video, options, dispatchEvent, isLive: replaySeconds === 0, tracks: { audio, subtitles }, tokens: new TokenCache(options, signal),
      keyConfig: buildKeyConfig(options), cues: new CueQueue(dispatchEvent), seeks: new SeekLimiter(),
      // A jump before the first frame only chooses the start position.
      reportNotice: (notice) => void ((notice.kind === "jump" && this.#context.isLive && !this.#hasPlayed && video.played.length === 0) || dispatchEvent("notice", notice)),
      handleRewind: () => this.#handleRewind(),
    };
    this.#transportChoice = new TransportChoice(options);
    this.#request = replaySeconds > 0 ? { position: { offsetSeconds: -replaySeconds }, behindLiveSeconds: replaySeconds } : {};
    video.addEventListener("waiting", () => video.seeking || video.played.length === 0 || dispatchEvent("notice", { kind: "stall" }), { signal });
    video.addEventListener("play", () => this.#handlePlay(), { signal });
    /** @type {Promise<unknown> | undefined} */
    let prefetch;
    this.#context.tokens.addEventListener("unchanged", () => {
      if (this.#shown?.engine.transport === "webtransport" && !this.#context.placement) {
        prefetch ??= prefetchPlacement(this.#context, signal).catch(() => {}).then(() => (prefetch = undefined)); // The next refresh causes another attempt.
      }
    }, { signal });
    const timer = setInterval(() => this.#handleTick(), TICK_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
    preconnect(options, signal);
    const isPrepared = this.#prefersViewer() && this.#prepareViewer();
    // Workers start only while this thread is free, and hls.js is not needed before their first segment.
    this.#library = isPrepared ? waitForRetry(WORKER_START_MS, signal).then(loadLibrary, () => undefined) : loadLibrary();
    if (!options.startsIdle) {
      this.start();
    }
  }

  /** Starts playback of a player that was idle, or tries again after an error. */
  start() {
    if (this.#pending.webtransport?.source.continuesSession) {
      this.#pending.webtransport.controller.abort();
    }
    this.#releaseEngine();
    this.#startSources({});
    this.#library.then((library) => library && !this.#shown && this.#isStarted && (this.#attachment ??= attachLibrary(this.#context, library, this.#lifetime.signal)));
  }

  /**
   * Plays from seconds behind the live point; 0 returns to live.
   * @param {number} seconds
   */
  seekBehindLive(seconds) {
    if (!(seconds >= 0 && Number.isFinite(seconds))) {
      throw new RangeError(`seconds must be a finite number and not negative, got ${seconds}`);
    }
    const [{ seeks, isLive }, { behindLiveSeconds }] = [this.#context, this.getStatus()];
    if (seeks.admitSeek() || isLive || seconds === 0 || behindLiveSeconds === undefined || !this.#shown) {
      this.#startSeek(seconds);
    } else {
      seeks.deferredSeconds = (seeks.deferredSeconds ?? 0) + seconds - behindLiveSeconds;
    }
  }

  /** @param {number} seconds As for seekBehindLive. */
  #startSeek(seconds) {
    this.#context.seeks.recordStart();
    const [shown, isRewinding] = [this.#shown, !this.#context.isLive];
    if (seconds === 0 && shown?.isLive && !shown.playback.controller.signal.aborted && !shown.engine.getLastSequence?.() && (isRewinding || shown.engine.transport === "webtransport")) {
      // The shown source is still live, and another one could need a second slot.
      this.#pending.hls?.controller.abort();
      [this.#request, this.#context.isLive] = [undefined, true];
      return;
    }
    const [{ behindLiveSeconds }, position] = [this.getStatus(), this.#getPosition()];
    const target = position && behindLiveSeconds !== undefined ? { ...position, offsetSeconds: position.offsetSeconds + behindLiveSeconds - seconds } : { offsetSeconds: -seconds };
    [this.#request, this.#context.isLive] = seconds > 0 ? [{ position: target, behindLiveSeconds: seconds, isSeek: true }, false] : [{ isSeek: true }, true];
    this.#startSources({ previous: (this.#pending.hls ?? this.#shown?.playback)?.source });
  }

  /** Plays the newest stream from its oldest segment. The replay window can also hold earlier streams. */
  seekToStreamStart() {
    const { replayWindowSeconds = 0 } = this.getStatus();
    this.#context.seeks.recordStart();
    [this.#request, this.#context.isLive] = [{ position: { offsetSeconds: -replayWindowSeconds, startsStream: true }, isSeek: true }, false];
    this.#startSources({ previous: (this.#pending.hls ?? this.#shown?.playback)?.source });
  }

  returnToLive() {
    this.seekBehindLive(0);
  }

  /** Lists the channel's alternate audio tracks. Subtitles are in the video element's textTracks. */
  listAudioTracks() {
    return this.#shown?.engine instanceof LibraryEngine ? this.#shown.engine.listAudioTracks() : [];
  }

  /** @param {string} name The name of a track from listAudioTracks. It stays selected across seeks. */
  selectAudioTrack(name) {
    [this.#context.tracks.audio, this.#context.hasAudioStopped] = [name, false];
    if (this.#shown?.engine instanceof LibraryEngine) {
      this.#shown.engine.selectAudioTrack(name);
    }
  }

  /** @returns {Status} */
  getStatus() {
    const { edge, replayWindowSeconds } = this.#pending.hls?.source.getFigures() ?? {};
    const [figures, behindLiveSeconds] = [this.#shown?.engine.getFigures(), this.#getBehindLiveSeconds()];
    return {
      edge, replayWindowSeconds, lateSeconds: undefined, bitrate: undefined, maxBitrate: undefined, sequence: undefined, ...figures,
      behindLiveSeconds: behindLiveSeconds === undefined ? undefined : behindLiveSeconds + (this.#context.seeks.deferredSeconds ?? 0),
      state: this.#getState(figures?.isPictureHeld), error: this.#error, isLive: this.#context.isLive, transport: this.#shown?.engine.transport,
    };
  }

  /** Ends playback and releases the video element. */
  destroy() {
    this.#lifetime.abort();
    [this.#shown, this.#pending, this.#isStarted, this.#isSuspended] = [undefined, {}, false, false];
  }

  /**
   * @param {boolean} [isPictureHeld]
   * @returns {State}
   */
  #getState(isPictureHeld) {
    const { paused, ended } = this.#context.video;
    if (this.#error || !this.#isStarted) {
      return this.#error ? "error" : "idle";
    } else if (ended && this.#context.isLive) {
      return "ended";
    } else if (this.#isSuspended || (this.#isReady() && !this.#watchdog.isOverdue())) {
      return paused ? "paused" : isPictureHeld ? "late" : "playing";
    }
    const isFirstStart = this.#reportedState === "idle" || this.#reportedState === "joining";
    const stallState = this.#context.isKeyMissing ? "unreachable" : "slow";
    return this.#getCondition() ?? (this.#watchdog.isOverdue() ? stallState : isFirstStart ? "joining" : "buffering");
  }

  /** Reports whether the element can play at the position that the viewer has asked for. */
  #isReady() {
    const { ended, readyState, seeking, HAVE_FUTURE_DATA } = this.#context.video;
    return Boolean(this.#shown) && readyState >= HAVE_FUTURE_DATA && !seeking && !ended && !(this.#request && this.#pending.hls);
  }

  #getCondition() {
    const condition = (this.#pending.hls ?? this.#shown?.playback)?.source.getCondition();
    // A source can wait for the next stream while the shown one still plays the rest of its own.
    return condition === "ended" && !this.#request && this.#shown?.playback.controller.signal.aborted === false ? this.#shown.playback.source.getCondition() : condition;
  }

  #getPosition() {
    return this.#request ? this.#request.position : this.#shown?.engine.getPosition();
  }

  #getBehindLiveSeconds() {
    return (this.#request ?? this.#shown?.engine.getFigures())?.behindLiveSeconds;
  }

  #prefersViewer() {
    const { isLive, hasAudioStopped, lacksLowestCodec } = this.#context;
    return isLive && !hasAudioStopped && !lacksLowestCodec && this.#transportChoice.prefersViewer(this.#shown?.playback.source.lossRatio);
  }

  /**
   * Starts the sources for the current request. The first that has a segment gets the video element, and the viewer also takes it from HLS.
   * @param {{previous?: Source, isRetry?: boolean}} options HLS continues the edge session of previous.
   */
  #startSources({ previous, isRetry }) {
    const backoffMs = drawBackoffMs(this.#watchdog.startCount);
    [this.#error, this.#isStarted, this.#isSuspended] = [undefined, true, false];
    this.#watchdog.recordStart();
    if (this.#context.isLive && this.#pending.webtransport?.source.continuesSession) {
      this.#pending.webtransport.opened ??= this.#openSource(this.#pending.webtransport);
      return;
    }
    const startsWithViewer = !previous && this.#prefersViewer();
    if (startsWithViewer) {
      this.#startViewer();
    } else {
      this.#pending.webtransport?.controller.abort();
    }
    const playback = this.#addSource("hls", (_, signal) => new HLSSource(this.#context, previous, signal));
    // The viewer's failure ends the delay.
    const delaySignal = (startsWithViewer ? this.#pending.webtransport : playback)?.controller.signal ?? AbortSignal.abort();
    this.#openSource(playback, startsWithViewer || isRetry ? waitForRetry(startsWithViewer ? HLS_HEDGE_DELAY_MS : backoffMs, delaySignal) : undefined, isRetry);
  }

  #prepareViewer() {
    try {
      return this.#pending.webtransport ?? this.#addViewer();
    } catch (error) {
      this.#abandonViewer(error);
      return undefined;
    }
  }

  /**
   * @param {ViewerSource} [previous] The source whose stream has ended.
   * @returns {Playback}
   */
  #addViewer(previous) {
    return this.#addSource("webtransport", (handleFailure, signal) => {
      const source = new ViewerSource(this.#context, handleFailure, signal, previous);
      source.addEventListener("ended", () => this.#context.isLive && this.#shown?.playback.source === source && this.#addViewer(source));
      return source;
    });
  }

  #startViewer() {
    const playback = this.#prepareViewer();
    if (playback && !playback.opened) {
      setTimeout(() => playback === this.#pending.webtransport && playback.handleFailure(new Error("no edge delivers over WebTransport")), VIEWER_TIMEOUT_MS);
      playback.opened = this.#openSource(playback);
    }
  }

  /** @param {unknown} error */
  #abandonViewer(error) {
    this.#transportChoice.recordFailure();
    this.#context.reportNotice({ kind: "transport", transport: "hls", reason: String(error) });
  }

  /**
   * Replaces the pending source of transport.
   * @param {Source["transport"]} transport
   * @param {(handleFailure: (error: unknown) => void, signal: AbortSignal) => Source} createSource
   */
  #addSource(transport, createSource) {
    const controller = deriveController(this.#lifetime.signal);
    const handleFailure = (/** @type {unknown} */ error) => void (controller.signal.aborted || this.#handleFailure(playback, error));
    /** @type {Playback} */
    const playback = { controller, handleFailure, source: createSource(handleFailure, controller.signal) };
    this.#pending[transport]?.controller.abort();
    controller.signal.addEventListener("abort", () => this.#pending[transport] === playback && delete this.#pending[transport]);
    return (this.#pending[transport] = playback);
  }

  /**
   * @param {Playback} playback
   * @param {Promise<void>} [delay]
   * @param {boolean} [isRetry]
   */
  async #openSource(playback, delay, isRetry = false) {
    const [{ source, controller }, { video }] = [playback, this.#context];
    try {
      await delay?.catch(() => {});
      controller.signal.throwIfAborted();
      const followsEnd = this.#request?.followsEnd || (this.#context.isLive && Boolean(this.#shown?.engine.getLastSequence?.()));
      const start = await source.open({ library: this.#library, getPosition: () => this.#getPosition(), isRetry, followsEnd });
      const [downloaded, openTime] = [start.downloaded?.catch(playback.handleFailure), video.currentTime];
      const [library] = await Promise.all([this.#library, this.#shown && downloaded]);
      controller.signal.throwIfAborted();
      if (!library && !video.canPlayType("application/vnd.apple.mpegurl")) {
        throw new PlaybackError("unsupported", "the browser has no native HLS, and hls.js is missing or does not support it");
      }
      // What the old picture has played during the download is not repeated.
      const skippedSeconds = start.skippedSeconds - (this.#request ? 0 : video.currentTime - openTime);
      const { time } = downloaded && skippedSeconds < 0 ? findPlayableStart(start.timeline, start.time - skippedSeconds) : start;
      const resumeTime = this.#hasPlayed && !this.#request?.isSeek ? start.time - skippedSeconds - (this.#request?.followsEnd ? FIRST_FRAME_MARGIN_SECONDS : 0) : undefined;
      this.#showSource(playback, { ...start, time, skippedSeconds, resumeTime }, library);
    } catch (error) {
      playback.handleFailure(error);
    }
  }

  /**
   * @param {Playback} playback
   * @param {Start} start
   * @param {Awaited<ReturnType<typeof loadLibrary>>} library
   */
  #showSource(playback, start, library) {
    const [context, { source }] = [this.#context, playback];
    const lossRatio = this.#shown?.playback.source.lossRatio;
    this.#releaseEngine();
    delete this.#pending[source.transport];
    this.#pending.hls?.controller.abort();
    const attachment = this.#attachment ?? (library && attachLibrary(context, library, this.#lifetime.signal));
    const controller = attachment?.controller ?? deriveController(this.#lifetime.signal);
    const engine = attachment ? new LibraryEngine(context, { playback, start }, attachment) : new NativeEngine(context, { playback, start }, controller.signal);
    [this.#shown, this.#attachment, this.#request] = [{ engine, playback, controller, isLive: context.isLive }, undefined, undefined];
    this.#watchdog.renewTimeout();
    if (start.skippedSeconds > start.timeline.targetduration / 4) {
      context.reportNotice({ kind: "jump", seconds: start.skippedSeconds });
    }
    if (source.transport === "webtransport") {
      this.#denialCount = 0;
      this.#transportChoice.recordSuccess(lossRatio);
      // A replay or a fallback must not depend on the token server.
      context.tokens.getToken("hls").catch(() => {}); // The cache repeats a failed request.
      if (!source.continuesSession) {
        context.reportNotice({ kind: "transport", transport: "webtransport", reason: "the link is lossy, or the application asked for it" });
      }
    }
  }

  /** Ends the current engine and its source. The next one continues at its position, and plays only if this one was playing. */
  #releaseEngine() {
    const { video } = this.#context;
    this.#request ??= { position: this.#getPosition(), behindLiveSeconds: this.#getBehindLiveSeconds() };
    if (video.played.length > 0 || !video.paused) {
      // The element pauses by itself at the end, and after an error.
      video.autoplay = !video.paused || video.ended || Boolean(video.error);
    }
    this.#shown?.playback.controller.abort();
    this.#shown?.controller.abort();
    this.#shown = undefined;
  }

  /**
   * Starts other sources at the same position, unless error is final. The engine plays the rest of its buffer meanwhile.
   * @param {Playback} playback
   * @param {unknown} error
   */
  #handleFailure(playback, error) {
    const isUpgrade = playback === this.#pending.webtransport;
    playback.controller.abort();
    if (error instanceof PlaybackError && !isUpgrade) {
      this.#releaseEngine();
      Object.values(this.#pending).forEach(({ controller }) => controller.abort());
      this.#error = error;
      return;
    }
    if (isUpgrade && playback.source.continuesSession) {
      // HLS waits for the next stream instead.
      if (playback.opened) {
        this.#startSources({ previous: playback.source });
      }
      return;
    }
    const isTransportIntact = error instanceof TrackChangeError || (error instanceof TokenChangeError && this.#denialCount++ === 0);
    // If HLS does not play either, the channel may be the cause, and the viewer gets another attempt.
    if (playback.source.transport === "webtransport" && !isTransportIntact && (!isUpgrade || this.#reportedState === "playing")) {
      this.#abandonViewer(error);
    }
    if (!isUpgrade && !this.#pending.hls) {
      this.#startSources({ previous: isTransportIntact && playback.source.transport === "hls" ? playback.source : undefined, isRetry: true });
      this.#context.reportNotice({ kind: "failover", reason: error instanceof Error ? error.message : String(error) });
    }
  }

  /** Joins again if the picture is frozen without a known cause, whatever the engine and the source. */
  #checkProgress() {
    const { currentTime, paused, ended, error, autoplay, played, readyState, HAVE_ENOUGH_DATA } = this.#context.video;
    const [previous, time, isReady] = [this.#lastTick, performance.now(), this.#isReady()];
    this.#lastTick = { time, currentTime };
    const isStalled = paused && !ended && !error ? autoplay && played.length === 0 && readyState < HAVE_ENOUGH_DATA : !isReady || currentTime === previous.currentTime;
    this.#watchdog.addSample({ elapsedMs: time - previous.time, isStalled, hasCondition: Boolean(this.#getCondition()) });
    if (!this.#watchdog.needsRestart()) {
      return;
    }
    const { sequence, offsetSeconds = 0 } = this.#getPosition() ?? {};
    if (!this.#context.isLive && !this.#pending.hls && this.#watchdog.startCount > 1 && sequence) {
      // Two engines have failed at this position of the replay.
      this.#request = { behindLiveSeconds: this.#getBehindLiveSeconds(), position: { sequence: sequence + 1, offsetSeconds } };
      this.#context.reportNotice({ kind: "skip", first: sequence, last: sequence });
    }
    (this.#pending.hls ?? this.#shown?.playback)?.handleFailure(new Error("the picture is frozen"));
  }

  /** Starts a replay at the element's position, unless the viewer has already asked for another. */
  #handleRewind() {
    if (!this.#request || this.#request.followsEnd || this.#getCondition() === "ended") {
      this.#request = undefined;
      this.seekBehindLive(Math.max(0, this.#getBehindLiveSeconds() ?? 0));
    }
  }

  /** The channel may have started again during a pause, which a playlist that has ended does not show. */
  #handlePlay() {
    const { video, isLive } = this.#context;
    if (this.#isSuspended) {
      this.start();
    } else if (isLive && !this.#request && this.#hasPlayed && !video.ended && this.#shown?.engine.getLastSequence?.()) {
      this.#startSources({ previous: (this.#pending.hls ?? this.#shown.playback).source });
    }
  }

  /** Frees the subject's session for another device. The engine keeps the picture. */
  #suspendIfPaused() {
    const playback = this.#shown?.playback;
    if (!this.#context.video.paused || this.#request || this.#context.video.ended || (this.#context.video.autoplay && !this.#hasPlayed)) {
      this.#playTime = performance.now();
    } else if (playback?.source.hasSessionLimit && !this.#pending.hls && !this.#isSuspended && performance.now() > this.#playTime + LIMITED_PAUSE_MS) {
      this.#isSuspended = true;
      playback.controller.abort();
      this.#pending.webtransport?.controller.abort();
    }
  }

  /** Starts the source for what follows the shown playlist. In live playback it waits for the channel to start again. */
  #continueAfterEnd() {
    const [{ isLive }, lastSequence] = [this.#context, this.#shown?.engine.getLastSequence?.()];
    // The end of a stream has a sequence number of its own, which only a replay's playlist lists.
    const position = lastSequence ? { sequence: lastSequence + (isLive ? 2 : 1), offsetSeconds: 0 } : this.#getPosition();
    this.#request = { position, behindLiveSeconds: isLive ? undefined : this.#getBehindLiveSeconds(), followsEnd: true };
    this.#context.lacksLowestCodec = false;
    this.#startSources({ previous: (this.#pending.hls ?? this.#shown?.playback)?.source });
  }

  /** Loads the first segment after a replay's playlist while its last two play. */
  #preloadNextStream() {
    const lastSequence = this.#shown?.engine.getLastSequence?.();
    if (lastSequence && this.#shown?.engine instanceof LibraryEngine && this.#shown.engine.isNearEnd()) {
      this.#shown?.playback.source.preloadNextStream?.({ library: this.#library, getPosition: () => ({ sequence: lastSequence + 1, offsetSeconds: 0 }), isRetry: false, followsEnd: true });
    }
  }

  #handleTick() {
    const { video, isLive, seeks, options } = this.#context;
    this.#shown?.engine.handleTick?.();
    if (seeks.deferredSeconds !== undefined && (seeks.isDue() || video.ended)) {
      this.#startSeek(Math.max(Number.MIN_VALUE, (this.#getBehindLiveSeconds() ?? 0) + seeks.deferredSeconds));
    }
    this.#hasPlayed ||= video.played.length > 0 || this.#reportedState === "paused";
    const hasEnded = this.#getCondition() === "ended";
    // An element that has stalled at the very end never ends.
    if (!this.#request && (video.ended || (hasEnded && !this.#isReady()))) {
      this.#continueAfterEnd();
    } else if (hasEnded && !isLive && this.#request?.followsEnd) {
      this.returnToLive();
    } else if (hasEnded && isLive && this.#shown?.isLive === false && !video.ended) {
      // The viewer has left the replay.
      this.#releaseEngine();
    }
    if (!isLive && !this.#request) {
      this.#preloadNextStream();
    } else if (options.keepsPosition && !this.#request && this.#reportedState === "paused" && video.paused && video.played.length > 0) {
      this.#handleRewind();
    }
    if (this.#isStarted && !this.#error) {
      this.#suspendIfPaused();
      this.#checkProgress();
    }
    const status = this.getStatus();
    if (status.state === "playing" && status.transport === "hls" && !this.#pending.webtransport && this.#prefersViewer()) {
      this.#upgradeTransport();
    }
    if (status.state === "ended") {
      removeActiveCues(video);
    }
    if (status.state !== this.#reportedState) {
      this.#reportedState = status.state;
      this.#context.dispatchEvent("status", status);
    }
  }

  /** Downloads the viewer only if the application has a token for it. */
  async #upgradeTransport() {
    if (!(await this.#context.tokens.getToken("udp").catch(() => ""))) {
      this.#transportChoice.recordFailure();
    } else if (this.#shown?.engine.transport === "hls" && this.#prefersViewer()) {
      this.#startViewer();
    }
  }
}
