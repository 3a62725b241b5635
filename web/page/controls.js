import { readRecord, updateRecord } from "../src/storage.js";
import { getElement, setText, video } from "./elements.js";
import { connectMenus, renderMenus, selectNextSubtitles } from "./menus.js";
import { formatDuration } from "./text.js";

/** @import { Player, Status } from "../src/index.js" */

const CONTROLS_TIMEOUT_MS = 3000;
const REWIND_SECONDS = 30;
const ARROW_KEY_SECONDS = 10;
const ARROW_KEY_VOLUME = 0.1;
/** A position that is this close to the live point means live. */
const LIVE_RANGE_SECONDS = 8;

const seekBar = /** @type {HTMLInputElement} */ (getElement("seekBar"));
const volumeBar = /** @type {HTMLInputElement} */ (getElement("volumeBar"));
let activityTime = performance.now();
let isDragging = false;

/**
 * @param {Player} player
 * @param {Status} status
 */
export function renderControls(player, { state, isLive, behindLiveSeconds, lateSeconds = 0, replayWindowSeconds }) {
  setText("playButton", video.paused ? "Play" : "Pause");
  setText("muteButton", video.muted ? "Sound on" : "Mute");
  setText("fullScreenButton", document.fullscreenElement ? "Exit full screen" : "Full screen");
  setText("liveButton", isLive && state !== "paused" ? "Live" : "Go live");
  getElement("liveButton").ariaPressed = String(isLive && state === "playing");
  volumeBar.valueAsNumber = video.muted ? 0 : video.volume;
  if (!isDragging && replayWindowSeconds !== undefined && (isLive || behindLiveSeconds !== undefined)) {
    seekBar.min = String(-Math.floor(replayWindowSeconds));
    seekBar.valueAsNumber = isLive ? 0 : lateSeconds - Number(behindLiveSeconds);
  }
  setText("position", seekBar.valueAsNumber < 0 ? `−${formatDuration(-seekBar.valueAsNumber)}` : "");
  // The first language name loads the browser's locale data, which must not delay the first frame.
  if (state === "playing" || state === "paused") {
    renderMenus(player);
  }
  const screen = getElement("screen");
  screen.classList.toggle("inactive", state === "playing" && !isDragging && performance.now() - activityTime > CONTROLS_TIMEOUT_MS);
  screen.style.setProperty("--controls-height", `${getElement("controls").offsetHeight}px`);
}

/** A browser that wants a click before it plays sound still plays the muted picture. Otherwise the Play button offers that click. */
async function resumeVideo() {
  video.autoplay = true;
  const error = await video.play().catch((/** @type {Error} */ error) => error);
  if (error?.name === "NotAllowedError" && !video.muted) {
    video.muted = true;
    resumeVideo();
  }
}

/** @param {{muted: boolean, volume?: number}} sound */
function setSound({ muted, volume = video.volume }) {
  // A volume of 0 is kept as muting, so that "Sound on" is audible.
  updateRecord("preferences", { muted: (video.muted = muted || volume <= 0), volume: (video.volume = volume > 0 ? Math.min(volume, 1) : video.volume) });
}

function toggleFullScreen() {
  if (document.fullscreenElement) {
    document.exitFullscreen();
  } else if (document.fullscreenEnabled) {
    getElement("screen").requestFullscreen();
  } else {
    // An iPhone shows only a video element in full screen.
    Reflect.get(video, "webkitEnterFullscreen")?.call(video);
  }
}

/** @param {Player} player */
export function connectControls(player) {
  // The page counts from the newest media, which an encoder's outage does not move.
  const seekBehindLive = (/** @type {number} */ seconds) => {
    const { state, isLive, lateSeconds = 0, replayWindowSeconds } = player.getStatus();
    if (!isLive || (seconds >= LIVE_RANGE_SECONDS && state !== "not_started" && (state !== "joining" || replayWindowSeconds !== undefined))) {
      player.seekBehindLive(seconds < LIVE_RANGE_SECONDS ? 0 : seconds + lateSeconds);
    }
  };
  const seekBy = (/** @type {number} */ seconds) => {
    const { behindLiveSeconds = 0, lateSeconds = 0 } = player.getStatus();
    seekBehindLive(Math.max(0, behindLiveSeconds - lateSeconds) - seconds);
  };
  const playReplay = () => player.seekToStreamStart();
  const buttons = {
    playButton: () => (player.getStatus().state === "ended" ? playReplay() : video.paused ? resumeVideo() : video.pause()),
    rewindButton: () => seekBy(-REWIND_SECONDS),
    liveButton: () => {
      seekBehindLive(0);
      return video.ended || resumeVideo();
    },
    muteButton: () => setSound({ muted: !video.muted }),
    fullScreenButton: toggleFullScreen,
    retryButton: () => player.start(),
    replayButton: playReplay,
  };
  /** @type {Record<string, () => unknown>} */
  const shortcuts = {
    " ": buttons.playButton, k: buttons.playButton, m: buttons.muteButton, f: toggleFullScreen, l: buttons.liveButton, c: selectNextSubtitles,
    arrowleft: () => seekBy(-ARROW_KEY_SECONDS),
    arrowright: () => seekBy(ARROW_KEY_SECONDS),
    arrowup: () => setSound({ muted: false, volume: volumeBar.valueAsNumber + ARROW_KEY_VOLUME }),
    arrowdown: () => setSound({ muted: false, volume: volumeBar.valueAsNumber - ARROW_KEY_VOLUME }),
  };
  Object.entries(buttons).forEach(([id, action]) => getElement(id).addEventListener("click", action));
  // Only a control that the keyboard has focused takes keys away from the shortcuts.
  let hasPointerFocus = false;
  addEventListener("pointerdown", () => (hasPointerFocus = true));
  addEventListener("keydown", (event) => {
    const { key, target, ctrlKey, metaKey, altKey } = event;
    const isMenu = target instanceof HTMLSelectElement;
    hasPointerFocus &&= key !== "Tab";
    const isControlKey = !hasPointerFocus && (key === " " ? isMenu || target instanceof HTMLButtonElement : key.startsWith("Arrow") && (isMenu || target === volumeBar));
    if (key.toLowerCase() in shortcuts && !isControlKey && !ctrlKey && !metaKey && !altKey) {
      event.preventDefault();
      shortcuts[key.toLowerCase()]();
    }
  });
  seekBar.addEventListener("input", () => (isDragging = true));
  seekBar.addEventListener("change", () => seekBehindLive(-seekBar.valueAsNumber));
  // A drag that ends where it began causes no "change". One that does causes it after "pointerup".
  for (const type of ["change", "pointerup", "pointercancel", "blur"]) {
    seekBar.addEventListener(type, () => setTimeout(() => (isDragging = false)));
  }
  volumeBar.addEventListener("input", () => setSound({ muted: false, volume: volumeBar.valueAsNumber }));
  connectMenus(player);
  // A touch shows the controls only with its click, which would otherwise land on one of them.
  for (const type of ["pointermove", "click", "keydown", "input"]) {
    addEventListener(type, (event) => {
      if (type !== "pointermove" || Reflect.get(event, "pointerType") === "mouse") {
        activityTime = performance.now();
        renderControls(player, player.getStatus());
      }
    });
  }
  const { muted = true, volume } = readRecord("preferences");
  setSound({ muted, volume });
  video.addEventListener("loadedmetadata", () => video.muted || resumeVideo(), { once: true });
}
