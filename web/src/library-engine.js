import { listEventMessages } from "./emsg.js";
import { explainKeyFailure, fetchKey, prepareKeyTags, requestFirstKey } from "./encryption.js";
import { PlaybackError, TrackChangeError } from "./errors.js";
import { decodeText, defineLoader } from "./loader.js";
import { findTrack, identifyTrack } from "./playlist.js";
import { adjustTimestampMap } from "./subtitles.js";
import { chooseSpeed, convertTime, findGapEnd, findPlayableStart, FORWARD_BUFFER_SEGMENTS, getBufferedSeconds, isFiller, locatePosition, measureBufferedGaps, measureOmittedTime, TOLERANCE_SECONDS } from "./timeline.js";
import { deriveController } from "./wait.js";
import { WebVTTExtractor } from "./webvtt-mp4.js";

/** @import Hls, { ErrorData, Fragment, FragmentLoaderContext, InitPTSFoundData, LevelDetails } from "hls.js" */
/** @import { EventMessage } from "./emsg.js" */
/** @import { FileSupplier } from "./loader.js" */
/** @import { Context, Engine, Playback, Start } from "./types.js" */

const BACK_BUFFER_SECONDS = 10;

/** A busy edge changes its limit every few segments, and the viewer need not hear of each change. */
const LIMIT_NOTICE_INTERVAL_MS = 60_000;
/** How long hls.js avoids a rendition that an edge refused. */
const RENDITION_PENALTY_MS = 10_000;
/** hls.js also waits this long after each gap, by default for 1 s. */
const RETRY_DELAY_MS = 50;
/** A seek by more than this is the viewer's. The browser and hls.js correct positions by less. */
const MIN_SEEK_SECONDS = 1;
/** The picture stops up to this far before a hole in the buffer. A shorter step needs no notice. */
const HOLE_SECONDS = 0.25;
/** The duration of an entry without video. */
const PLACEHOLDER_SECONDS = 0.001;
/** Cues wait this long for the tags of the segments that a jump has passed. */
const HISTORY_TIMEOUT_MS = 5000;
const MAX_KEY_RETRY_DELAY_MS = 1000;
/** hls.js fills a shorter hole in the audio with silence. */
const MAX_FILLED_AUDIO_SECONDS = 10;

/** Returns hls.js, or undefined if the bundle lacks it or the browser has no Media Source Extensions. */
export async function loadLibrary() {
  const library = await import("hls.js").then(
    (module) => module.default,
    () => undefined,
  );
  return library?.isSupported() ? library : undefined;
}

/**
 * Attaches a new instance of hls.js to the video element, until the returned controller is aborted. This takes tens
 * of milliseconds, so a first start does it during the join. An engine later completes files, from which the instance loads.
 * @param {Context} context
 * @param {typeof Hls} library
 * @param {AbortSignal} signal
 */
export function attachLibrary({ video, options, keyConfig }, library, signal) {
  const [controller, files] = [deriveController(signal), /** @type {FileSupplier} */ ({})];
  const hls = new library({
    ...keyConfig,
    loader: defineLoader(files),
    // The application gets advertisements as cues.
    interstitialsController: undefined,
    backBufferLength: BACK_BUFFER_SECONDS,
    liveSyncOnStallIncrease: 0,
    errorPenaltyExpireMs: RENDITION_PENALTY_MS,
    cmcd: { contentId: options.channel },
  });
  Object.assign(hls.config.fragLoadPolicy.default.errorRetry ?? {}, { retryDelayMs: RETRY_DELAY_MS });
  Object.assign(hls.config.keyLoadPolicy.default.errorRetry ?? {}, { maxRetryDelayMs: MAX_KEY_RETRY_DELAY_MS });
  controller.signal.addEventListener("abort", () => {
    hls.destroy();
    video.playbackRate = video.defaultPlaybackRate;
  });
  hls.attachMedia(video);
  return { hls, files, controller, Events: library.Events };
}

/**
 * Reports whether gap is too short for a frame: the end of a stream, or the entry that carries late audio. hls.js changes a fragment's own duration.
 * @param {Fragment} gap
 */
function isPlaceholder(gap) {
  return gap.tagList.some(([name, seconds]) => name === "INF" && Number(seconds) <= PLACEHOLDER_SECONDS);
}

/**
 * @param {LevelDetails} details
 * @param {number} seconds
 */
function shiftFragments({ fragments }, seconds) {
  fragments.forEach((fragment) => fragment.setStart(fragment.start + seconds));
}

/**
 * At a reload, hls.js gives the newest initialization section to every fragment without one, and then cannot parse the MPEG-TS before a change to fMP4.
 * @param {LevelDetails} details
 */
function removeLaterInitSections({ fragments }) {
  fragments.filter(({ initSegment, cc }) => initSegment && initSegment.cc > cc).forEach((fragment) => (fragment.initSegment = null));
}

/**
 * LibraryEngine plays any source through hls.js, and makes the picture follow the source's target.
 * @implements {Engine}
 */
export class LibraryEngine {
  #context;
  #playback;
  #start;
  #hls;
  #cues;
  #extractor = new WebVTTExtractor();
  /** The time at the last tick, or of the engine's last seek. */
  #expectedTime;
  /** @type {Fragment | undefined} */
  #playingFragment;
  /** @type {WeakMap<Fragment, EventMessage[]>} */
  #eventMessages = new WeakMap();
  /** @type {InitPTSFoundData["timestampOffsets"]} The media timestamp at time 0, by discontinuity number. */
  #timestampOffsets = [];
  #lastSkippedSequence = 0;
  /** The beginning of the run of filler that is playing. */
  #fillerStartTime = Infinity;
  /** @type {LevelDetails["fragments"][number] | undefined} The newest fragment that a playlist has listed. */
  #newestFragment;
  /** The media time that the next jump passes beyond its distance on the element's timeline. */
  #omittedSeconds = 0;
  /** @type {LevelDetails | undefined} The latest playlist of a rendition that is on the element's timeline. */
  #alignedDetails;
  /** The latest hole that #realignAudio has left in the buffer. */
  #audioHole = { start: 0, end: 0 };
  #defaultHoleSeconds;
  #nextLimitNoticeTime = 0;

  /**
   * @param {Context} context
   * @param {{playback: Playback, start: Start}} input
   * @param {ReturnType<typeof attachLibrary>} attachment
   */
  constructor(context, { playback, start }, { hls, files, Events, controller: { signal } }) {
    const { video, options, tracks } = context;
    this.#hls = hls;
    this.#start = start;
    this.#context = context;
    this.#playback = playback;
    this.#cues = context.cues;
    this.#expectedTime = start.time;
    this.#defaultHoleSeconds = hls.config.maxBufferHole;
    this.transport = playback.source.transport;
    this.#cues.changeTimeline(start.resumeTime ?? start.time);
    if (start.resumeTime === undefined) {
      this.#cues.seekTo(start.time - MIN_SEEK_SECONDS);
    }
    /** @type {FileSupplier["readFile"]} */
    const readFile = async (request, transfer, signal) => {
      const { type, url, responseType } = request;
      const { frag } = /** @type {Partial<FragmentLoaderContext>} */ (request);
      if (type === "manifest") {
        return { status: 200, body: tracks.subtitles === "" ? start.multivariant.replace(/(TYPE=SUBTITLES.*),DEFAULT=YES/g, "$1") : start.multivariant };
      } else if (type === "key" || type === "server-certificate") {
        context.isKeyMissing = true;
        const reply = await fetchKey(options, url, signal);
        context.isKeyMissing = reply.status !== 200;
        return reply;
      }
      const reply = await playback.source.readFile(url, transfer, signal);
      signal.throwIfAborted();
      this.#limitRendition();
      if (frag && typeof reply.body !== "string") {
        if (frag.type === "subtitle") {
          return { ...reply, body: adjustTimestampMap(this.#extractor.convertFile(reply.body, frag.level)) };
        }
        this.#eventMessages.set(frag, listEventMessages(reply.body));
      }
      // After an error of its first segment or key, hls.js would prefer EXT-X-START to the start position.
      return responseType === "text" ? { ...reply, body: prepareKeyTags(options, decodeText(reply.body).replace(/^#EXT-X-START:.*\n/m, "")) } : reply;
    };
    tracks.audio = identifyTrack(start.multivariant, "audio", tracks.audio);
    const [audio, subtitles] = [findTrack(start.multivariant, "audio", start.audioName ?? tracks.audio), findTrack(start.multivariant, "subtitles", tracks.subtitles)];
    Object.assign(files, { readFile, handleFailure: playback.handleFailure, signal: playback.controller.signal });
    Object.assign(hls.config, {
      startPosition: start.time,
      audioPreference: audio && { name: audio.name },
      subtitlePreference: subtitles && { name: subtitles.name },
    });
    this.#limitBuffer();
    Object.defineProperty(hls, "liveSyncPosition", { get: () => this.#getSyncPosition() });
    // Deferred, so that hls.js finishes its own handling first.
    hls.on(Events.ERROR, (_, failure) => queueMicrotask(() => signal.aborted || this.#handleError(failure)));
    hls.once(Events.MANIFEST_PARSED, (_, { levels }) => (hls.startLevel = Math.max(0, levels.findIndex(({ uri }) => uri === start.variantURL))));
    hls.on(Events.FRAG_CHANGED, (_, { frag }) => (this.#playingFragment = frag));
    hls.on(Events.FRAG_CHANGED, (_, { frag }) => (this.#fillerStartTime = isFiller(frag) ? Math.min(this.#fillerStartTime, frag.start) : Infinity));
    hls.on(Events.FRAG_CHANGED, (_, { frag }) => isFiller(frag) && this.#skipFiller(frag));
    hls.on(Events.FRAG_PARSING_METADATA, (_, { samples }) => this.#cues.addSamples(samples, video.currentTime - 2 * BACK_BUFFER_SECONDS));
    hls.on(Events.INIT_PTS_FOUND, (_, { timestampOffsets }) => (this.#timestampOffsets = timestampOffsets));
    hls.on(Events.FRAG_BUFFERED, (_, { frag }) => this.#addEventMessages(frag));
    hls.on(Events.FRAG_BUFFERED, (_, { frag }) => this.#realignAudio(frag));
    hls.on(Events.LEVEL_UPDATED, (_, { details }) => this.#alignRendition(details));
    hls.on(Events.AUDIO_TRACK_UPDATED, (_, { details }) => this.#alignTrack(details));
    hls.on(Events.SUBTITLE_TRACK_UPDATED, (_, { details }) => this.#alignTrack(details));
    const fetchHistory = () => playback.source.fetchHistory?.(deriveController(playback.controller.signal, HISTORY_TIMEOUT_MS).signal);
    hls.on(Events.LEVEL_UPDATED, (_, { details }) => this.#cues.addFragments(details.fragments, (index) => playback.source.describeSegment(index)?.sequence, fetchHistory));
    hls.on(Events.SUBTITLE_TRACK_SWITCH, (_, { id }) => signal.aborted || this.#recordTrack("subtitles", hls.subtitleTracks[id]?.name ?? ""));
    // hls.js requests a gap's initialization section. When it turns to another rendition, the abort of that request would end the new one too.
    hls.on(Events.LEVEL_UPDATED, (_, { details }) => details.fragments.filter(({ gap }) => gap).forEach((fragment) => (fragment.initSegment = null)));
    hls.on(Events.LEVEL_UPDATED, (_, { details }) => removeLaterInitSections(details));
    hls.on(Events.AUDIO_TRACK_UPDATED, (_, { details }) => removeLaterInitSections(details));
    hls.on(Events.SUBTITLE_TRACK_UPDATED, (_, { details }) => removeLaterInitSections(details));
    hls.on(Events.LEVEL_UPDATED, (_, { details }) => this.#expirePlaylists(details));
    hls.on(Events.LEVEL_UPDATED, (_, { details }) => this.#discardStalePlaylists(details));
    hls.on(Events.LEVEL_UPDATED, (_, { details }) => this.#recordOmittedTime(details));
    hls.on(Events.LEVEL_LOADING, (_, { levelInfo, deliveryDirectives }) => deliveryDirectives?.msn === undefined && this.#resumeBlockingReloads(levelInfo.details));
    hls.on(Events.LEVEL_LOADED, () => this.handleTick());
    hls.once(Events.AUDIO_TRACK_LOADED, (_, { details }) => requestFirstKey(hls, details.fragments.find(({ end }) => start.time < end)));
    video.addEventListener("loadedmetadata", () => this.handleTick(), { signal });
    video.addEventListener("seeking", () => this.#detectSeek(), { signal });
    hls.loadSource(start.url);
  }

  #limitBuffer() {
    const { isLive, seeks, video } = this.#context;
    // hls.js loads only one segment beyond a hole that is longer than maxBufferHole, and counts a shorter one as buffered.
    const gapSeconds = isLive ? 0 : measureBufferedGaps(video, video.currentTime, (time) => this.#findGapEnd(this.#hls.levels, time));
    this.#hls.config.maxBufferHole = this.#defaultHoleSeconds + gapSeconds;
    this.#hls.config.maxMaxBufferLength = (!isLive && seeks.expectsSeek() ? 1 : FORWARD_BUFFER_SEGMENTS) * this.#start.timeline.targetduration + gapSeconds;
  }

  /**
   * Reports whether hls.js has started details at time 0 because it has ended. Its oldest segments
   * still expire, so that it can begin later than a playlist that was loaded before it.
   * @param {LevelDetails} details
   */
  #needsAlignment({ live, fragments }) {
    return this.transport === "hls" && !live && fragments[0]?.start === 0;
  }

  /** @param {LevelDetails} details */
  #alignRendition(details) {
    const reference = this.#alignedDetails;
    if (reference && this.#needsAlignment(details)) {
      const position = { sequence: Math.max(details.startSN, reference.startSN), offsetSeconds: 0 };
      shiftFragments(details, locatePosition(reference, position) - locatePosition(details, position));
    }
    this.#alignedDetails = details.fragments.length > 0 ? details : reference;
  }

  /** @param {LevelDetails} details A track has sequence numbers of its own, so it is aligned by the picture's date. */
  #alignTrack(details) {
    if (this.#needsAlignment(details)) {
      const { time } = this.#locatePicture();
      shiftFragments(details, time - convertTime(this.#alignedDetails ?? this.#start.timeline, details, time));
    }
  }

  /** hls.js goes to this time after an error of its first segment or key, and when the picture has left the playlist. null keeps the position. */
  #getSyncPosition() {
    const [{ video, isLive }, playlistStart] = [this.#context, this.#hls.latestLevelDetails?.fragmentStart ?? 0];
    if (video.played.length === 0 && (!isLive || this.#start.time >= playlistStart)) {
      return Math.max(this.#start.time, playlistStart);
    }
    // handleTick moves a replay to its oldest media instead.
    return (video.paused && video.played.length > 0) || !isLive ? null : Reflect.get(Object.getPrototypeOf(this.#hls), "liveSyncPosition", this.#hls);
  }

  /**
   * Makes hls.js reload another rendition's playlist before it uses one that ends within the buffer. It trusts a playlist for as long as its
   * duration, which in a replay is hours. It would then load that playlist's last segment instead of the one that the current rendition lacks.
   * @param {LevelDetails} current
   */
  #expirePlaylists({ endSN, targetduration }) {
    const { isLive, video } = this.#context;
    for (const { details } of isLive ? [] : this.#hls.levels) {
      if (details?.live && details.endSN < endSN && details.edge < video.currentTime + 2 * FORWARD_BUFFER_SEGMENTS * targetduration) {
        Object.defineProperty(details, "expired", { value: true });
      }
    }
  }

  /**
   * Makes hls.js align another rendition's next playlist with current. If it has a version that does not overlap, it estimates the
   * start from the mean segment duration, and would place the first segment after a discontinuity at that wrong time.
   * @param {LevelDetails} current
   */
  #discardStalePlaylists(current) {
    for (const level of this.#hls.levels) {
      if (level.details?.live && level.details !== current && level.details.endSN <= current.startSN) {
        level.details = undefined;
      }
    }
  }

  /**
   * Makes hls.js take the next playlist for an advance. After an unchanged one, as on a return to
   * a rendition, it would poll every half target duration, and hear of a backlog that much later.
   * @param {LevelDetails | undefined} previous The playlist that a request without blocking is about to replace.
   */
  #resumeBlockingReloads(previous) {
    if (previous?.canBlockReload && this.#context.isLive && this.transport === "hls") {
      Object.defineProperty(previous, "lastPartSn", { value: previous.endSN - 1 });
    }
  }

  /** @param {LevelDetails} details */
  #recordOmittedTime({ fragments, endSN, targetduration }) {
    const previous = this.#newestFragment;
    if (fragments.length > 0 && endSN > (previous?.sn ?? -1)) {
      this.#omittedSeconds += previous && this.transport === "hls" ? measureOmittedTime(previous, fragments[0], targetduration) : 0;
      this.#newestFragment = fragments[fragments.length - 1];
    }
  }

  /** @param {number} seconds The distance on the element's timeline. */
  #reportJump(seconds) {
    this.#context.reportNotice({ kind: "jump", seconds: seconds + this.#omittedSeconds });
    this.#omittedSeconds = 0;
  }

  /** @param {Fragment} fragment */
  #addEventMessages(fragment) {
    const { baseTime = 0, timescale = 1 } = this.#timestampOffsets[fragment.cc] ?? {};
    const samples = this.#eventMessages.get(fragment)?.map((message) => ({ ...message, pts: message.seconds + (message.isRelative ? fragment.start : -baseTime / timescale) }));
    this.#eventMessages.delete(fragment);
    this.#cues.addSamples(samples ?? [], this.#context.video.currentTime - 2 * BACK_BUFFER_SECONDS);
  }

  /**
   * Makes hls.js place the audio after fragment by its timestamps. It removes a hole of MAX_FILLED_AUDIO_SECONDS or more from the audio
   * of MPEG-TS, and appends each following segment's audio to that, so the later pictures would never have any.
   * @param {Fragment} fragment
   */
  #realignAudio({ elementaryStreams: { audio, video } }) {
    if (audio && video && video.endPTS - audio.endPTS >= MAX_FILLED_AUDIO_SECONDS) {
      this.#audioHole = { start: audio.endPTS, end: video.endPTS };
      Reflect.get(this.#hls, "streamController").resetTransmuxer();
    }
  }

  /** @param {ErrorData} failure */
  #handleError(failure) {
    const { details, fatal, error, reason, frag, levelRetry } = failure;
    const isUnsupported = fatal && (details === "manifestIncompatibleCodecsError" || details === "bufferAddCodecError");
    const finalError = isUnsupported ? new PlaybackError("unsupported", reason ?? error.message) : explainKeyFailure(failure);
    // hls.js would retry a segment that the decoder has rejected, and move the picture back each time.
    const hasDecoderFailed = fatal ? failure.type === "mediaError" : details === "bufferAppendingError" || details === "bufferAddCodecError";
    if (hasDecoderFailed && this.transport === "webtransport" && !this.#context.keepsCodecs) {
      // A segment without separate tracks arrives without the names of its codecs.
      this.#context.keepsCodecs = true;
      this.#playback.handleFailure(new TrackChangeError(error.message));
    } else if (this.transport === "webtransport" && (isUnsupported || details === "bufferAddCodecError")) {
      // Over HLS the browser can choose a rendition with other codecs than the lowest.
      this.#context.lacksLowestCodec = true;
      this.#playback.handleFailure(error);
    } else if (fatal || finalError) {
      this.#playback.handleFailure(finalError ?? error);
    } else if (details === "fragGap" && frag) {
      // hls.js would avoid a rendition with a gap, also for a later segment that no other has.
      this.#hls.levels.forEach((level) => (level.loadError = 0));
      // With levelRetry it tries another rendition. It can meet a gap more than once.
      if (frag.type === "main" && !levelRetry && !isPlaceholder(frag) && Number(frag.sn) > this.#lastSkippedSequence) {
        this.#lastSkippedSequence = Number(frag.sn);
        this.#context.reportNotice({ kind: "skip", first: Number(frag.sn), last: Number(frag.sn) });
      }
    }
  }

  /** hls.js omits variants that the browser cannot decode and sorts the rest by picture size, so its indexes are not the edge's. */
  #limitRendition() {
    const { levels, loadLevel } = this.#hls;
    const refusedIndex = levels.findIndex((level) => Number(level.attrs["STABLE-VARIANT-ID"]) > (this.#playback.source.maxRendition ?? Infinity));
    const levelIndex = refusedIndex < 0 ? -1 : Math.max(refusedIndex - 1, 0);
    if (levelIndex >= 0 && levelIndex < loadLevel && performance.now() > this.#nextLimitNoticeTime) {
      this.#nextLimitNoticeTime = performance.now() + LIMIT_NOTICE_INTERVAL_MS;
      this.#context.reportNotice({ kind: "rendition", bitrate: levels[levelIndex].averageBitrate });
    }
    this.#hls.autoLevelCapping = levelIndex;
  }

  listAudioTracks() {
    return this.#hls.audioTracks.map(({ name, lang }, index) => ({ name, language: lang, isSelected: index === this.#hls.audioTrack }));
  }

  /** @param {string} name */
  selectAudioTrack(name) {
    this.#recordTrack("audio", name);
    if (this.transport === "hls") {
      this.#hls.setAudioOption({ name });
    } else {
      // The viewer may deliver the new track only from the next segment on, so the old one plays until then.
      this.#hls.nextAudioTrack = this.#hls.audioTracks.findIndex((track) => track.name === name);
    }
  }

  /**
   * @param {"audio" | "subtitles"} kind
   * @param {string} name
   */
  #recordTrack(kind, name) {
    this.#context.tracks[kind] = identifyTrack(this.#start.multivariant, kind, name);
    this.#playback.source.updateTracks?.();
  }

  /** Until hls.js has reached it, the picture counts as being at its start. */
  #locatePicture() {
    const fragment = this.#playingFragment;
    return fragment ? { fragment, time: this.#context.video.currentTime } : findPlayableStart(this.#start.timeline, this.#start.time);
  }

  getPosition() {
    const { fragment, time } = this.#locatePicture();
    const sequence = this.#playback.source.describeSegment(Number(fragment.sn))?.sequence;
    return sequence ? { sequence, offsetSeconds: time - fragment.start } : undefined;
  }

  getLastSequence() {
    const details = this.#hls.latestLevelDetails;
    return details?.live === false ? this.#playback.source.describeSegment(details.endSN)?.sequence : undefined;
  }

  /** Reports whether the picture is within two target durations of the playlist's end. */
  isNearEnd() {
    const { edge, targetduration } = this.#hls.latestLevelDetails ?? this.#start.timeline;
    return edge - this.#locatePicture().time < 2 * targetduration;
  }

  getFigures() {
    const { source } = this.#playback;
    const { levels, autoLevelCapping, currentLevel, latestLevelDetails, audioTracks, audioTrack } = this.#hls;
    const [timeline, { fragment, time }] = [latestLevelDetails ?? this.#start.timeline, this.#locatePicture()];
    const { overdueSeconds = 0, ...figures } = source.getFigures(timeline);
    const { sequence, bitrate = levels[currentLevel]?.averageBitrate } = source.describeSegment(Number(fragment.sn)) ?? {};
    const isPictureHeld = isFiller(fragment) && time > this.#fillerStartTime + timeline.targetduration;
    const audio = audioTracks[audioTrack]?.details?.fragments.find(({ end }) => time < end);
    const isSilent = audio ? audio.start <= time && isFiller(audio) && !isFiller(fragment) : figures.missingAudio && !this.#start.audioName;
    return {
      ...figures, sequence, bitrate, maxBitrate: levels[autoLevelCapping]?.averageBitrate, behindLiveSeconds: timeline.edge - time + overdueSeconds,
      isPictureHeld, missingAudio: isSilent ? /** @type {const} */ ("silent") : figures.missingAudio,
    };
  }

  /** Reacts to a seek that the engine has not made. The event "seeking" follows a change of currentTime only after other tasks. */
  #detectSeek() {
    const { video, isLive, handleRewind } = this.#context;
    const [previousTime, seconds] = [this.#expectedTime, video.seeking ? video.currentTime - this.#expectedTime : 0];
    if (!this.#playingFragment) {
      return;
    }
    this.#expectedTime = video.currentTime;
    if (isLive && seconds < -MIN_SEEK_SECONDS) {
      handleRewind();
    } else if (!isLive && Math.abs(seconds) > MIN_SEEK_SECONDS && (seconds < 0 || getBufferedSeconds(video, previousTime) > MIN_SEEK_SECONDS)) {
      this.#cues.seekTo(video.currentTime);
      this.#clampToPlaylist();
    } else if (seconds > HOLE_SECONDS) {
      // hls.js has passed a hole in the buffer, or media that the playlist no longer covers.
      this.#reportJump(seconds);
    }
  }

  /** hls.js does not load the first segment for a time before a playlist that has not ended. With B-frames, even a stream's first segment starts after time 0. */
  #clampToPlaylist() {
    const [{ video }, details] = [this.#context, this.#hls.latestLevelDetails];
    // The audio's playlist can be newer, and then lacks a further expired segment.
    const start = Math.max(details?.fragmentStart ?? 0, this.#hls.audioTracks[this.#hls.audioTrack]?.details?.fragmentStart ?? 0);
    if (details?.live && video.currentTime < start && getBufferedSeconds(video, video.currentTime) < HOLE_SECONDS) {
      const seconds = start - video.currentTime;
      video.currentTime = this.#expectedTime = start + TOLERANCE_SECONDS;
      if (seconds > MIN_SEEK_SECONDS) {
        this.#reportJump(seconds);
      }
    }
  }

  /** @param {number} time */
  #jumpTo(time) {
    const { video } = this.#context;
    const seconds = Number((time - (video.currentTime || this.#expectedTime)).toFixed(2));
    // hls.js extends the duration after the playlist, and the browser would clamp a seek beyond it.
    if (time <= video.duration && seconds > 0) {
      this.#reportJump(seconds);
      video.currentTime = this.#expectedTime = time;
    }
  }

  /**
   * Returns a time just after the gap that all of variants, or the audio, have at time, or 0.
   * @param {{details?: LevelDetails}[]} variants
   * @param {number} time
   */
  #findGapEnd(variants, time) {
    const { audioTracks, audioTrack } = this.#hls;
    return Math.max(...[variants, [audioTracks[audioTrack]]].map((streams) => findGapEnd(streams.flatMap((stream) => stream?.details ?? []), time)));
  }

  /** The element would show a frozen picture for as long as a gap has sound, and would stop at a gap in the sound. */
  #passGap() {
    const time = (this.#context.video.currentTime || this.#expectedTime) + HOLE_SECONDS;
    // hls.js has the other renditions' playlists only once it has given up on a segment.
    const variants = this.#lastSkippedSequence >= Number(this.#locatePicture().fragment.sn) ? this.#hls.levels : [];
    const gapEnd = this.#findGapEnd(variants, time);
    if (gapEnd > 0) {
      this.#jumpTo(gapEnd);
    }
  }

  /**
   * Live playback shows the held picture, because the media after it is not due yet. A replay jumps to that media.
   * @param {Fragment} first
   */
  #skipFiller(first) {
    const fragments = this.#context.isLive ? [] : (this.#hls.levels[first.level]?.details ?? this.#hls.latestLevelDetails)?.fragments;
    const next = fragments?.find((fragment) => Number(fragment.sn) > Number(first.sn) && !isFiller(fragment));
    this.#context.reportNotice({ kind: "skip", first: Number(first.sn), last: next ? Number(next.sn) - 1 : Number(first.sn) });
    if (next) {
      this.#jumpTo(next.start + TOLERANCE_SECONDS);
    }
  }

  handleTick() {
    const { video, isLive } = this.#context;
    const { source, controller } = this.#playback;
    const [details, hasPlayed] = [this.#hls.latestLevelDetails, video.played.length > 0];
    this.#detectSeek();
    this.#limitBuffer();
    if (!details || video.readyState === video.HAVE_NOTHING) {
      return;
    }
    if (hasPlayed && this.#playingFragment && !video.seeking) {
      const playing = details.fragments.find(({ start, end }) => start - HOLE_SECONDS <= video.currentTime && video.currentTime < end) ?? this.#playingFragment;
      this.#cues.advanceTo(video.currentTime, Number(playing.sn), details.fragments, (index) => source.describeSegment(index)?.sequence);
    }
    if (video.paused && (hasPlayed || !video.autoplay)) {
      return;
    }
    if (!isLive && hasPlayed) {
      this.#clampToPlaylist();
    }
    this.#passGap();
    // The viewer's playhead moves while the licence is requested. The start position follows it, so that the picture need not jump after its first frame.
    const followsTarget = hasPlayed || (this.transport === "webtransport" && video.readyState === video.HAVE_METADATA);
    const target = isLive && followsTarget && !controller.signal.aborted && source.getTarget(details);
    if (!target) {
      return;
    }
    if (target.jumpTime !== undefined) {
      const { start, end } = this.#audioHole;
      this.#jumpTo(start <= target.jumpTime && target.jumpTime < end ? end + TOLERANCE_SECONDS : target.jumpTime);
    }
    video.playbackRate = chooseSpeed(target, video.currentTime);
  }
}
