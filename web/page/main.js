import { Player } from "../src/index.js";
import { readRecord } from "../src/storage.js";
import { connectControls, renderControls } from "./controls.js";
import { getElement, setText, video } from "./elements.js";
import { createTokenSource, parseBitrate, parseReplay, readKeyOptions, readLink, saveLink } from "./link.js";
import { describeMissingAudio, describeNotice, describeStatus, INCOMPLETE_LINK_TEXT } from "./text.js";

/** @import { Notice, Status } from "../src/index.js" */

const RENDER_INTERVAL_MS = 250;
const NOTICE_DURATION_MS = 4000;
const MAX_LOGGED_NOTICE_COUNT = 8;

const link = readLink();
/** @type {string[]} */
let loggedNotices = [];
let [noticeText, noticeEndTime] = ["", 0];

/**
 * @param {Player} player
 * @param {Notice} notice
 */
function showNotice(player, notice) {
  loggedNotices = [`${new Date().toISOString()} ${JSON.stringify(notice)}`, ...loggedNotices].slice(0, MAX_LOGGED_NOTICE_COUNT);
  const text = describeNotice(notice, player.getStatus().isLive);
  if (text) {
    [noticeText, noticeEndTime] = [text, performance.now() + NOTICE_DURATION_MS];
    renderNotice(player, player.getStatus());
  }
}

/**
 * @param {Player} player
 * @param {Status} status
 */
function renderNotice(player, { state, missingAudio }) {
  const audioText = missingAudio && state === "playing" ? describeMissingAudio(player.listAudioTracks(), missingAudio === "replaced") : "";
  const text = [audioText, performance.now() < noticeEndTime ? noticeText : ""].join(" ").trim();
  setText("notice", text);
  getElement("notice").hidden = !text;
}

/** @param {Player} player */
function renderPage(player) {
  const status = player.getStatus();
  saveLink(link, status);
  const message = describeStatus(status);
  setText("messageText", message);
  getElement("message").hidden = !message;
  getElement("retryButton").hidden = !status.error;
  getElement("replayButton").hidden = status.state !== "ended";
  renderNotice(player, status);
  renderControls(player, status);
  if (link.has("debug")) {
    getElement("diagnostics").hidden = false;
    setText("diagnostics", [JSON.stringify({ ...status, error: status.error?.message }, null, 1), ...loggedNotices].join("\n"));
  }
}

/** Lists the node that has served the page, and then the others that it names. */
function listSteeringNodes() {
  const others = document.querySelector("meta[name=steering]")?.getAttribute("content")?.split(" ") ?? [];
  return [...new Set([`${location.hostname}:${location.port || 443}`, ...others.filter(Boolean)])];
}

function startPage() {
  const channel = link.get("channel")?.trim();
  const [replaySeconds, maxBitrate] = [parseReplay(link.get("replay") ?? ""), parseBitrate(link.get("max_bitrate") ?? "")];
  const rewindSeconds = parseReplay(link.get("dvr") ?? "");
  if (!channel || !(link.get("token") || link.get("token_url")) || Number.isNaN(replaySeconds + rewindSeconds + maxBitrate)) {
    setText("messageText", INCOMPLETE_LINK_TEXT);
    getElement("controls").hidden = true;
    return;
  }
  const { audio, subtitles } = readRecord("preferences");
  const player = new Player(video, {
    steering: listSteeringNodes(),
    channel,
    getToken: createTokenSource(link),
    replaySeconds,
    keepsPosition: rewindSeconds > 0,
    maxBitrate,
    audio: audio ?? link.get("audio") ?? "",
    subtitles: subtitles ?? link.get("subtitles") ?? undefined,
    region: link.get("region") ?? undefined,
    network: link.get("network") ?? undefined,
    transport: /** @type {const} */ (["hls", "webtransport"]).find((name) => name === link.get("transport")?.toLowerCase()),
    ...readKeyOptions(link),
  });
  // For the browser's console, and for tests.
  Reflect.set(window, "player", player);
  player.addEventListener("notice", (event) => showNotice(player, /** @type {CustomEvent<Notice>} */ (event).detail));
  player.addEventListener("status", () => renderPage(player));
  connectControls(player);
  setInterval(() => renderPage(player), RENDER_INTERVAL_MS);
}

addEventListener("hashchange", () => location.reload());
startPage();
