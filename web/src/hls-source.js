import { TrackChangeError } from "./errors.js";
import { decodeText, Transfer } from "./loader.js";
import { buildReplayParameters, checkTracks, findTrack, getFileName, hasTrackChange, isRenditionPlaylist, listTracks, listVariants, nameReplayPeriod, parseMediaPlaylist, readFirstPeriod, removeAudio } from "./playlist.js";
import { ReplayBoundary } from "./replay-boundary.js";
import { EdgeRoute } from "./route.js";
import { chooseLiveStart, convertTime, estimateReplayWindow, findGapEnd, findPlayableStart, findStreamStart, FORWARD_BUFFER_SEGMENTS, getBufferedSeconds, getLiveTarget, isFiller, isInterrupted, lacksMedia, locatePosition, locateReplayRequest } from "./timeline.js";
import { waitForRetry } from "./wait.js";

/** @import { Reply } from "./loader.js" */
/** @import { MediaPlaylist } from "./playlist.js" */
/** @import { Position, Timeline } from "./timeline.js" */
/** @import { Condition, Context, Source } from "./types.js" */

/** A playlist older than this many target durations means that the stream is late. */
const LATE_AGE_SEGMENTS = 1.5;
/** A save that seems later than the encoder's pace by more than this is late, and not from a CDN's cache. */
const MAX_CACHE_DELAY_MS = 3000;
const ARRIVAL_COUNT = 8;
/** This many bytes of a media playlist include its first numbers. */
const HEAD_LENGTH = 512;
/** A viewer must hear of missing media within 5 s. */
const TRACK_NOTICE_DELAY_MS = 4000;

/**
 * HLSSource supplies the files of one live playback or replay from an edge's HLS.
 * @implements {Source}
 */
export class HLSSource {
  /** @readonly */
  transport = "hls";
  /** @type {number | undefined} The share of packets that the edge has to send again. */
  lossRatio;
  /** The index of the highest rendition that the edge grants. */
  maxRendition = Infinity;
  #context;
  #signal;
  #route;
  #isLive;
  /** @type {Timeline | undefined} The first playlist. */
  #timeline;
  /** @type {Condition | undefined} Why open waits. */
  #condition;
  /** When the origin saved the newest segment, on the clock of performance.now. */
  #savedTime = Infinity;
  /** @type {{time: number, endMs: number}[]} When a CDN first listed each recent segment, the newest first. */
  #arrivals = [];
  /** When the edge last stated savedTime. */
  #reportTime = 0;
  /** When the edge expects the request for the newest segment. */
  #turnTime = 0;
  /** @type {number | undefined} The target duration of the newest segment. One long segment raises that of the playlist. */
  #targetSeconds;
  /** @type {number | undefined} The media time of the live point. */
  #endSeconds;
  /** @type {{url: string, endSeconds: number, lastName?: string} | undefined} The latest playlist of a rendition if it has ended, and the live point at that time. */
  #endedPlaylist;
  #isPollingLivePoint = false;
  #multivariant = "";
  /** @type {string | undefined} The IDs of the newest segment's separate tracks. */
  #newestTrackIDs;
  /** @type {ReplayBoundary | undefined} Set once a replay is open. */
  #boundary;
  /** @type {{name: string, uri: string} | undefined} The selected audio track, while another or none plays in its place. */
  #interruptedAudio;
  /** @type {{url: string, timeline: MediaPlaylist} | undefined} The latest live playlist of a rendition that the engine has read. */
  #videoPlaylist;
  #hasAudioResumed = false;
  /** A discontinuity number that the replay's playlists must include. */
  #period = Infinity;
  /** Their URLs name it, because it precedes a change from fMP4. No playlist has both sides of that. */
  #namesPeriod = false;
  /** The media between the end of those playlists and the live point when the source opened. */
  #laterSeconds = 0;
  /** @type {HLSSource | undefined} Loads the first files of the stream after this one. */
  #successor;
  /** @type {Map<string, {transfer: Transfer, reply: Promise<Reply>}> | undefined} The first files that the previous source has loaded for this one. */
  #preloadedFiles;
  /** @type {Map<string, {transfer: Transfer, reply: Promise<Reply>}>} The first files by name, until the engine takes them. */
  #firstFiles = new Map();
  /** @type {Set<Transfer>} */
  #transfers = new Set();

  /**
   * @param {Context} context
   * @param {Source | undefined} previous The source continues its edge session, and then needs no steering node.
   * @param {AbortSignal} signal
   */
  constructor(context, previous, signal) {
    this.#context = context;
    this.#isLive = context.isLive;
    this.#signal = signal;
    const handleHeaders = (/** @type {Headers} */ headers) => this.#readHeaders(headers);
    /** @type {EdgeRoute | undefined} */
    const previousRoute = previous instanceof HLSSource ? previous.#route : undefined;
    /** @type {HLSSource | undefined} */
    const preloader = previous instanceof HLSSource ? previous.#successor : undefined;
    this.#preloadedFiles = preloader && preloader.#firstFiles;
    this.#route = new EdgeRoute(context, { handleHeaders, previous: previousRoute }, signal);
  }

  /** @type {Source["open"]} */
  async open({ library, getPosition: getRequestedPosition, isRetry, followsEnd = false }) {
    const route = this.#route;
    const getPosition = () => {
      const position = getRequestedPosition();
      if (position?.startsStream && this.#timeline) {
        return { sequence: findStreamStart(this.#timeline), offsetSeconds: 0 };
      }
      return position && position.sequence === undefined ? { offsetSeconds: position.offsetSeconds + this.#laterSeconds } : position;
    };
    route.state.isRetry = isRetry;
    // The placement of a previous source can describe another stream.
    let [isOutdated, hasReloaded, replayPlaylist] = [followsEnd && Boolean(this.#context.placement), false, ""];
    for (;;) {
      const [{ placement }, hasLibrary] = await Promise.all([route.findEdge(), library.then(Boolean)]);
      if (performance.now() - this.#reportTime > route.targetSeconds * 1000) {
        // The join's files have become too old during the download of hls.js.
        placement.files.clear();
      }
      this.#multivariant = this.#rewritePlaylistURLs(replayPlaylist || placement.playlist);
      const selectedAudio = hasLibrary ? findTrack(this.#multivariant, "audio", this.#context.tracks.audio) : undefined;
      const urls = [listVariants(this.#multivariant)[0], selectedAudio?.uri ?? ""];
      const [timeline, selectedTimeline] = await Promise.all(urls.filter(Boolean).map((url) => this.#fetchTimeline(url)));
      [this.#timeline, route.targetSeconds] = [timeline, timeline?.targetduration ?? route.targetSeconds];
      const position = getPosition();
      const replayTime = timeline && position && !this.#isLive ? locatePosition(timeline, position) : undefined;
      if (timeline && position && !this.#isLive && (await this.#selectEarlierPlaylists(urls[0], timeline, locateReplayRequest(timeline, position, followsEnd) + (followsEnd ? timeline.targetduration : 0)))) {
        continue;
      }
      this.#condition = this.#findObstacle(timeline, followsEnd ? replayTime : undefined, hasLibrary);
      if (timeline?.live && (this.#isLive || isRetry) && position?.sequence === timeline.fragments.slice(-1)[0].sn && findPlayableStart(timeline, locatePosition(timeline, position)).time < locatePosition(timeline, position)) {
        this.#condition ??= "late"; // The previous picture has shown all of the newest segment.
      }
      if (this.#condition) {
        [isOutdated, hasReloaded] = [isOutdated || this.#condition !== "late", false];
      }
      isOutdated ||= this.#hasTrackChange();
      const replayStart = timeline && replayTime !== undefined && hasLibrary ? findPlayableStart(timeline, replayTime).fragment : undefined;
      // The join's playlists are current only once.
      urls.forEach((url) => placement.files.delete(getFileName(url)));
      if (timeline && this.#condition === "ended") {
        // The end has a sequence number of its own. The random delay spreads the joins of all who wait.
        await route.fetchFile(`${urls[0]}${urls[0].includes("?") ? "&" : "?"}_HLS_msn=${timeline.fragments.slice(-1)[0].sn + 2}`, new Transfer(), this.#signal);
        await waitForRetry(Math.random() * route.targetSeconds * 500, this.#signal);
      } else if (!timeline || this.#condition) {
        await waitForRetry(route.targetSeconds * 1000, this.#signal);
      } else if (!hasReloaded && replayStart?.programDateTime && (this.#laterSeconds > 0 || replayStart.cc < timeline.fragments.slice(-1)[0].cc)) {
        // An earlier stream may have other renditions and tracks than the newest.
        [replayPlaylist, hasReloaded] = [(await route.fetchPlacement(buildReplayParameters(timeline, replayStart, this.#laterSeconds)))?.playlist ?? "", true];
      } else if (!hasReloaded && isOutdated) {
        await route.reloadPlacement(this.#hasTrackChange());
        hasReloaded = true;
      } else {
        // An earlier encoder of a replay may have had other tracks, or multiplexed audio.
        const hasSound = (/** @type {MediaPlaylist} */ { fragments }) => (replayStart ? fragments.some(({ cc, gap }) => cc === replayStart.cc && !gap) : !fragments.slice(-1).some(lacksMedia));
        const needsSubstitute = selectedTimeline && (replayStart ? !hasSound(selectedTimeline) : this.#isLive && this.#isInterrupted(selectedTimeline, timeline));
        const { audioName, audioTimeline } = needsSubstitute ? await this.#findSubstituteAudio(hasSound) : { audioName: undefined, audioTimeline: selectedTimeline };
        const multivariant = needsSubstitute && !audioName ? removeAudio(this.#multivariant) : this.#multivariant;
        const { fileURLs, ...start } = await this.#chooseStart(timeline, { audioTimeline, position: getPosition(), isRetry, followsEnd });
        this.#context.hasAudioStopped = this.#isLive && needsSubstitute;
        this.#interruptedAudio = needsSubstitute && (this.#isLive || audioName) ? selectedAudio : undefined;
        if (!this.#isLive) {
          this.#period = findPlayableStart(timeline, start.time).fragment.cc;
          this.#boundary = new ReplayBoundary(this.#period, isRetry || Boolean(needsSubstitute));
        }
        (hasLibrary ? fileURLs : []).forEach((url) => this.#prefetchFile(url));
        placement.files.clear();
        const downloaded = Promise.all(Array.from(this.#firstFiles.values(), ({ reply }) => reply));
        return { url: placement.url, multivariant, timeline, downloaded, audioName, ...start };
      }
    }
  }

  /**
   * Selects the playlists that precede a change from fMP4, if time is before timeline and they have not expired. It reports whether it did.
   * @param {string} url
   * @param {MediaPlaylist} timeline
   * @param {number} time
   */
  async #selectEarlierPlaylists(url, { fragments: [first], edge }, time) {
    if (time >= 0 || first.cc === 0) {
      return false;
    }
    const { status, body } = await this.#route.fetchFile(nameReplayPeriod(url, first.cc - 1), new Transfer(), this.#signal);
    if (status !== 200 || !(parseMediaPlaylist(decodeText(body), url).fragments.slice(-1)[0]?.sn < first.sn)) {
      return false;
    }
    [this.#period, this.#namesPeriod, this.#laterSeconds] = [first.cc - 1, true, this.#laterSeconds + edge];
    this.#firstFiles.clear();
    return true;
  }

  /** @type {NonNullable<Source["preloadNextStream"]>} */
  preloadNextStream(request) {
    if (!this.#successor && (this.#boundary?.getRemainingSeconds() || this.#getUnlistedSeconds() > 0)) {
      this.#successor = new HLSSource(this.#context, this, this.#signal);
      this.#successor.open(request).then(({ downloaded }) => downloaded).catch(() => {}); // The next source loads what is missing.
    }
  }

  /** Returns the media between the end of an ended playlist and the live point. */
  #getUnlistedSeconds() {
    return this.#laterSeconds + Math.max(0, (this.#endSeconds ?? 0) - (this.#endedPlaylist?.endSeconds ?? Infinity));
  }

  /**
   * Points multivariant at the live playlists, or at the replay playlists that have the origin's numbers. A CDN's URLs have no query, and its reloads do not block.
   * @param {string} multivariant
   */
  #rewritePlaylistURLs(multivariant) {
    if (this.#isLive) {
      return multivariant.replaceAll("/live.m3u8?", "/live.m3u8?turn=player&");
    }
    return multivariant.replace(/^#EXT-X-START:.*\n/m, "").replace(/\/(?:live|replay)[^/\n]*\.m3u8([^"\n]*)/g, (_, query) => {
      const parameters = new URLSearchParams(query);
      ["replay", "live_end", "start"].forEach((name) => parameters.delete(name));
      return `/replay.m3u8?${parameters}`.replace(/\?$/, "");
    });
  }

  #hasTrackChange() {
    return this.#newestTrackIDs !== undefined && hasTrackChange(this.#multivariant, this.#newestTrackIDs);
  }

  /**
   * @param {Timeline} audioTimeline
   * @param {Timeline} videoTimeline
   */
  #isInterrupted(audioTimeline, videoTimeline) {
    return isInterrupted(audioTimeline, videoTimeline, listTracks(this.#multivariant, "audio").length > 1);
  }

  /** @param {(audioTimeline: MediaPlaylist) => boolean} hasSound */
  async #findSubstituteAudio(hasSound) {
    for (const { name, uri } of listTracks(this.#multivariant, "audio")) {
      const audioTimeline = uri ? await this.#fetchTimeline(uri) : undefined;
      if (!uri || (audioTimeline && hasSound(audioTimeline))) {
        return { audioName: name, audioTimeline };
      }
    }
    return {};
  }

  /**
   * Live playback never begins with the last seconds of a finished stream, which give away the result.
   * A browser's native HLS cannot start at a position, so it would also repeat those of a late one.
   * @param {Timeline | undefined} timeline
   * @param {number | undefined} endTime The time at which the previous source of a replay has ended.
   * @param {boolean} hasLibrary
   * @returns {Condition | undefined}
   */
  #findObstacle(timeline, endTime, hasLibrary) {
    if (!timeline) {
      return "not_started";
    } else if (!timeline.live && (this.#isLive || (endTime !== undefined && timeline.fragments.every(({ gap, start }) => gap || start < endTime)))) {
      return "ended";
    }
    return this.#isLive && !hasLibrary && this.#isLate() ? "late" : undefined;
  }

  /**
   * Live playback starts no earlier than position, and so repeats nothing. Its retry also passes the
   * discontinuities that the failed engine may have buffered, because hls.js cannot play across a change of the tracks.
   * @param {MediaPlaylist} timeline
   * @param {{audioTimeline?: MediaPlaylist, position?: Position, isRetry: boolean, followsEnd: boolean}} request
   */
  async #chooseStart(timeline, { audioTimeline, position, isRetry, followsEnd }) {
    const requestedTime = position && (this.#isLive ? locatePosition(timeline, position) : locateReplayRequest(timeline, position, followsEnd));
    const time = Math.max(this.#isLive ? chooseLiveStart(timeline, this.#getAge()) : 0, requestedTime ?? 0);
    const passed = timeline.fragments.filter(({ isDiscontinuous, start }) => this.#isLive && isRetry && isDiscontinuous && start <= time + FORWARD_BUFFER_SEGMENTS * timeline.targetduration);
    const start = await this.#findMedia(timeline, audioTimeline, Math.max(time, passed.pop()?.start ?? 0));
    return { ...start, skippedSeconds: start.time - (requestedTime ?? start.time) };
  }

  /**
   * Returns the first start from time on that has a picture and sound. hls.js hangs if its first segment is a gap.
   * @param {MediaPlaylist} timeline
   * @param {MediaPlaylist | undefined} audioTimeline
   * @param {number} time
   * @returns {Promise<{time: number, variantURL: string, fileURLs: string[]}>}
   */
  async #findMedia(timeline, audioTimeline, time) {
    const [firstURL, ...otherURLs] = listVariants(this.#multivariant);
    let start = { ...findPlayableStart(timeline, time), variantURL: firstURL };
    const timelines = new Map([[firstURL, timeline]]);
    // Another rendition may have a segment that the lowest lacks.
    for (const variantURL of this.#isLive ? [] : otherURLs) {
      if (start.time <= time && !isFiller(start.fragment)) {
        break;
      }
      const otherTimeline = (await this.#fetchTimeline(variantURL)) ?? timeline;
      timelines.set(variantURL, otherTimeline);
      const other = findPlayableStart(otherTimeline, time);
      const replacesFiller = other.time === start.time && isFiller(start.fragment) && !isFiller(other.fragment);
      start = (time <= other.time && other.time < start.time) || replacesFiller ? { ...other, variantURL } : start;
    }
    // The engine skips filler to the next media of its own rendition, which another can precede.
    const findNextSequence = (/** @type {MediaPlaylist} */ { fragments }) => fragments.find((fragment) => fragment.sn > start.fragment.sn && !lacksMedia(fragment))?.sn ?? Infinity;
    const nextSequence = Math.min(...Array.from(timelines.values(), findNextSequence));
    if (isFiller(start.fragment) && nextSequence < findNextSequence(timelines.get(start.variantURL) ?? timeline)) {
      const next = timeline.fragments.find(({ sn, cc }) => sn === nextSequence && cc === start.fragment.cc);
      if (next && next.start > time) {
        return this.#findMedia(timeline, audioTimeline, next.start);
      }
    }
    const audioTime = audioTimeline ? convertTime(timeline, audioTimeline, start.time) : 0;
    const soundTime = start.time + (audioTimeline ? findGapEnd([audioTimeline], audioTime) - audioTime : 0);
    if (soundTime > Math.max(time, start.time)) {
      return this.#findMedia(timeline, audioTimeline, soundTime);
    }
    return { ...start, fileURLs: [...start.fragment.fileURLs, ...(audioTimeline ? findPlayableStart(audioTimeline, audioTime).fragment.fileURLs : [])] };
  }

  /** @param {string} url */
  async #fetchTimeline(url) {
    const { status, body } = await this.#prefetchFile(url);
    const timeline = parseMediaPlaylist(status === 200 ? decodeText(body) : "", url);
    return timeline.fragments.length > 0 ? { ...timeline, targetduration: this.#targetSeconds ?? timeline.targetduration } : undefined;
  }

  /** @param {string} url */
  #prefetchFile(url) {
    const preloaded = url.includes(".m3u8") ? undefined : this.#preloadedFiles?.get(getFileName(url));
    const transfer = preloaded?.transfer ?? new Transfer();
    const fetchFile = () => this.#fetchFile(url, transfer, this.#signal);
    const reply = preloaded ? preloaded.reply.catch(fetchFile) : fetchFile();
    this.#firstFiles.set(getFileName(url), { transfer, reply });
    return reply;
  }

  /** @type {Source["readFile"]} */
  async #fetchFile(url, transfer, signal) {
    this.#transfers.add(transfer);
    // The picture can continue without a track's segment.
    const track = /** @type {"audio" | "subtitles" | undefined} */ (/^(audio|subtitles)-.*\/\d/.exec(getFileName(url))?.[1]);
    const timer = track && setTimeout(() => this.#context.reportNotice({ kind: "track", track }), TRACK_NOTICE_DELAY_MS);
    try {
      const reply = await this.#route.fetchFile(this.#namesPeriod ? nameReplayPeriod(url, this.#period) : url, transfer, signal);
      if (this.#namesPeriod || !url.includes("/replay.m3u8") || reply.status !== 200 || readFirstPeriod(decodeText(reply.body.slice(0, HEAD_LENGTH))) <= this.#period) {
        return reply;
      }
      // The container has changed from fMP4, unless the period has expired.
      const named = await this.#route.fetchFile(nameReplayPeriod(url, this.#period), transfer, signal);
      this.#namesPeriod ||= named.status === 200;
      return named.status === 200 ? named : reply;
    } finally {
      clearTimeout(timer);
      this.#transfers.delete(transfer);
    }
  }

  /** @type {Source["readFile"]} */
  async readFile(url, transfer, signal) {
    const reply = await this.#takeFile(url, transfer, signal);
    if (reply.status !== 200 || !url.includes(".m3u8")) {
      return reply;
    }
    const [text, isRendition] = [decodeText(reply.body), isRenditionPlaylist(url)];
    if (text.includes("#EXT-X-SKIP:") && url.includes("_HLS_skip=") && this.#boundary?.needsWholePlaylist(text, this.#hasTrackChange())) {
      return this.readFile(url.replace(/_HLS_skip=\w+&?/, ""), transfer, signal);
    }
    if (isRendition) {
      // A playlist that ends at a change from fMP4 stays ended while the live point advances.
      const lastName = /(\d+)\.\w+.*\n#EXT-X-ENDLIST/.exec(text.slice(-200))?.[1];
      const endSeconds = lastName && lastName === this.#endedPlaylist?.lastName ? this.#endedPlaylist.endSeconds : Number(reply.headers?.get("Spillway-End")) / 1000 || this.#endSeconds;
      this.#endedPlaylist = endSeconds && text.includes("#EXT-X-ENDLIST") ? { url: url.replace(/_HLS_msn=\d+/, ""), endSeconds, lastName } : undefined;
      if (this.#endedPlaylist && !this.#isPollingLivePoint) {
        this.#pollLivePoint().catch(() => {}); // It rejects when the source is aborted.
      }
    }
    if (this.#boundary) {
      if (isRendition) {
        this.#boundary.addPlaylist(text, this.#hasTrackChange());
      }
      // getFigures adds the media after #endedPlaylist, so the remainder must not include it.
      return { ...reply, body: this.#boundary.clipPlaylist(text, isRendition || !this.#endedPlaylist) };
    }
    checkTracks(this.#multivariant, reply.headers?.get("Spillway-Tracks") ?? this.#multivariant);
    if (isRendition) {
      this.#videoPlaylist = { url: url.replace(/_HLS_msn=\d+/, ""), timeline: parseMediaPlaylist(text, url) };
      this.#pollInterruptedAudio().catch(() => {}); // The next playlist causes another attempt.
    }
    if (this.#hasAudioResumed || (url.includes("/audio-") && (await this.#hasAudioStopped(parseMediaPlaylist(text, url), signal)))) {
      throw new TrackChangeError(`the audio track has ${this.#hasAudioResumed ? "resumed" : "stopped"}`);
    }
    return reply;
  }

  /**
   * Confirms an interruption with a new playlist of the video, because the engine's can be older than audioTimeline.
   * @param {MediaPlaylist} audioTimeline
   * @param {AbortSignal} signal
   */
  async #hasAudioStopped(audioTimeline, signal) {
    const video = this.#videoPlaylist;
    if (!video || !this.#isInterrupted(audioTimeline, video.timeline)) {
      return false;
    }
    const { status, body } = await this.#fetchFile(video.url, new Transfer(), signal);
    return status === 200 && this.#isInterrupted(audioTimeline, parseMediaPlaylist(decodeText(body), video.url));
  }

  /** The engine does not reload a playlist that has ended, but the channel can start again. */
  async #pollLivePoint() {
    for (this.#isPollingLivePoint = true; ; ) {
      await waitForRetry(this.#route.targetSeconds * 1000, this.#signal);
      if (this.#endedPlaylist && !this.#context.video.ended) {
        const headers = await this.#route.fetchHeaders(this.#endedPlaylist.url, this.#signal).catch(() => undefined);
        this.#endSeconds = Number(headers?.get("Spillway-End")) / 1000 || this.#endSeconds;
      }
    }
  }

  /** Returns the track that has stopped, unless the viewer has selected another since. */
  #getInterruptedAudio() {
    const track = this.#interruptedAudio;
    return track && track.name === findTrack(this.#multivariant, "audio", this.#context.tracks.audio)?.name ? track : undefined;
  }

  async #pollInterruptedAudio() {
    const track = this.#getInterruptedAudio();
    if (track) {
      const { body } = await this.#fetchFile(track.uri, new Transfer(), this.#signal);
      const { fragments, edge, targetduration } = parseMediaPlaylist(decodeText(body), track.uri);
      // The picture has passed the gap by then.
      this.#hasAudioResumed = edge > 0 && fragments.every((fragment) => !lacksMedia(fragment) || fragment.start < edge - FORWARD_BUFFER_SEGMENTS * targetduration);
    }
  }

  /** @type {NonNullable<Source["fetchHistory"]>} */
  async fetchHistory(signal) {
    return this.#route.fetchHistory(this.#multivariant, signal);
  }

  /** @type {Source["readFile"]} */
  async #takeFile(url, transfer, signal) {
    const first = this.#firstFiles.get(getFileName(url));
    this.#firstFiles.delete(getFileName(url));
    const { video } = this.#context;
    // Only a picture that can afford it waits for its turn on a busy edge.
    if (this.#turnTime > performance.now() && !url.includes(".m3u8") && getBufferedSeconds(video, video.currentTime) > this.#route.targetSeconds) {
      transfer.loading.start = this.#turnTime;
      await waitForRetry(this.#turnTime - performance.now(), signal);
    }
    return first ? first.reply.finally(() => transfer.copyTiming(first.transfer)) : this.#fetchFile(url, transfer, signal);
  }

  /** @param {Headers} headers */
  #readHeaders(headers) {
    const [age, target, turn, maxRendition, lossRatio] = ["Age", "Target", "Turn", "Max-Rendition", "Loss"].map((name) => headers.get(`Spillway-${name}`));
    this.#newestTrackIDs = headers.get("Spillway-Tracks") ?? this.#newestTrackIDs;
    this.#endSeconds = Number(headers.get("Spillway-End")) / 1000 || this.#endSeconds;
    this.#targetSeconds = Number(target) || this.#targetSeconds;
    if (turn !== null) {
      this.#turnTime = performance.now() + Number(turn);
    }
    if (age !== null || headers.has("Spillway-End")) {
      this.#reportTime = performance.now();
      this.#savedTime = age === null ? this.#estimateSavedTime(Number(headers.get("Spillway-End"))) : this.#reportTime - Number(age);
    }
    if (age !== null || maxRendition !== null) {
      this.maxRendition = Number(maxRendition ?? Infinity);
    }
    if (lossRatio !== null) {
      this.lossRatio = Number(lossRatio);
    }
  }

  /**
   * A CDN's playlist has no age. The recent one that arrived earliest, at the pace of the media, has spent the least time in the cache.
   * @param {number} endMs The media time at which the playlist that has just arrived ends.
   */
  #estimateSavedTime(endMs) {
    const now = performance.now();
    if (endMs !== this.#arrivals[0]?.endMs) {
      this.#arrivals = [{ time: now, endMs }, ...this.#arrivals].slice(0, ARRIVAL_COUNT);
    }
    const estimates = this.#arrivals.map((arrival) => arrival.time + endMs - arrival.endMs);
    return Math.min(...estimates.filter((time) => time > estimates[0] - MAX_CACHE_DELAY_MS));
  }

  /** Returns the seconds since the origin saved the newest segment. */
  #getAge() {
    return Math.max(0, performance.now() - this.#savedTime) / 1000;
  }

  /** The age also grows if the engine has stopped loading, so only an edge that keeps reporting an overdue segment shows a late stream. */
  #isLate() {
    const [now, targetMs] = [performance.now(), this.#route.targetSeconds * 1000];
    return now - this.#savedTime > LATE_AGE_SEGMENTS * targetMs && this.#reportTime - this.#savedTime > targetMs && now - this.#reportTime < 2 * targetMs;
  }

  getCondition() {
    const { state: { condition }, targetSeconds } = this.#route;
    const [now, targetMs] = [performance.now(), targetSeconds * 1000];
    const isSlow = [...this.#transfers].some(({ loading: { first } }) => first > 0 && now - first > targetMs / 2);
    return condition ?? this.#condition ?? (isSlow ? "slow" : this.#timeline?.live && (this.#isLate() || this.#videoPlaylist?.timeline.fragments.slice(-1)[0]?.gap) ? "late" : undefined);
  }

  /** @type {Source["getFigures"]} */
  getFigures(timeline = this.#timeline) {
    const edge = this.#route.getEdgeHost();
    if (!timeline) {
      return { edge };
    }
    const [{ fragments, targetduration, live }, clippedSeconds = 0] = [timeline, timeline === this.#timeline ? 0 : this.#boundary?.getRemainingSeconds()];
    const remainingSeconds = clippedSeconds + this.#getUnlistedSeconds();
    const lateSeconds = live ? Math.max(0, this.#getAge() - targetduration) : 0;
    return {
      edge, lateSeconds, missingAudio: this.#getInterruptedAudio() && "replaced",
      overdueSeconds: live ? lateSeconds : remainingSeconds,
      replayWindowSeconds: this.#isLive ? estimateReplayWindow(fragments[fragments.length - 1].sn, targetduration, this.#endSeconds) : timeline.edge + remainingSeconds - fragments[0].start,
    };
  }

  /** @type {Source["describeSegment"]} */
  describeSegment(index) {
    return { sequence: index };
  }

  /** @type {Source["getTarget"]} */
  getTarget({ fragments, edge, live, targetduration }) {
    const target = this.#isLive ? getLiveTarget({ fragments, edge, live, targetduration: this.#targetSeconds ?? targetduration }, live ? this.#getAge() : 0, this.#context.video) : undefined;
    // The lag limit also holds after the end, but there is no live point to follow.
    return live ? target : target?.jumpTime === undefined ? undefined : { ...target, jumpTime: target.time };
  }
}
