import { defineLoader } from "./loader.js";
import { attachLibrary, estimateReplayWindow, getBufferedSeconds } from "./media.js";
import { getSharedTime } from "./viewer-session.js";

/** @import Hls from "hls.js" */
/** @import { Context, Engine } from "./types.js" */
/** @import { ViewerSession } from "./viewer-session.js" */

/** No request reaches this URL. It only names the files for hls.js. */
const PLAYLIST_URL = "https://viewer.invalid/media.m3u8";
/** Further behind the viewer's playhead than this, the picture plays faster until it is level. */
const CATCH_UP_SECONDS = 0.08;
const CATCH_UP_RATE = 1.05;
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

  /**
   * @param {Context} context
   * @param {{library: typeof Hls, session: ViewerSession, handleFailure: (error: unknown) => void}} source The session has a segment.
   * @param {AbortSignal} signal
   */
  constructor(context, { library, session, handleFailure }, signal) {
    this.#context = context;
    this.#session = session;
    this.#handleFailure = handleFailure;
    session.reportNotice = context.reportNotice;
    const loader = defineLoader((url) => this.#readFile(new URL(url)), handleFailure, signal);
    const config = { loader, startPosition: session.segments[0].startSeconds, liveSyncDurationCount: 1 };
    this.#hls = attachLibrary(library, { video: context.video, url: PLAYLIST_URL, config, handleFailure }, signal);
    this.#hls.on(library.Events.FRAG_CHANGED, (_, { frag }) => (this.#playingIndex = Number(frag.sn)));
    signal.addEventListener("abort", () => this.#setCatchingUp(false));
  }

  /** @param {URL} url */
  async #readFile({ pathname, searchParams }) {
    const session = this.#session;
    const name = pathname.slice(1);
    if (name.endsWith(".m3u8")) {
      const expectedIndex = Number(searchParams.get("_HLS_msn"));
      await session.waitUntil(() => session.segments.some(({ index }) => index >= expectedIndex) || session.playlist.includes("#EXT-X-ENDLIST"));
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
    return this.#session.condition;
  }

  getFigures() {
    const { segments, edge } = this.#session;
    const details = this.#hls.latestLevelDetails;
    const playing = segments.find(({ index }) => index === this.#playingIndex);
    const newest = segments[segments.length - 1];
    const overdueSeconds = Math.max(0, (getSharedTime() - newest.playTime) / 1000 + newest.startSeconds);
    return {
      edge,
      bitrate: playing?.bitrate,
      sequence: playing?.sequence,
      behindLiveSeconds: details ? details.edge - this.#context.video.currentTime + overdueSeconds : undefined,
      replayWindowSeconds: details ? estimateReplayWindow(newest.sequence, details.targetduration) : undefined,
    };
  }

  /** Returns the viewer's playhead on the timeline of the video element. */
  #getViewerPosition() {
    const now = getSharedTime();
    const segment = this.#session.segments.filter(({ playTime }) => playTime <= now).pop();
    const fragment = this.#hls.latestLevelDetails?.fragments.find(({ sn }) => sn === segment?.index);
    return segment && fragment && fragment.start + Math.min(segment.startSeconds + (now - segment.playTime) / 1000, fragment.duration);
  }

  /** @param {boolean} isCatchingUp */
  #setCatchingUp(isCatchingUp) {
    const { video } = this.#context;
    if (video.playbackRate === (isCatchingUp ? 1 : CATCH_UP_RATE)) {
      video.playbackRate = isCatchingUp ? CATCH_UP_RATE : 1;
    }
  }

  handleTick() {
    const { video, seekTo, reportNotice } = this.#context;
    const { condition, error } = this.#session;
    const hasNoEdge = condition === "unreachable" || condition === "refused";
    if (error || (hasNoEdge && !video.paused && getBufferedSeconds(video, video.currentTime) < MIN_BUFFER_SECONDS)) {
      this.#handleFailure(error ?? new Error("no edge delivers over WebTransport"));
      return;
    }
    const position = this.#getViewerPosition();
    if (position === undefined || video.paused || video.seeking || video.played.length === 0) {
      return;
    }
    const behindSeconds = position - video.currentTime;
    if (behindSeconds > SEEK_SECONDS) {
      reportNotice({ kind: "jump", seconds: behindSeconds });
      seekTo(position);
    } else if (behindSeconds > CATCH_UP_SECONDS || behindSeconds <= 0) {
      this.#setCatchingUp(behindSeconds > 0);
    }
  }
}
