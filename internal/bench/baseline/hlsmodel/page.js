// Plays one stream with the defaults of hls.js, and posts the fields of hlsmodel.observation.
const sampleMilliseconds = 100;
const parameters = new URLSearchParams(location.search);
const video = /** @type {HTMLVideoElement} */ (document.querySelector("video"));
const Hls = /** @type {typeof import("hls.js").default} */ (Reflect.get(window, "Hls"));

/** @param {number} milliseconds */
const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

await sleep(Number(parameters.get("delay")));
const result = { firstSegmentMilliseconds: 0, startMilliseconds: 0, frozenMilliseconds: 0 };
const player = new Hls();
const joinTime = performance.now();
player.once(Hls.Events.FRAG_LOADED, (_, { frag }) => {
  result.firstSegmentMilliseconds = frag.stats.loading.end - joinTime;
});
player.loadSource(parameters.get("source") ?? "");
player.attachMedia(video);
await new Promise((resolve) => video.addEventListener("playing", resolve));
let sampleTime = performance.now();
result.startMilliseconds = sampleTime - joinTime;
for (const endTime = sampleTime + Number(parameters.get("watch")); sampleTime < endTime; ) {
  const position = video.currentTime;
  await sleep(sampleMilliseconds);
  const now = performance.now();
  if (video.currentTime === position || video.readyState < video.HAVE_FUTURE_DATA) {
    result.frozenMilliseconds += now - sampleTime;
  }
  sampleTime = now;
}
await fetch(`result/${parameters.get("id")}`, { method: "POST", body: JSON.stringify(result) });
