// A virtual clock, a model of the servers' HLS, and a video element with native HLS.
import FakeTimers from "@sinonjs/fake-timers";

export const TARGET_SECONDS = 2;
const LIVE_WINDOW_LENGTH = 6;

/** Returns a seeded generator of numbers from 0 up to 1. */
export function createRandom(seed) {
  let state = (seed * 2654435761) % 2147483647;
  return () => (state = (state * 48271) % 2147483647) / 2147483647;
}

function sleep(delayMs, signal) {
  return new Promise((resolve, reject) => {
    signal?.throwIfAborted();
    signal?.addEventListener("abort", () => reject(signal.reason));
    if (delayMs < Infinity) {
      setTimeout(resolve, delayMs);
    }
  });
}

/** Deployment has the steering nodes s1 to s3, the edges e1 to e4, and a channel that has 100 segments at time 0. */
class Deployment {
  /** Maps a host to "hung", "dead", "isolated" or an HTTP status. */
  faults = {};
  /** The sequence number after which the encoder has stopped, and whether it has ended its stream. */
  lastSequence = Infinity;
  hasEnded = false;
  /** The sequence number at which a replay playlist begins. */
  firstReplaySequence = 1;
  validToken = "first";
  roundTripMs = 30;
  /** The query of a media playlist's URL. It is empty on a CDN. */
  playlistQuery = "?reload=blocking";
  /** Further headers of a media playlist. */
  playlistHeaders = {};
  /** The number of bytes that are missing from the end of a join's response with files, or undefined for one without. */
  missingByteCount;
  /** The separate audio tracks, each with name, language and the eight digits of its id. */
  audioTracks = [];
  /** Returns further tags before a segment of the playlist in directory. */
  getTags = () => "";
  /** The URLs of all requests. */
  requests = [];

  getNewestSequence() {
    return Math.min(this.lastSequence, 100 + Math.floor(performance.now() / 1000 / TARGET_SECONDS));
  }

  listJoins() {
    return this.requests.filter(({ pathname }) => pathname.endsWith("index.m3u8"));
  }

  async fetch(address, { signal }) {
    const url = new URL(address);
    const [, , credential, directory, name] = url.pathname.split("/");
    this.requests.push(url);
    await sleep(this.roundTripMs, signal);
    for (const deadline = performance.now() + 6000; Number(url.searchParams.get("_HLS_msn")) > this.getNewestSequence() && !this.faults[url.host]; ) {
      await sleep(10);
      signal.throwIfAborted();
      if (performance.now() > deadline) {
        return new Response("", { status: 503 });
      }
    }
    const fault = this.faults[url.host];
    if (fault === "hung") {
      await sleep(Infinity, signal);
    } else if (fault === "dead") {
      throw new TypeError("connection refused");
    } else if (fault === "isolated") {
      return new Response("", { status: 503, headers: { "Spillway-Move": "1" } });
    } else if (fault || credential !== this.validToken) {
      return new Response("", { status: fault ?? 403, headers: { "Retry-After": "2" } });
    }
    return name === "index.m3u8" ? this.#placeViewer(url, credential) : name.endsWith(".m3u8") ? this.#renderPlaylist(name, directory) : new Response(name);
  }

  async #placeViewer(url, ticket) {
    const edges = ["e1", "e2", "e3", "e4"].filter((edge) => !url.searchParams.get("exclude")?.includes(edge)).slice(0, 2);
    const tracks = this.audioTracks.map(({ name, language, id }) => `#EXT-X-MEDIA:TYPE=AUDIO,NAME="${name}",LANGUAGE="${language}",URI="https://e1/hls/${ticket}/audio-${id}/live.m3u8"\n`);
    const multivariant = `#EXTM3U\n${tracks.join("")}${edges.map((edge) => `#EXT-X-STREAM-INF:BANDWIDTH=1,PATHWAY-ID="${edge}"\nhttps://${edge}/hls/${ticket}/0/live.m3u8${this.playlistQuery}\n`).join("")}`;
    if (this.missingByteCount === undefined || url.searchParams.get("start") !== "files") {
      return new Response(multivariant);
    }
    const [playlist, segment] = [await this.#renderPlaylist("live.m3u8").text(), `${this.getNewestSequence() - 1}.ts`];
    const body = new TextEncoder().encode(multivariant + playlist + segment);
    const chunks = Array.from({ length: Math.ceil(body.length / 7) }, (_, index) => body.subarray(0, body.length - this.missingByteCount).subarray(7 * index, 7 * index + 7));
    const headers = { "Spillway-Age": 0, "Spillway-Files": `index.m3u8=${multivariant.length}&0/live.m3u8=${playlist.length}&0/${segment}=${segment.length}` };
    return new Response(ReadableStream.from(chunks), { headers });
  }

  #renderPlaylist(name, directory) {
    const newest = this.getNewestSequence();
    const first = name === "live.m3u8" ? newest - LIVE_WINDOW_LENGTH + 1 : this.firstReplaySequence;
    const entries = Array.from({ length: newest - first + 1 }, (_, index) => `${this.getTags(first + index, directory)}#EXTINF:${TARGET_SECONDS},\n${first + index}.ts\n`);
    const text = `#EXTM3U\n#EXT-X-TARGETDURATION:${TARGET_SECONDS}\n#EXT-X-MEDIA-SEQUENCE:${first}\n${entries.join("")}${this.hasEnded ? "#EXT-X-ENDLIST\n" : ""}`;
    return new Response(text, { headers: { ...this.playlistHeaders, "Spillway-Age": performance.now() - (newest - 100) * TARGET_SECONDS * 1000 } });
  }
}

/** Video plays whatever src it is given, unless isFrozen is set. */
class Video extends EventTarget {
  HAVE_NOTHING = 0;
  HAVE_FUTURE_DATA = 3;
  HAVE_ENOUGH_DATA = 4;
  autoplay = true;
  buffered = [];
  isFrozen = false;

  constructor() {
    super();
    this.removeAttribute();
    setInterval(() => {
      if (this.src && !this.ended && !this.isFrozen && (this.played.length === 0 ? this.autoplay : !this.paused)) {
        Object.assign(this, { currentTime: this.currentTime + 0.05, paused: false, readyState: 4, played: { length: 1, start: () => 0 } });
      } else if (this.isFrozen && !this.paused) {
        this.readyState = Math.min(this.readyState, 2);
      }
    }, 50);
  }

  canPlayType() {
    return "maybe";
  }

  removeAttribute() {
    Object.assign(this, { src: "", currentTime: 0, paused: true, ended: false, seeking: false, readyState: 0, played: [] });
  }

  load() {}
}

/** Installs the browser's globals until test ends. */
export function createEnvironment(test) {
  const clock = FakeTimers.install({ toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval", "performance", "Date"] });
  const [deployment, lifetime] = [new Deployment(), new AbortController()];
  Object.assign(globalThis, {
    addEventListener() {},
    location: new URL("https://application.example/"),
    document: { createElement: () => ({ remove() {} }), head: { appendChild: (element) => element } },
    fetch: async (url, init) => Object.defineProperty(await deployment.fetch(url, init), "url", { value: String(url) }),
  });
  test.after(() => {
    lifetime.abort();
    clock.uninstall();
  });
  /** Advances the clock until isDone, and returns the elapsed milliseconds. */
  async function waitUntil(isDone, timeoutMs = 60_000) {
    const startTime = performance.now();
    while (!isDone()) {
      if (performance.now() - startTime > timeoutMs) {
        throw new Error(`timed out after ${timeoutMs} ms waiting for ${isDone}`);
      }
      await clock.tickAsync(10);
    }
    return performance.now() - startTime;
  }
  async function waitForResult(promise) {
    let isSettled = false;
    promise.catch(() => {}).then(() => (isSettled = true));
    await waitUntil(() => isSettled);
    return promise;
  }
  const options = { steering: ["s1", "s2", "s3"], channel: "final", getToken: () => "first" };
  return { clock, deployment, options, video: new Video(), signal: lifetime.signal, waitUntil, waitForResult };
}
