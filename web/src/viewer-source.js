import { findFinalDenial, TokenChangeError, TrackChangeError } from "./errors.js";
import { checkTracks, findTrack, listTracks, listVariants, parseMediaPlaylist } from "./playlist.js";
import { EdgeRoute } from "./route.js";
import { estimateReplayWindow, getBufferedSeconds, isInterrupted, locatePosition } from "./timeline.js";
import { readClaims } from "./tokens.js";
import { getSharedTime } from "./workers/messages.js";

/** @import { Condition, Context, Source, Start } from "./types.js" */
/** @import { Playhead, SegmentEvent, ViewerEvent } from "./workers/messages.js" */

/** No request reaches this URL. It only names the files for hls.js. */
const PLAYLIST_URL = "https://viewer.invalid/index.m3u8";
/** The number of segments that stay readable, as in the viewer's own window. */
const KEPT_SEGMENT_COUNT = 6;
/** The picture stays this far inside the lag limit. It does not seek by less, because a seek itself takes time. */
const MIN_SLACK_SECONDS = 0.3;
/** With no edge and less buffer than this, HLS gets its turn. */
const MIN_BUFFER_SECONDS = 0.5;
/** Sessions that take segments together for over 5 s count as two toward the token's max_sessions. */
const MAX_LIMITED_OVERLAP_MS = 3500;

/** Returns the codecs that the browser decodes, separated by spaces. H.264 and AAC are first, so that another only extends their ladder. */
function listCodecs() {
  const others = ["hvc1.1.6.L93.B0", "av01.0.04M.08", "vp09.00.10.08", "opus", "ac-3", "ec-3"];
  return ["avc1", "mp4a", ...others.filter((codec) => globalThis.MediaSource?.isTypeSupported(`video/mp4; codecs="${codec}"`))].join(" ");
}

/**
 * ViewerSource runs the Go viewer as WebAssembly, and supplies the files that it has verified. The viewer and the edge decide on renditions, failover and lag.
 *
 * Datagrams get their arrival times in a worker of their own. Decoding a segment blocks the
 * viewer's worker for up to 100 ms, which the edge would take for a queue on the link.
 * @implements {Source}
 */
export class ViewerSource extends EventTarget {
  /** @readonly */
  transport = "webtransport";
  /** @type {boolean} */
  hasSessionLimit;
  #context;
  #signal;
  #handleFailure;
  /** @type {Worker} */
  #viewerWorker;
  /** @type {Worker} */
  #transportWorker;
  /** It is aborted when the workers stop, or pass to the source of the next stream. */
  #ownership = new AbortController();
  /** @type {ViewerSource | undefined} The source of the next stream. */
  #successor;
  /** @type {EdgeRoute | undefined} */
  #historyRoute;
  /** @type {SegmentEvent[]} The newest first. */
  #segments = [];
  /** @type {Record<string, string>} */
  #playlists = {};
  /** @type {Playhead | undefined} */
  #playhead;
  /** Set from a jump of the viewer until the picture has followed it. A change of speed would leave it past the lag limit for seconds. */
  #hasJumped = false;
  /** @type {Condition | undefined} */
  #condition;
  /** @type {string | undefined} */
  #edge;
  /** @type {Start | undefined} Set once the source is open. */
  #start;
  /** @type {Context["tracks"]} The selection that the viewer has. */
  #tracks = { audio: "" };

  /**
   * Loads the viewer and opens the steering sessions, but does not join. It throws if the page's origin or policy forbids the workers.
   * @param {Context} context
   * @param {(error: unknown) => void} handleFailure
   * @param {AbortSignal} signal
   * @param {ViewerSource} [previous] The source of the stream that has just ended. Its viewer keeps its session, and so needs no token and no free slot for the next.
   */
  constructor(context, handleFailure, signal, previous) {
    super();
    this.#context = context;
    this.#handleFailure = handleFailure;
    this.#signal = signal;
    this.continuesSession = Boolean(previous);
    this.hasSessionLimit = Boolean(previous?.hasSessionLimit);
    if (previous) {
      previous.#ownership.abort();
      previous.#successor = this;
      this.#viewerWorker = previous.#viewerWorker;
      this.#transportWorker = previous.#transportWorker;
      [this.#tracks, this.#edge] = [previous.#tracks, previous.#edge];
    } else {
      this.#viewerWorker = new Worker(new URL("./viewer-worker.js", import.meta.url), { type: "module" });
      this.#transportWorker = new Worker(new URL("./transport-worker.js", import.meta.url), { type: "module" });
      const { port1, port2 } = new MessageChannel();
      this.#transportWorker.postMessage({ port: port1, hosts: context.options.steering.slice(0, 2) }, [port1]);
      this.#viewerWorker.postMessage({ kind: "load", port: port2, moduleURL: new URL("./viewer.wasm", import.meta.url).href }, [port2]);
    }
    const listening = { signal: this.#ownership.signal };
    for (const worker of [this.#transportWorker, this.#viewerWorker]) {
      worker.addEventListener("message", ({ data }) => this.#handleEvent(data), listening);
      worker.onerror = () => handleFailure(new Error("a worker of the viewer failed"));
    }
    context.tokens.addEventListener("udp", async () => this.#viewerWorker.postMessage({ kind: "token", token: await context.tokens.getToken("udp") }), listening);
    signal.addEventListener("abort", () => {
      this.#stopWorkers();
      this.dispatchEvent(new Event("change"));
    });
  }

  /** The workers tell the edge that the viewer leaves, and then end themselves. It has no effect once another source has them. */
  #stopWorkers() {
    if (!this.#ownership.signal.aborted) {
      this.#viewerWorker.postMessage({ kind: "stop" });
      this.#ownership.abort();
    }
  }

  /** @type {Source["open"]} */
  async open({ library, getPosition }) {
    const { tokens, options, video, keepsCodecs = false } = this.#context;
    const { steering, channel, region = "", network = "" } = options;
    const maxBitrate = this.#context.decodableBitrate ?? options.maxBitrate ?? 0;
    if (!this.continuesSession) {
      const token = await tokens.getToken("udp");
      this.hasSessionLimit = "max_sessions" in readClaims(token);
      this.#copyTracks();
      this.#viewerWorker.postMessage({ kind: "start", config: { token, steering, channel, region, network, maxBitrate, keepsCodecs, codecs: listCodecs(), ...this.#tracks } });
      if (!token || !(await library)) {
        throw new Error("the viewer needs a token for udp, and hls.js");
      }
    }
    // A picture that plays over HLS changes over once the viewer has its segment.
    let deadline = Infinity;
    await this.#waitUntil(() => {
      deadline = Math.min(deadline, this.hasSessionLimit && !this.continuesSession && this.#segments.length > 0 ? performance.now() + MAX_LIMITED_OVERLAP_MS : Infinity);
      const playingSequence = this.continuesSession || performance.now() >= deadline || video.paused || video.readyState < video.HAVE_FUTURE_DATA ? undefined : getPosition()?.sequence;
      return this.#segments.some(({ sequence }) => sequence === (playingSequence ?? sequence));
    });
    this.updateTracks();
    const [first, multivariant, position] = [this.#segments[this.#segments.length - 1], this.#playlists["index.m3u8"], getPosition()];
    const timeline = parseMediaPlaylist(this.#playlists[listVariants(multivariant)[0]], PLAYLIST_URL);
    const nearest = this.#segments.find(({ sequence }) => sequence === position?.sequence) ?? first;
    const shownTime = position?.sequence ? locatePosition(timeline, { ...position, sequence: position.sequence - nearest.sequence + nearest.index }) : NaN;
    // A playhead that starts within a segment is near the lag limit, and moves on while the decoder starts.
    const viewerTime = first.startSeconds > 0 ? first.startSeconds + MIN_SLACK_SECONDS : 0;
    const time = Math.min(shownTime >= 0 ? shownTime : viewerTime, Math.max(first.startSeconds, timeline.edge - MIN_BUFFER_SECONDS));
    return (this.#start = { url: PLAYLIST_URL, multivariant, timeline, time, skippedSeconds: time - shownTime || 0 });
  }

  updateTracks() {
    const { tracks } = this.#context;
    const isMissing = (/** @type {"audio" | "subtitles"} */ kind) => {
      const [selected, requested] = [tracks, this.#tracks].map((names) => findTrack(this.#playlists["index.m3u8"], kind, names[kind]));
      return selected?.uri && tracks[kind] !== this.#tracks[kind] && (selected.name !== requested?.name || !this.#playlists[selected.uri]);
    };
    if (!this.#ownership.signal.aborted && (isMissing("audio") || isMissing("subtitles"))) {
      this.#copyTracks();
      this.#viewerWorker.postMessage({ kind: "tracks", tracks: { ...this.#tracks, codecs: listCodecs() } });
    }
  }

  #copyTracks() {
    const { audio, subtitles = "" } = this.#context.tracks;
    this.#tracks = { audio, subtitles };
  }

  /** @type {Source["readFile"]} */
  async readFile(url, _transfer, signal) {
    const { pathname, searchParams } = new URL(url);
    const name = pathname.slice(1);
    if (name.endsWith(".m3u8")) {
      await this.#waitUntil(() => {
        const { fragments, live } = parseMediaPlaylist(this.#playlists[name] ?? "", url);
        return signal.aborted || !live || fragments.some(({ sn }) => sn >= Number(searchParams.get("_HLS_msn")));
      });
      checkTracks(this.#start?.multivariant ?? "", this.#playlists["index.m3u8"]);
      const videoName = listVariants(this.#playlists["index.m3u8"])[0];
      const hasOtherTrack = listTracks(this.#start?.multivariant ?? "", "audio").length > 1;
      if (name.startsWith("audio-") && isInterrupted(parseMediaPlaylist(this.#playlists[name] ?? "", url), parseMediaPlaylist(this.#playlists[videoName], url), hasOtherTrack)) {
        // The viewer receives only the selected track, so HLS has to supply another.
        this.#context.hasAudioStopped = true;
        throw new TrackChangeError("the audio track has stopped");
      }
      return { status: 200, body: this.#playlists[name] };
    }
    // hls.js takes the buffer that it is given, and may ask again after a seek.
    const body = this.#segments.find(({ files }) => name in files)?.files[name].slice(0);
    // After a change of tracks it can also ask by an outdated playlist, and retries this status with the next.
    return { status: body ? 200 : 503, body: body ?? "" };
  }

  /**
   * The viewer has no tags from before its own window, so they come over HLS.
   * @type {NonNullable<Source["fetchHistory"]>}
   */
  async fetchHistory(signal) {
    const route = new EdgeRoute({ ...this.#context, isLive: false, reportNotice() {} }, { handleHeaders() {}, previous: this.#historyRoute }, signal);
    this.#historyRoute = route;
    return route.fetchHistory((await route.findEdge()).placement.playlist, signal);
  }

  /** @param {() => boolean} isDone */
  async #waitUntil(isDone) {
    for (this.#signal.throwIfAborted(); !isDone(); this.#signal.throwIfAborted()) {
      await new Promise((resolve) => this.addEventListener("change", resolve, { once: true }));
    }
  }

  getCondition() {
    return this.#condition;
  }

  /** @type {Source["getFigures"]} */
  getFigures(timeline) {
    const [newest] = this.#segments;
    if (!timeline || !newest) {
      return {};
    }
    // After the end, the live point moves only with the segments of the next stream.
    const { sequence } = (this.#successor && this.#successor.#segments[0]) ?? newest;
    const overdueSeconds = this.#condition === "ended" ? (sequence - newest.sequence) * timeline.targetduration : Math.max(0, (getSharedTime() - newest.playTime) / 1000 + newest.startSeconds);
    return { edge: this.#edge, overdueSeconds, lateSeconds: this.#condition === "late" ? overdueSeconds : 0, replayWindowSeconds: estimateReplayWindow(sequence, timeline.targetduration) };
  }

  /** @type {Source["describeSegment"]} */
  describeSegment(index) {
    const [oldest] = this.#segments.slice(-1);
    // A paused picture outlasts the kept segments. The skips since then are not counted, and have had their own notices.
    return index < oldest?.index ? { sequence: oldest.sequence - oldest.index + index } : this.#segments.find((segment) => segment.index === index);
  }

  /** @type {Source["getTarget"]} */
  getTarget({ fragments, edge }) {
    const { video } = this.#context;
    if ((this.#condition === "unreachable" || this.#condition === "refused") && getBufferedSeconds(video, video.currentTime) < MIN_BUFFER_SECONDS) {
      this.#handleFailure(new Error("no edge delivers over WebTransport"));
    }
    const [playhead, isStarting] = [this.#playhead, video.played.length === 0];
    // hls.js seeks to the start time only once it has buffered it.
    const currentTime = isStarting ? Math.max(video.currentTime, this.#start?.time ?? 0) : video.currentTime;
    if (!playhead?.sequence || (video.seeking && (!isStarting || getBufferedSeconds(video, currentTime) > 0)) || this.#signal.aborted) {
      return undefined;
    }
    // The timeline omits skipped segments. A playhead among them is at the next listed one, or at the end.
    const getSequence = (/** @type {{sn: number}} */ { sn }) => Number(this.describeSegment(sn)?.sequence);
    const shown = fragments.find(({ start, duration }) => currentTime < start + duration);
    const next = fragments.find((fragment) => getSequence(fragment) >= playhead.sequence) ?? { sn: fragments[fragments.length - 1].sn + 1, start: edge };
    const offsetSeconds = getSequence(next) === playhead.sequence ? playhead.offsetSeconds + ((getSharedTime() - playhead.time) / 1000) * playhead.speed : 0;
    const time = Math.min(next.start + offsetSeconds, edge, video.duration);
    const hasPassedSkip = shown && playhead.sequence - getSequence(shown) > next.sn - shown.sn;
    const [behindSeconds, slackSeconds] = [time - currentTime, Math.max(0, playhead.slackSeconds - MIN_SLACK_SECONDS)];
    // A seek to the end of the playlist shows no frame until the next segment arrives, which a frozen playhead waits for.
    const landingTime = playhead.speed === 0 && !hasPassedSkip ? Math.min(time, edge - MIN_BUFFER_SECONDS) : time;
    const needsJump = landingTime - currentTime > (hasPassedSkip ? 0 : slackSeconds) + (this.#hasJumped || isStarting ? 0 : MIN_SLACK_SECONDS);
    this.#hasJumped = false;
    // A slow device takes long to seek, and would trail again at once, so the jump leads by up to 1 s.
    const leadSeconds = Math.max(0, Math.min(2 * (behindSeconds - MIN_SLACK_SECONDS), 1, getBufferedSeconds(video, time) - MIN_BUFFER_SECONDS));
    // A picture that trails a slow playhead already has the buffer that the viewer is gaining.
    return { time, slackSeconds, speed: behindSeconds > MIN_SLACK_SECONDS ? 1 : playhead.speed, jumpTime: needsJump ? landingTime + leadSeconds : undefined };
  }

  /**
   * Ends the source unless the browser can decode segment. The edge knows no profiles or levels, so the next source gets a lower limit.
   * @param {SegmentEvent} segment
   */
  #checkCodec({ bitrate, playlists }) {
    const codec = /CODECS="[^"]*?\b((?:avc[13]|hvc1|hev1|dvh[1e]|av01|vp09)\.[^,"]+)/.exec(playlists?.["index.m3u8"])?.[1];
    if (!codec || globalThis.MediaSource?.isTypeSupported(`video/mp4; codecs="${codec}"`) !== false) {
      return true;
    }
    const [message, isLowest] = [`the browser cannot decode ${codec}`, bitrate > (this.#context.decodableBitrate ?? Infinity)];
    this.#context.decodableBitrate = bitrate - 1;
    this.#handleFailure(isLowest ? new Error(message) : new TrackChangeError(message));
    return false;
  }

  /** @param {string} message */
  async #handleDenial(message) {
    const { tokens } = this.#context;
    const deniedToken = await tokens.getToken("udp");
    const token = await tokens.refreshToken("udp").catch(() => "");
    this.#handleFailure(token && token !== deniedToken ? new TokenChangeError(message) : new Error(message));
  }

  /** @param {ViewerEvent} event */
  #handleEvent(event) {
    const { reportNotice } = this.#context;
    switch (event.kind) {
      case "segment":
        if (!this.#checkCodec(event)) {
          return;
        }
        // A new stream begins at index 0.
        this.#segments = [event, ...this.#segments.slice(0, Math.min(event.index, KEPT_SEGMENT_COUNT - 1))];
        // A frozen playhead can jump over an overdue segment, so the stream stays late until it moves.
        [this.#playlists, this.#condition] = [event.playlists, this.#condition === "late" && this.#playhead?.speed === 0 ? "late" : undefined];
        break;
      case "tracks":
        this.#segments = this.#segments.map((segment) => (segment.index === event.index ? { ...segment, files: event.files } : segment));
        this.#playlists = event.playlists;
        break;
      case "ended":
        [this.#playlists, this.#condition] = [event.playlists, "ended"];
        if (event.tags) {
          this.#context.cues.addFinalTags(event.sequence, event.tags);
        }
        if (this.#start) {
          this.dispatchEvent(new Event("ended"));
          this.#stopWorkers();
        } else if (this.continuesSession) {
          this.#handleFailure(new Error("the next stream has ended too"));
        }
        break;
      case "playhead":
        if (this.#condition === "late" && this.#playhead?.speed === 0 && event.speed > 0) {
          this.#condition = undefined;
        }
        this.#playhead = event;
        this.#hasJumped ||= event.hasJumped;
        break;
      case "jump":
      case "skip":
        reportNotice(event);
        break;
      case "refusal":
        this.#condition = "refused";
        reportNotice(event);
        if (this.#segments.length === 0) {
          this.#handleFailure(new Error("the join over WebTransport was refused"));
        }
        break;
      case "condition":
        this.#condition = event.condition;
        if (this.continuesSession && this.#segments.length === 0 && event.condition === "unreachable") {
          this.#handleFailure(new Error("no edge answers over WebTransport"));
        }
        break;
      case "attached":
        if (event.isMove) {
          reportNotice({ kind: "failover", reason: "the viewer has changed its edge" });
        }
        [this.#edge, this.#condition] = [event.edge, undefined];
        break;
      case "failed": {
        const denial = findFinalDenial(event.denialCode, event.message);
        if (event.isDenied && !denial) {
          this.#handleDenial(event.message);
        } else {
          this.#handleFailure(denial ?? new Error(event.message));
        }
      }
    }
    this.dispatchEvent(new Event("change"));
  }
}
