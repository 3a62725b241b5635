import { defineLoader } from "./loader.js";
import { attachLibrary, estimateReplayWindow, getBufferedSeconds } from "./media.js";
import { getSharedTime } from "./viewer-session.js";

/** @import Hls from "hls.js" */
/** @import { Context, Engine } from "./types.js" */
/** @import { ViewerSession } from "./viewer-session.js" */

/** No request reaches this URL. It only names the files for hls.js. */
const PLAYLIST_URL = "https://viewer.invalid/media.m3u8";
/** Further from the viewer's playhead than this, the picture changes its speed by CORRECTION_RATE until it is level. */
const TOLERANCE_SECONDS = 0.08;
const CORRECTION_RATE = 0.05;
/** Further behind than this, it seeks. */
const SEEK_SECONDS = 0.75;
/** With no edge and less buffer than this, HLS gets its turn. */
const MIN_BUFFER_SECONDS = 0.5;

/**
 * ViewerEngine feeds a ViewerSession's segments to hls.js, and makes the picture follow the
 * viewer's playhead. The viewer and the edge decide on renditions, failover and lag.
 * @implements {Engine}
 */
export class ViewerEngine {
  /** @readonly */
  transport = "webtransport";
  #context;
  #session;
  #handleFailure;
  #hls;
  #playingIndex = -1;
  /** 1 while the picture catches up, -1 while it falls back, and otherwise 0. */
  #correctionSign = 0;
  /** Set from a jump of the viewer until the picture has followed it. A change of speed would leave it past the lag limit for seconds. */
  #hasJumped = false;

  /**
   * @param {Context} context
   * @param {{library: typeof Hls, session: ViewerSession, handleFailure: (error: unknown) => void}} source
   * @param {AbortSignal} signal
   */
  constructor(context, { library, session, handleFailure }, signal) {
    this.#context = context;
    this.#session = session;
    this.#handleFailure = handleFailure;
    session.reportNotice = (notice) => {
      this.#hasJumped ||= notice.kind === "jump";
      context.reportNotice(notice);
    };
    const loader = defineLoader((url) => this.#readFile(new URL(url)), handleFailure, signal);
    const config = { loader, liveSyncDurationCount: 1 };
    this.#hls = attachLibrary(library, { video: context.video, url: PLAYLIST_URL, config, handleFailure }, signal);
    this.#hls.on(library.Events.FRAG_CHANGED, (_, { frag }) => (this.#playingIndex = Number(frag.sn)));
    signal.addEventListener("abort", () => (context.video.playbackRate = 1));
  }

  /** @param {URL} url */
  async #readFile({ pathname, searchParams }) {
    const session = this.#session;
    const name = pathname.slice(1);
    if (name.endsWith(".m3u8")) {
      const expectedIndex = Number(searchParams.get("_HLS_msn"));
      await session.waitUntil(() => session.segments.some(({ index }) => index >= expectedIndex) || session.playlist.includes("#EXT-X-ENDLIST"));
      if (!this.#hls.latestLevelDetails) {
        this.#hls.config.startPosition = session.segments[0].startSeconds;
      }
      return { status: 200, body: session.playlist };
    }
    const segment = session.segments.find((segment) => segment.name === name || segment.initName === name);
    if (!segment) {
      return { status: 404, body: "" };
    }
    // hls.js takes the buffer that it is given, and may ask again after a seek.
    return { status: 200, body: segment.name === name ? segment.data.slice(segment.initLength) : segment.data.slice(0, segment.initLength) };
  }

  getCondition() {
    return this.#session.segments.length > 0 ? this.#session.condition : undefined;
  }

  getFigures() {
    const { segments, edge } = this.#session;
    const details = this.#hls.latestLevelDetails;
    const playing = segments.find(({ index }) => index === this.#playingIndex);
    const newest = segments[segments.length - 1];
    if (!newest) {
      return {};
    }
    const overdueSeconds = Math.max(0, (getSharedTime() - newest.playTime) / 1000 + newest.startSeconds);
    return {
      edge,
      bitrate: playing?.bitrate,
      sequence: playing?.sequence,
      behindLiveSeconds: details ? details.edge - this.#context.video.currentTime + overdueSeconds : undefined,
      replayWindowSeconds: details ? estimateReplayWindow(newest.sequence, details.targetduration) : undefined,
    };
  }

  /** Returns the viewer's playhead on the timeline of the video element, and its speed. */
  #getPlayhead() {
    const now = getSharedTime();
    const segment = this.#session.segments.filter(({ playTime }) => playTime <= now).pop();
    const fragment = this.#hls.latestLevelDetails?.fragments.find(({ sn }) => sn === segment?.index);
    if (!segment || !fragment) {
      return undefined;
    }
    const offset = segment.startSeconds + ((now - segment.playTime) / 1000) * segment.speed;
    return { position: fragment.start + Math.min(offset, fragment.duration), speed: segment.speed };
  }

  handleTick() {
    const { video, seekTo, reportNotice } = this.#context;
    const { condition, error, segments } = this.#session;
    const hasNoEdge = segments.length > 0 && (condition === "unreachable" || condition === "refused");
    if (error || (hasNoEdge && !video.paused && getBufferedSeconds(video, video.currentTime) < MIN_BUFFER_SECONDS)) {
      this.#handleFailure(error ?? new Error("no edge delivers over WebTransport"));
      return;
    }
    const playhead = this.#getPlayhead();
    if (!playhead || video.paused || video.seeking || video.played.length === 0) {
      return;
    }
    const behindSeconds = playhead.position - video.currentTime;
    if (behindSeconds > SEEK_SECONDS) {
      reportNotice({ kind: "jump", seconds: behindSeconds });
      seekTo(playhead.position);
    } else if (this.#hasJumped && behindSeconds > 0) {
      seekTo(playhead.position);
    } else if (Math.abs(behindSeconds) > TOLERANCE_SECONDS) {
      this.#correctionSign = Math.sign(behindSeconds);
    } else if (Math.sign(behindSeconds) !== this.#correctionSign) {
      this.#correctionSign = 0;
    }
    this.#hasJumped = false;
    video.playbackRate = playhead.speed + this.#correctionSign * CORRECTION_RATE;
  }
}
