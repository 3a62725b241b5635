// Runs a Player with instances of hls.js that load nothing by themselves. A test reads their files and raises their events.
import Hls from "hls.js";
import { Player } from "../src/index.js";
import { parseMediaPlaylist } from "../src/playlist.js";
import { createEnvironment } from "./environment.js";

/** Reads a file through the player's loader. */
export function readFile(hls, request) {
  return new Promise((resolve) => new hls.config.loader().load({ responseType: "text", ...request }, {}, { onSuccess: ({ data }) => resolve(data), onError: resolve }));
}

/** The method of a Fragment of hls.js. */
export function setStart(start) {
  [this.start, this.end] = [start, start + this.duration];
}

export function postEvent(worker, data) {
  worker.dispatchEvent(new MessageEvent("message", { data }));
}

/** Has the viewer's worker deliver a segment, by default its first. */
export function deliverSegment(worker, sequence = 100, index = 0) {
  const playlists = { "index.m3u8": "#EXT-X-STREAM-INF:BANDWIDTH=1\nmedia.m3u8\n", "media.m3u8": `#EXT-X-TARGETDURATION:2\n#EXTINF:2,\n${sequence}.m4s\n` };
  postEvent(worker, { kind: "segment", index, sequence, startSeconds: 0, playlists });
}

export function createLibraryEnvironment(t) {
  const environment = createEnvironment(t);
  const { video, options, signal, waitUntil, waitForResult } = environment;
  const [instances, workers, events] = [[], [], { notice: [], cue: [], metadata: [] }];
  globalThis.self = globalThis;
  globalThis.WebTransport = class {};
  globalThis.Worker = function () {
    const worker = Object.assign(new EventTarget(), {
      postMessage({ kind, config }) {
        worker.isStopped ||= kind === "stop";
        if (kind === "start") {
          workers.push(Object.assign(worker, { config }));
        }
      },
    });
    return worker;
  };
  t.mock.method(Hls, "isSupported", () => true);
  t.mock.method(Hls.prototype, "attachMedia", function () {
    this.removeAllListeners();
    Object.defineProperty(this, "latestLevelDetails", { value: null, writable: true });
    this.destroy = () => video.removeAttribute();
    this.loadSource = (url) => instances.push(this) && (video.src = url);
  });

  function startPlayer(extraOptions) {
    const player = new Player(video, { ...options, ...extraOptions });
    Object.keys(events).forEach((type) => player.addEventListener(type, ({ detail }) => events[type].push(detail)));
    signal.addEventListener("abort", () => player.destroy());
    return player;
  }

  async function loadPlaylist(hls) {
    const [url] = /^https.*/m.exec(await readFile(hls, { type: "manifest" }));
    const text = await waitForResult(readFile(hls, { type: "level", url }));
    const timeline = parseMediaPlaylist(text, url);
    const listTags = (sn) => (new RegExp(`#(EXT-X-CUE.*)\n.*\n${sn}\\.ts`).exec(text)?.slice(1) ?? []).map((name) => [name]);
    const offset = 2 * (timeline.fragments[0].sn - (hls.firstSequence ??= timeline.fragments[0].sn));
    const fragments = timeline.fragments.map(({ sn, start, duration, programDateTime }) => ({ sn, duration, programDateTime, setStart, start: start + offset, end: start + offset + duration, tagList: listTags(sn) }));
    hls.latestLevelDetails = { ...timeline, fragments, edge: timeline.edge + offset, fragmentStart: offset, startSN: fragments[0].sn, endSN: fragments.at(-1).sn };
    hls.emit(Hls.Events.LEVEL_UPDATED, "", { details: hls.latestLevelDetails });
    return hls.latestLevelDetails;
  }

  /** Waits for the next engine, and shows its first segment. */
  async function waitForEngine() {
    await waitUntil(() => instances.length > 0);
    const hls = instances.shift();
    const frag = (await loadPlaylist(hls)).fragments.find(({ end }) => hls.config.startPosition < end);
    video.currentTime = hls.config.startPosition;
    hls.emit(Hls.Events.FRAG_CHANGED, "", { frag });
    return { hls, sequence: frag.sn };
  }

  const listJumps = () => events.notice.filter(({ kind }) => kind === "jump").map(({ seconds }) => seconds);
  return { ...environment, events, workers, instances, startPlayer, loadPlaylist, waitForEngine, listJumps };
}
