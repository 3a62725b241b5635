// Joins once with the defaults of a player, posts the fields of hlsjoin.observation, and opens the next page.
const joinTimeoutMilliseconds = 10000;
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const joinPath = `/joins/${location.search.slice(1)}`;

/** @param {number} milliseconds */
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

const { source, playMilliseconds, kind } = await (await fetch(joinPath)).json();
const [library, option] = kind.split("+");
if (library !== "chromium") {
  await new Promise((onload) => document.head.append(Object.assign(document.createElement("script"), { src: `/${library}`, onload })));
}
if (option === "preconnect") {
  document.head.append(Object.assign(document.createElement("link"), { rel: "preconnect", crossOrigin: "", href: new URL(source).origin }));
}
await sleep((option ? 1000 : 200) + 200 * Math.random());
const result = { start: 0, frozen: 0, bitrate: 0, trace: "" };
const joinTime = performance.now();
/** @param {string} name */
const addTrace = (name) => (result.trace += ` ${name}@${(performance.now() - joinTime).toFixed()}`);

// Each of these returns a function for the played bitrate.
function startHLSJS() {
  const Hls = /** @type {typeof import("hls.js").default} */ (Reflect.get(window, "Hls"));
  const player = new Hls();
  player.on(Hls.Events.MANIFEST_LOADED, () => addTrace("manifest"));
  player.once(Hls.Events.LEVEL_LOADED, () => addTrace("playlist"));
  player.on(Hls.Events.FRAG_LOADED, (_, { frag }) => addTrace(`${frag.type}/${frag.level}/${frag.sn}@${(frag.stats.loading.start - joinTime).toFixed()}`));
  player.once(Hls.Events.AUDIO_TRACK_LOADED, () => addTrace("audio-playlist"));
  player.on(Hls.Events.ERROR, (_, { details }) => addTrace(details));
  player.attachMedia(video);
  player.loadSource(source);
  return () => player.levels[Math.max(0, player.currentLevel)]?.averageBitrate ?? 0;
}

function startShaka() {
  const player = new (Reflect.get(window, "shaka").Player)();
  new PerformanceObserver((list) => list.getEntries().forEach((entry) => addTrace(`${entry.name.replace(/\?.*|.*\/hls\/[^/]+/g, "")}@${(entry.startTime - joinTime).toFixed()}`))).observe({ type: "resource" });
  player.attach(video).then(() => player.load(source));
  return () => player.getStats().streamBandwidth || 0;
}

function startChromium() {
  video.src = source;
  return () => 0;
}

const getBitrate = (library === "hls.js" ? startHLSJS : library === "shaka" ? startShaka : startChromium)();
await Promise.race([new Promise((resolve) => video.addEventListener("playing", resolve)), sleep(joinTimeoutMilliseconds)]);
let sampleTime = performance.now();
result.start = sampleTime - joinTime;
for (const endTime = sampleTime + playMilliseconds; sampleTime < endTime; ) {
  await sleep(20);
  const interval = performance.now() - sampleTime;
  result.frozen += video.readyState < video.HAVE_FUTURE_DATA ? interval : 0;
  result.bitrate += (getBitrate() * interval) / playMilliseconds;
  sampleTime += interval;
}
location.href = await (await fetch(joinPath, { method: "POST", body: JSON.stringify(result) })).text();
