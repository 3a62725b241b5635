import { Player } from "../src/index.js";
import { createTokenSource, parseBitrate, parseReplay, readLink } from "./link.js";
import { describeNotice, describeStatus, formatDuration, INCOMPLETE_LINK_TEXT } from "./text.js";

/** @import { Notice, Status } from "../src/index.js" */

const RENDER_INTERVAL_MS = 250;
const NOTICE_DURATION_MS = 4000;
const CONTROLS_TIMEOUT_MS = 3000;
const REWIND_SECONDS = 30;
/** A position on the seek bar that is this close to its end means live. */
const LIVE_RANGE_SECONDS = 8;
const MAX_LOGGED_NOTICE_COUNT = 8;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

const video = /** @type {HTMLVideoElement} */ (getElement("video"));
const seekBar = /** @type {HTMLInputElement} */ (getElement("seekBar"));
const audioMenu = /** @type {HTMLSelectElement} */ (getElement("audioMenu"));
const subtitleMenu = /** @type {HTMLSelectElement} */ (getElement("subtitleMenu"));
const link = readLink();
/** @type {string[]} */
let loggedNotices = [];
let noticeTimer = 0;
let activityTime = performance.now();
let isDragging = false;

/**
 * Leaves an unchanged text alone, because a screen reader announces every write to a status element.
 * @param {string} id
 * @param {string} text
 */
function setText(id, text) {
  if (getElement(id).textContent !== text) {
    getElement(id).textContent = text;
  }
}

/** @param {Notice} notice */
function showNotice(notice) {
  loggedNotices = [`${new Date().toLocaleTimeString()} ${JSON.stringify(notice)}`, ...loggedNotices].slice(0, MAX_LOGGED_NOTICE_COUNT);
  const text = describeNotice(notice);
  if (text) {
    setText("notice", text);
    getElement("notice").hidden = false;
    clearTimeout(noticeTimer);
    noticeTimer = setTimeout(() => (getElement("notice").hidden = true), NOTICE_DURATION_MS);
  }
}

/**
 * @param {HTMLSelectElement} menu
 * @param {string[]} names
 * @param {number} selectedIndex
 */
function renderMenu(menu, names, selectedIndex) {
  menu.hidden = names.length < 2;
  if (names.join() !== [...menu.options].map(({ text }) => text).join()) {
    menu.replaceChildren(...names.map((name) => new Option(name, name)));
    menu.selectedIndex = selectedIndex;
  }
}

function listSubtitleTracks() {
  return Array.from(video.textTracks).filter(({ kind }) => kind === "subtitles" || kind === "captions");
}

/** @param {Status} status */
function renderPosition({ isLive, behindLiveSeconds, replayWindowSeconds }) {
  getElement("liveButton").ariaPressed = String(isLive);
  setText("liveButton", isLive ? "Live" : "Go live");
  if (!isDragging && replayWindowSeconds !== undefined && (isLive || behindLiveSeconds !== undefined)) {
    seekBar.min = String(-Math.floor(replayWindowSeconds));
    seekBar.valueAsNumber = isLive ? 0 : -Number(behindLiveSeconds);
  }
  setText("position", seekBar.valueAsNumber < 0 ? `−${formatDuration(-seekBar.valueAsNumber)}` : "");
}

/** @param {Player} player */
function renderPage(player) {
  const status = player.getStatus();
  const message = describeStatus(status);
  setText("messageText", message);
  getElement("message").hidden = !message;
  getElement("retryButton").hidden = !status.error;
  setText("playButton", video.paused ? "Play" : "Pause");
  setText("muteButton", video.muted ? "Sound on" : "Mute");
  setText("fullScreenButton", document.fullscreenElement ? "Exit full screen" : "Full screen");
  renderPosition(status);
  const [audioTracks, subtitleTracks] = [player.listAudioTracks(), listSubtitleTracks()];
  renderMenu(audioMenu, audioTracks.map(({ name }) => name), audioTracks.findIndex(({ isSelected }) => isSelected));
  renderMenu(subtitleMenu, ["No subtitles", ...subtitleTracks.map(({ label }) => label)], 1 + subtitleTracks.findIndex(({ mode }) => mode === "showing"));
  getElement("screen").classList.toggle("inactive", status.state === "playing" && performance.now() - activityTime > CONTROLS_TIMEOUT_MS);
  if (link.has("debug")) {
    getElement("diagnostics").hidden = false;
    setText("diagnostics", [JSON.stringify({ ...status, error: status.error?.message }, null, 1), ...loggedNotices].join("\n"));
  }
}

/** A rejection means that the browser wants a click first, which the Play button offers. */
function resumeVideo() {
  video.autoplay = true;
  video.play().catch(() => {});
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
function connectControls(player) {
  const actions = {
    playButton: () => (video.paused ? resumeVideo() : video.pause()),
    rewindButton: () => player.seekBehindLive(Math.max(0, player.getStatus().behindLiveSeconds ?? 0) + REWIND_SECONDS),
    liveButton: () => {
      const { isLive, state } = player.getStatus();
      if (!isLive || state === "ended") {
        player.returnToLive();
      }
      resumeVideo();
    },
    muteButton: () => (video.muted = !video.muted),
    fullScreenButton: toggleFullScreen,
    retryButton: () => player.start(),
  };
  Object.entries(actions).forEach(([id, action]) => getElement(id).addEventListener("click", action));
  seekBar.addEventListener("input", () => (isDragging = true));
  seekBar.addEventListener("change", () => {
    isDragging = false;
    player.seekBehindLive(-seekBar.valueAsNumber < LIVE_RANGE_SECONDS ? 0 : -seekBar.valueAsNumber);
  });
  // An arrow key moves by one step, which would stay within the live range.
  seekBar.addEventListener("keydown", (event) => {
    const direction = Number(event.key === "ArrowRight") - Number(event.key === "ArrowLeft");
    seekBar.valueAsNumber += direction * (LIVE_RANGE_SECONDS + 1);
  });
  audioMenu.addEventListener("change", () => player.selectAudioTrack(audioMenu.value));
  subtitleMenu.addEventListener("change", () => {
    listSubtitleTracks().forEach((track, index) => (track.mode = index + 1 === subtitleMenu.selectedIndex ? "showing" : "disabled"));
  });
  for (const type of ["pointermove", "pointerdown", "keydown"]) {
    addEventListener(type, () => (activityTime = performance.now()));
  }
}

function startPage() {
  const channel = link.get("channel")?.trim();
  const [replaySeconds, maxBitrate] = [parseReplay(link.get("replay") ?? ""), parseBitrate(link.get("max_bitrate") ?? "")];
  if (!channel || !(link.get("token") || link.get("token_url")) || Number.isNaN(replaySeconds + maxBitrate)) {
    setText("messageText", INCOMPLETE_LINK_TEXT);
    getElement("controls").hidden = true;
    return;
  }
  const player = new Player(video, {
    steering: [`${location.hostname}:${location.port || 443}`],
    channel,
    getToken: createTokenSource(link),
    replaySeconds,
    maxBitrate,
    region: link.get("region") ?? undefined,
    network: link.get("network") ?? undefined,
    transport: /** @type {const} */ (["hls", "webtransport"]).find((name) => name === link.get("transport")?.toLowerCase()),
  });
  // For the browser's console, and for tests.
  Reflect.set(window, "player", player);
  player.addEventListener("notice", (event) => showNotice(/** @type {CustomEvent<Notice>} */ (event).detail));
  player.addEventListener("status", () => renderPage(player));
  connectControls(player);
  setInterval(() => renderPage(player), RENDER_INTERVAL_MS);
}

addEventListener("hashchange", () => location.reload());
startPage();
