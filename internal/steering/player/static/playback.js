import { formatSeconds, reportEvent, showStatistic, video } from "./view.js";
import { Watchdog } from "./watchdog.js";

/** @import Hls, { ErrorData, HlsConfig, Level, LevelDetails } from "hls.js" */

/**
 * @typedef {object} Outcome
 * @property {string} reason
 * @property {number | undefined} retrySeconds The server's Retry-After, or 0; undefined if another join cannot succeed.
 * @property {string[]} failedPathways The edges that the next join should exclude.
 */

/** The playhead may trail the end of the newest segment by this many target durations. */
const MAX_LAG_SEGMENTS = 3;
/** The lag just after a new segment. It leaves 1.6 segments of buffer for a failover. */
const PEAK_LAG_SEGMENTS = 2.6;
/** A playlist older than this many target durations means that the stream is late. */
const LATE_AGE_SEGMENTS = 1.5;
const TICK_INTERVAL_MS = 100;
/** How long hls.js avoids a rendition that an edge refused. */
const RENDITION_PENALTY_MS = 10_000;
/** The watchdog detects failures. This timeout only has to outlast a blocking reload. */
const LOAD_TIMEOUT_MS = 40_000;
const JOIN_TIMEOUT_MS = 3000;
/** The most entries of a live playlist. */
const MAX_SKIPPED_COUNT = 16;

/**
 * Returns a load policy that retries only status 503, which means that the stream is late.
 * @param {number} timeoutMs
 * @param {number} maxRetryCount
 */
function buildLoadPolicy(timeoutMs, maxRetryCount) {
  /** @type {import("hls.js").RetryConfig} */
  const errorRetry = {
    maxNumRetry: maxRetryCount,
    retryDelayMs: 100,
    maxRetryDelayMs: 100,
    shouldRetry: (_config, retryCount, _isTimeout, response) => response?.code === 503 && retryCount < maxRetryCount,
  };
  return { default: { maxTimeToFirstByteMs: timeoutMs, maxLoadTimeMs: timeoutMs, timeoutRetry: null, errorRetry } };
}

/** @param {Level} level */
function formatRendition(level) {
  return `${level.height ? `${level.height}p, ` : ""}${(level.averageBitrate / 1e6).toFixed(1)} Mbps`;
}

/** Playback is one join: it plays from the primary edge, then from the backup, and then ends. */
export class Playback {
  /** @type {Promise<Outcome>} */
  ended;
  /** @type {(outcome: Outcome) => void} */
  #resolveEnded = () => {};
  #hls;
  #isLive;
  #watchdog = new Watchdog();
  #lifetime = new AbortController();
  /** @type {Map<string, string>} The pathway ID of each edge's host. */
  #pathways = new Map();
  #host = "";
  /** @type {Set<string>} */
  #abandonedHosts = new Set();
  /** @type {Set<string>} */
  #failedPathways = new Set();
  /** When the origin saved the newest segment, on the clock of performance.now. */
  #savedTime = performance.now();
  #isLate = false;
  /** @type {number[]} The sequence numbers of the gaps that were reported last. */
  #skippedSequences = [];

  /**
   * @param {typeof Hls} library
   * @param {URL} joinURL
   */
  constructor(library, joinURL) {
    this.ended = new Promise((resolve) => (this.#resolveEnded = resolve));
    this.#isLive = !joinURL.searchParams.has("replay");
    /** @type {Partial<HlsConfig>} */
    const config = {
      startLevel: 0,
      backBufferLength: 30,
      liveSyncOnStallIncrease: 0,
      errorPenaltyExpireMs: RENDITION_PENALTY_MS,
      manifestLoadPolicy: buildLoadPolicy(JOIN_TIMEOUT_MS, 0),
      playlistLoadPolicy: buildLoadPolicy(LOAD_TIMEOUT_MS, Infinity),
      fragLoadPolicy: buildLoadPolicy(LOAD_TIMEOUT_MS, 0),
      xhrSetup: (request, url) => this.#observeRequest(request, new URL(url)),
    };
    this.#hls = new library(config);
    this.#addListeners(library.Events);
    this.#hls.loadSource(joinURL.href);
    this.#hls.attachMedia(video);
  }

  /** @param {typeof Hls.Events} events */
  #addListeners(events) {
    const hls = this.#hls;
    const signal = this.#lifetime.signal;
    hls.on(events.MANIFEST_LOADED, (_, { levels }) => {
      levels.forEach((level) => this.#pathways.set(new URL(level.url).host, level.attrs["PATHWAY-ID"] ?? "."));
      this.#watchdog.recordProgress();
    });
    hls.once(events.LEVEL_UPDATED, (_, { details }) => (hls.targetLatency = this.#getTargetLag(details)));
    hls.on(events.FRAG_LOADING, () => {
      this.#watchdog.isLoadingSegment = true;
      this.#watchdog.recordProgress();
    });
    hls.on(events.FRAG_LOADED, () => (this.#watchdog.isLoadingSegment = false));
    hls.on(events.LEVEL_SWITCHED, (_, { level }) => showStatistic("rendition", formatRendition(hls.levels[level])));
    // Deferred, so that hls.js finishes its own handling first.
    hls.on(events.ERROR, (_, error) => queueMicrotask(() => signal.aborted || this.#handleError(error)));
    video.addEventListener("waiting", () => video.seeking || video.played.length === 0 || reportEvent("stall", "Buffering."), { signal });
    video.addEventListener("canplay", () => this.#alignStart(), { signal, once: true });
    const timer = setInterval(() => this.#handleTick(), TICK_INTERVAL_MS);
    signal.addEventListener("abort", () => clearInterval(timer));
  }

  /** Returns the variant that hls.js loads from, or will load from first. */
  #getLevel() {
    return /** @type {Level | undefined} */ (this.#hls.levels[Math.max(this.#hls.loadLevel, 0)]);
  }

  /**
   * Returns the lag in seconds that grows to PEAK_LAG_SEGMENTS with the next segment.
   * @param {LevelDetails} details
   */
  #getTargetLag(details) {
    const ageSeconds = (performance.now() - this.#savedTime) / 1000;
    return PEAK_LAG_SEGMENTS * details.targetduration - Math.min(ageSeconds, details.targetduration);
  }

  /** hls.js sometimes starts at the beginning of a segment instead of at its target latency. */
  #alignStart() {
    const details = this.#hls.latestLevelDetails;
    if (this.#isLive && details) {
      video.currentTime = Math.max(video.currentTime, details.edge - this.#getTargetLag(details));
    }
  }

  /**
   * Reads an edge's response headers before hls.js acts on the response.
   * @param {XMLHttpRequest} request
   * @param {URL} url
   */
  #observeRequest(request, url) {
    if (!this.#pathways.has(url.host) || url.pathname.endsWith(".json")) {
      return;
    }
    request.addEventListener("progress", () => this.#watchdog.recordProgress());
    request.addEventListener("readystatechange", () => {
      if (request.readyState !== XMLHttpRequest.HEADERS_RECEIVED) {
        return;
      }
      const age = request.getResponseHeader("Spillway-Age");
      const maxRendition = request.getResponseHeader("Spillway-Max-Rendition");
      if (age !== null) {
        this.#savedTime = performance.now() - Number(age);
      }
      if (age !== null || maxRendition !== null) {
        this.#limitRendition(maxRendition === null ? undefined : Number(maxRendition));
      }
      if (request.getResponseHeader("Spillway-Move")) {
        queueMicrotask(() => this.#leaveEdge(url.host, "the edge asked its viewers to move", 0, true));
      }
    });
  }

  /**
   * hls.js omits variants that the browser cannot decode and sorts the rest by picture size, so its indexes are not the edge's.
   * @param {number | undefined} renditionIndex The edge's highest rendition, or undefined for no limit.
   */
  #limitRendition(renditionIndex) {
    const { levels, loadLevel, autoLevelCapping } = this.#hls;
    const refusedIndex = levels.findIndex((level) => Number(level.attrs["STABLE-VARIANT-ID"]) > (renditionIndex ?? Infinity));
    const levelIndex = refusedIndex < 0 ? -1 : Math.max(refusedIndex - 1, 0);
    if (levelIndex >= 0 && levelIndex < loadLevel && levelIndex !== autoLevelCapping) {
      reportEvent("rendition", `The edge is busy. Lowering quality to ${formatRendition(levels[levelIndex])}.`);
    }
    this.#hls.autoLevelCapping = levelIndex;
  }

  /** @param {ErrorData} error */
  #handleError(error) {
    const request = error.networkDetails instanceof XMLHttpRequest ? error.networkDetails : undefined;
    const status = request?.status ?? 0;
    const text = status >= 400 && request?.responseType === "text" ? request.responseText.trim() : "";
    const reason = text || (status === 429 ? "the edge refused a request" : "the server does not answer");
    const retrySeconds = Number(request?.getResponseHeader("Retry-After") ?? 0);
    const isRenditionRefusal = status === 429 && request?.getResponseHeader("Spillway-Max-Rendition");
    const isEdgeError = /^(level|frag)Load/.test(error.details) && status !== 404 && status !== 503 && !isRenditionRefusal;
    if (error.details === "manifestIncompatibleCodecsError") {
      this.#end(`this browser cannot decode the stream (${error.reason})`, undefined);
    } else if (error.details.startsWith("manifest")) {
      const isDenied = status === 400 || status === 401 || status === 403;
      this.#end(reason, isDenied ? undefined : retrySeconds);
    } else if (error.details === "fragGap") {
      this.#watchdog.isLoadingSegment = false;
      this.#reportSkip(Number(error.frag?.sn));
      this.#followPathwayChange("hls.js changes the edge after a gap", false);
    } else if (isEdgeError) {
      this.#leaveEdge(new URL(error.frag?.url ?? error.url ?? location.href).host, reason, retrySeconds, status !== 429);
    } else if (error.fatal) {
      this.#end(`playback failed (${error.details})`, retrySeconds);
    }
  }

  /**
   * hls.js meets the same gap again in each rendition that it tries.
   * @param {number} sequence
   */
  #reportSkip(sequence) {
    if (!this.#skippedSequences.includes(sequence)) {
      this.#skippedSequences = [sequence, ...this.#skippedSequences].slice(0, MAX_SKIPPED_COUNT);
      reportEvent("skip", `Segment ${sequence} is missing from the stream and was skipped.`);
    }
  }

  /**
   * Continues on the other edge with the next segment, or ends if there is none.
   * @param {string} host
   * @param {string} reason
   * @param {number} retrySeconds
   * @param {boolean} hasFailed False if the edge only refused.
   */
  #leaveEdge(host, reason, retrySeconds, hasFailed) {
    const pathway = this.#pathways.get(host);
    if (this.#lifetime.signal.aborted || pathway === undefined || this.#abandonedHosts.has(host)) {
      return;
    }
    this.#abandonedHosts.add(host);
    if (hasFailed) {
      this.#failedPathways.add(pathway);
    }
    const backup = [...this.#pathways].find(([otherHost]) => !this.#abandonedHosts.has(otherHost));
    if (!backup) {
      this.#end(reason, retrySeconds);
      return;
    }
    reportEvent("failover", `Moving from ${host} to ${backup[0]}: ${reason}.`);
    this.#hls.stopLoad();
    this.#hls.pathwayPriority = [backup[1]];
    this.#watchdog.recordProgress();
    this.#hls.startLoad();
  }

  /**
   * @param {string} reason
   * @param {number | undefined} retrySeconds
   */
  #end(reason, retrySeconds) {
    this.#lifetime.abort();
    this.#hls.destroy();
    this.#resolveEnded({ reason, retrySeconds, failedPathways: [...this.#failedPathways] });
  }

  async #handleTick() {
    const level = this.#getLevel();
    const details = this.#hls.latestLevelDetails;
    if (!level) {
      return;
    }
    this.#followPathwayChange("the edge is not ready", true);
    if (details && video.played.length > 0) {
      this.#followLivePoint(details);
    }
    if (await this.#watchdog.detectFailure(level.uri, details?.targetduration ?? 0)) {
      this.#leaveEdge(new URL(level.uri).host, "the edge does not answer", 0, true);
    }
  }

  /**
   * Notes a new edge. hls.js and the steering manifest can choose one too, even one that the page had left.
   * @param {string} reason
   * @param {boolean} hasFailed Whether the previous edge has failed.
   */
  #followPathwayChange(reason, hasFailed) {
    const level = this.#getLevel();
    const host = level ? new URL(level.uri).host : this.#host;
    if (host === this.#host) {
      return;
    }
    this.#abandonedHosts.delete(host);
    this.#leaveEdge(this.#host, reason, 0, hasFailed);
    this.#host = host;
    showStatistic("edge", host);
  }

  /** @param {LevelDetails} details */
  #followLivePoint(details) {
    const lag = details.edge - video.currentTime;
    showStatistic("lag", formatSeconds(lag));
    showStatistic("buffer", formatSeconds(this.#hls.mainForwardBufferInfo?.len ?? 0));
    if (!this.#isLive) {
      return;
    }
    if (!video.paused && lag > MAX_LAG_SEGMENTS * details.targetduration) {
      const distance = lag - this.#getTargetLag(details);
      video.currentTime += distance;
      reportEvent("jump", `Jumped forward ${formatSeconds(distance)} to stay live.`);
    }
    const wasLate = this.#isLate;
    this.#isLate = performance.now() - this.#savedTime > LATE_AGE_SEGMENTS * details.targetduration * 1000;
    if (this.#isLate && !wasLate) {
      reportEvent("late", "The next segment is late.");
    }
  }
}
