import { Playback } from "./playback.js";
import { formatSeconds, reportEvent, showStatistic, sourceForm, video } from "./view.js";

/** The random delay before a new join is below this limit, which doubles with each playback that never starts. */
const MIN_BACKOFF_SECONDS = 0.25;
const MAX_BACKOFF_SECONDS = 4;
const NATIVE_RETRY_SECONDS = 3;

/** Defined by hls.min.js, which only a release build contains. */
const Hls = /** @type {typeof import("hls.js").default | undefined} */ (Reflect.get(window, "Hls"));

/**
 * Returns the URL of the multivariant playlist on the steering node that served this page.
 * @param {URLSearchParams} source The channel, the token and any join parameters.
 */
function buildJoinURL(source) {
  const [token, channel] = ["token", "channel"].map((name) => encodeURIComponent(source.get(name)?.trim() ?? ""));
  const url = new URL(`../hls/${token}/${channel}/index.m3u8`, location.href);
  for (const [name, value] of source) {
    if (name !== "token" && name !== "channel" && value !== "") {
      url.searchParams.set(name, value);
    }
  }
  return url;
}

/**
 * Joins again whenever a playback ends, until steering denies the request.
 * @param {typeof import("hls.js").default} library
 * @param {URL} joinURL
 */
async function playWithLibrary(library, joinURL) {
  let backoffSeconds = MIN_BACKOFF_SECONDS;
  video.addEventListener("playing", () => (backoffSeconds = MIN_BACKOFF_SECONDS));
  for (;;) {
    const { reason, retrySeconds, failedPathways } = await new Playback(library, joinURL).ended;
    if (retrySeconds === undefined) {
      reportEvent("error", `Cannot play: ${reason}.`);
      return;
    }
    const delaySeconds = retrySeconds + Math.random() * backoffSeconds;
    backoffSeconds = Math.min(2 * backoffSeconds, MAX_BACKOFF_SECONDS);
    reportEvent("refusal", `Joining again in ${formatSeconds(delaySeconds)}: ${reason}.`);
    joinURL.searchParams.set("exclude", failedPathways.join(","));
    await new Promise((resolve) => setTimeout(resolve, delaySeconds * 1000));
  }
}

/** @param {URL} joinURL */
function playNatively(joinURL) {
  const cause = Hls ? "hls.js does not support this browser" : "this build does not include hls.js (build it with the tag “release”)";
  if (!video.canPlayType("application/vnd.apple.mpegurl")) {
    reportEvent("error", `Cannot play: the browser has no native HLS, and ${cause}.`);
    return;
  }
  reportEvent("join", `Using the browser's native HLS, because ${cause}. Failover and the lag limit depend on the browser.`);
  video.addEventListener("error", () => {
    reportEvent("refusal", `Playback failed. Retrying in ${formatSeconds(NATIVE_RETRY_SECONDS)}.`);
    setTimeout(() => video.load(), NATIVE_RETRY_SECONDS * 1000);
  });
  video.addEventListener("resize", () => showStatistic("rendition", `${video.videoHeight}p`));
  video.src = joinURL.href;
}

const source = new URLSearchParams(location.hash.slice(1));
const inputs = [...sourceForm.querySelectorAll("input")];
for (const input of inputs) {
  input.value = source.get(input.name) ?? "";
}
sourceForm.addEventListener("submit", (event) => {
  event.preventDefault();
  inputs.forEach((input) => source.set(input.name, input.value));
  history.replaceState(null, "", `#${source}`);
  location.reload();
});
addEventListener("hashchange", () => location.reload());

if (!source.get("token") || !source.get("channel")) {
  reportEvent("error", "Enter a channel and an HLS token.");
} else if (Hls?.isSupported()) {
  playWithLibrary(Hls, buildJoinURL(source));
} else {
  playNatively(buildJoinURL(source));
}
