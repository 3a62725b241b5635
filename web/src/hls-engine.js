import { defineLoader } from "./loader.js";
import { attachLibrary, estimateReplayWindow, getBufferedSeconds } from "./media.js";

/** @import Hls, { LevelDetails } from "hls.js" */
/** @import { Placement } from "./join.js" */
/** @import { EdgeRoute } from "./route.js" */
/** @import { Context, Engine } from "./types.js" */

/** The playhead may trail the end of the newest segment by this many target durations. */
const MAX_LAG_SEGMENTS = 3;
/** The lag just after a new segment. It leaves 1.6 segments of buffer for a failover. */
const PEAK_LAG_SEGMENTS = 2.6;
/** A playlist older than this many target durations means that the stream is late. */
export const LATE_AGE_SEGMENTS = 1.5;
/** After a first request that took this many target durations, the link is too slow to fill a buffer of older segments. */
const SLOW_CONNECT_SEGMENTS = 0.2;
/** The first segment takes about this many times as long as the first request, and the lag grows meanwhile. */
const FIRST_SEGMENT_FACTOR = 2;
/** A busy edge changes its limit every few segments, and the viewer need not hear of each change. */
const LIMIT_NOTICE_INTERVAL_MS = 60_000;
/** How long hls.js avoids a rendition that an edge refused. */
const RENDITION_PENALTY_MS = 10_000;

/**
 * HLSEngine plays an edge's HLS through hls.js, and keeps the playhead within the live lag limit.
 * @implements {Engine}
 */
export class HLSEngine {
  /** @readonly */
  transport = "hls";
  /** @type {number | undefined} The share of packets that the edge has to send again. */
  lossRatio;
  hls;
  #context;
  #route;
  #isLive;
  /** When the origin saved the newest segment, on the clock of performance.now. */
  #savedTime = performance.now();
  /** @type {import("hls.js").Fragment | undefined} */
  #playingFragment;
  #lastSkippedSequence = 0;
  #nextLimitNoticeTime = 0;

  /**
   * @param {Context} context
   * @param {{library: typeof Hls, route: EdgeRoute, placement: Placement, isLive: boolean, handleFailure: (error: unknown) => void}} source
   * @param {AbortSignal} signal
   */
  constructor(context, { library, route, placement, isLive, handleFailure }, signal) {
    this.#context = context;
    this.#route = route;
    this.#isLive = isLive;
    route.handleHeaders = (headers) => this.#readHeaders(headers);
    const loader = defineLoader(
      async (url, progress, signal) => (url.includes("/index.m3u8") ? { status: 200, body: placement.playlist } : route.fetchFile(url, progress, signal)),
      handleFailure,
      signal,
    );
    const config = {
      loader,
      startLevel: 0,
      errorPenaltyExpireMs: RENDITION_PENALTY_MS,
      cmcd: { contentId: context.options.channel },
      audioPreference: context.audioTrackName ? { name: context.audioTrackName } : undefined,
      subtitlePreference: context.subtitleTrackName ? { name: context.subtitleTrackName } : undefined,
    };
    const hls = (this.hls = attachLibrary(library, { video: context.video, url: placement.url, config, handleFailure }, signal));
    hls.once(library.Events.LEVEL_UPDATED, (_, { details }) => {
      route.targetSeconds = details.targetduration;
      const connectSeconds = route.connectMs / 1000;
      const isSlow = connectSeconds > SLOW_CONNECT_SEGMENTS * details.targetduration;
      hls.targetLatency = isSlow ? this.#getNewestDuration(details) : this.#getTargetLag(details) - FIRST_SEGMENT_FACTOR * connectSeconds;
    });
    // Between these two events, hls.js moves a stalled playhead that the playlist no longer covers.
    let position = Infinity;
    hls.on(library.Events.LEVEL_UPDATED, () => (position = context.video.currentTime));
    hls.on(library.Events.LEVEL_LOADED, () => {
      const seconds = context.video.currentTime - position;
      position = Infinity;
      if (context.video.seeking && seconds > 0 && context.video.played.length > 0) {
        context.reportNotice({ kind: "jump", seconds });
      } else if (!context.video.seeking) {
        this.handleTick();
      }
    });
    hls.on(library.Events.FRAG_CHANGED, (_, { frag }) => (this.#playingFragment = frag));
    hls.on(library.Events.ERROR, (_, { details, frag }) => details === "fragGap" && this.#reportSkip(Number(frag?.sn)));
  }

  /** Returns the seconds since the origin saved the newest segment. */
  #getAge() {
    return (performance.now() - this.#savedTime) / 1000;
  }

  /**
   * Counts the next segment once it is due, because a busy edge releases its playlist up to one target duration later.
   * @param {LevelDetails} details
   */
  #estimateLivePoint({ edge, targetduration }) {
    return this.#getAge() < targetduration ? edge : edge + targetduration;
  }

  /** @param {LevelDetails} details */
  #getNewestDuration({ fragments }) {
    return fragments[fragments.length - 1].duration;
  }

  /**
   * Returns the lag in seconds that grows to PEAK_LAG_SEGMENTS with the next segment.
   * @param {LevelDetails} details
   */
  #getTargetLag({ targetduration }) {
    return PEAK_LAG_SEGMENTS * targetduration - Math.min(this.#getAge(), targetduration);
  }

  /** @param {Headers} headers */
  #readHeaders(headers) {
    const [age, maxRendition, lossRatio] = ["Age", "Max-Rendition", "Loss"].map((name) => headers.get(`Spillway-${name}`));
    if (age !== null) {
      this.#savedTime = performance.now() - Number(age);
    }
    if (age !== null || maxRendition !== null) {
      this.#limitRendition(maxRendition === null ? Infinity : Number(maxRendition));
    }
    if (lossRatio !== null) {
      this.lossRatio = Number(lossRatio);
    }
  }

  /**
   * hls.js omits variants that the browser cannot decode and sorts the rest by picture size, so its indexes are not the edge's.
   * @param {number} renditionIndex The highest rendition that the edge grants.
   */
  #limitRendition(renditionIndex) {
    const { levels, loadLevel } = this.hls;
    const refusedIndex = levels.findIndex((level) => Number(level.attrs["STABLE-VARIANT-ID"]) > renditionIndex);
    const levelIndex = refusedIndex < 0 ? -1 : Math.max(refusedIndex - 1, 0);
    if (levelIndex >= 0 && levelIndex < loadLevel && performance.now() > this.#nextLimitNoticeTime) {
      this.#nextLimitNoticeTime = performance.now() + LIMIT_NOTICE_INTERVAL_MS;
      this.#context.reportNotice({ kind: "rendition", bitrate: levels[levelIndex].averageBitrate });
    }
    this.hls.autoLevelCapping = levelIndex;
  }

  /**
   * hls.js meets the same gap again in each rendition that it tries.
   * @param {number} sequence
   */
  #reportSkip(sequence) {
    if (sequence > this.#lastSkippedSequence) {
      this.#lastSkippedSequence = sequence;
      this.#context.reportNotice({ kind: "skip", first: sequence, last: sequence });
    }
  }

  getCondition() {
    const details = this.hls.latestLevelDetails;
    const isLate = details?.live && this.#getAge() > LATE_AGE_SEGMENTS * details.targetduration;
    return this.#route.condition ?? (isLate ? "late" : undefined);
  }

  getFigures() {
    const details = this.hls.latestLevelDetails;
    const fragment = this.#playingFragment;
    const figures = { edge: this.#route.getEdgeHost(), maxBitrate: this.hls.levels[this.hls.autoLevelCapping]?.averageBitrate };
    if (!details || !fragment) {
      return figures;
    }
    const overdueSeconds = details.live ? Math.max(0, this.#getAge() - details.targetduration) : 0;
    return {
      ...figures,
      behindLiveSeconds: details.edge - this.#context.video.currentTime + overdueSeconds,
      replayWindowSeconds: this.#isLive ? estimateReplayWindow(details.endSN, details.targetduration) : details.totalduration,
      bitrate: this.hls.levels[fragment.level]?.averageBitrate,
      sequence: Number(fragment.sn),
    };
  }

  /**
   * Jumps when the lag is past its limit. A link that has not buffered beyond the target position cannot catch
   * up from there, and would jump again and again. So it goes to the newest segment, which leaves it the most time.
   */
  handleTick() {
    const { video, seekTo, reportNotice } = this.#context;
    const details = this.hls.latestLevelDetails;
    if (!details?.live || !this.#isLive || this.#estimateLivePoint(details) - video.currentTime <= MAX_LAG_SEGMENTS * details.targetduration) {
      return;
    }
    const targetPosition = details.edge - this.#getTargetLag(details);
    const newestStart = details.edge - this.#getNewestDuration(details);
    const position = targetPosition + getBufferedSeconds(video, targetPosition) > newestStart - details.targetduration / 2 ? targetPosition : newestStart;
    // Playback never begins if a track has no media at the start position.
    const isBlockedAtStart = video.readyState < video.HAVE_FUTURE_DATA && getBufferedSeconds(video, position) > 0;
    if (video.played.length > 0 ? video.paused : !isBlockedAtStart) {
      return;
    }
    // hls.js extends the duration after the playlist. The browser would clamp this seek, which the player would take for a rewind.
    if (position > video.duration) {
      return;
    }
    reportNotice({ kind: "jump", seconds: position - video.currentTime });
    seekTo(position);
  }
}
