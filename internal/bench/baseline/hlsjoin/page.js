// Joins once with the defaults of hls.js, posts the fields of hlsjoin.observation, and opens the next page.
const joinTimeoutMilliseconds = 10000;
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const Hls = /** @type {typeof import("hls.js").default} */ (Reflect.get(window, "Hls"));
const joinPath = `/joins/${location.search.slice(1)}`;

/** @param {number} milliseconds */
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

const { source, playMilliseconds, preconnects } = await (await fetch(joinPath)).json();
if (preconnects) {
  document.head.append(Object.assign(document.createElement("link"), { rel: "preconnect", crossOrigin: "", href: new URL(source).origin }));
}
await sleep((preconnects ? 1000 : 200) + 200 * Math.random());
const result = { start: 0, frozen: 0, bitrate: 0, trace: "" };
const player = new Hls();
const joinTime = performance.now();
/** @param {string} name */
const addTrace = (name) => (result.trace += ` ${name}@${(performance.now() - joinTime).toFixed()}`);
player.on(Hls.Events.MANIFEST_LOADED, () => addTrace("manifest"));
player.once(Hls.Events.LEVEL_LOADED, () => addTrace("playlist"));
player.on(Hls.Events.FRAG_LOADED, (_, { frag }) => addTrace(`${frag.type}/${frag.level}/${frag.sn}@${(frag.stats.loading.start - joinTime).toFixed()}`));
player.once(Hls.Events.AUDIO_TRACK_LOADED, () => addTrace("audio-playlist"));
player.on(Hls.Events.ERROR, (_, { details }) => addTrace(details));
player.attachMedia(video);
player.loadSource(source);
await Promise.race([new Promise((resolve) => video.addEventListener("playing", resolve)), sleep(joinTimeoutMilliseconds)]);
let sampleTime = performance.now();
result.start = sampleTime - joinTime;
for (const endTime = sampleTime + playMilliseconds; sampleTime < endTime; ) {
  await sleep(20);
  const interval = performance.now() - sampleTime;
  result.frozen += video.readyState < video.HAVE_FUTURE_DATA ? interval : 0;
  result.bitrate += ((player.levels[Math.max(0, player.currentLevel)]?.averageBitrate ?? 0) * interval) / playMilliseconds;
  sampleTime += interval;
}
player.destroy();
location.href = await (await fetch(joinPath, { method: "POST", body: JSON.stringify(result) })).text();
