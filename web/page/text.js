/** @import { Notice, State, Status } from "../src/index.js" */

export const INCOMPLETE_LINK_TEXT = "This link is incomplete. Open the video again from the broadcaster's site or app.";

/** @type {Partial<Record<State, string>>} */
const STATE_TEXTS = {
  joining: "Connecting…",
  buffering: "Loading…",
  late: "The broadcast is interrupted. If it continues, it will play here by itself.",
  not_started: "The broadcast has not started yet. It will start here by itself.",
  refused: "Too many people are watching right now. Stay on this page, and the video will start as soon as there is room.",
  unreachable: "The connection is lost, or a server does not answer. The video will continue by itself.",
  slow: "The connection is slow. The video will continue by itself.",
  ended: "The broadcast has ended. The next one will start here by itself.",
};

const ERROR_TEXTS = {
  token_invalid: "This link does not work. Open the video again from the broadcaster's site or app.",
  token_expired: "This link has expired. Open the video again from the broadcaster's site or app.",
  channel_denied: "Your access does not include this channel. Check your subscription on the broadcaster's site.",
  revoked: "The broadcaster has revoked this account's access. If the account is yours, contact the broadcaster.",
  session_limit: "This account is already playing on as many screens as it may. Stop one of them, and then try again.",
  address_denied: "This link was made for another network. Open the video again from the broadcaster's site or app.",
  country_denied: "This channel is not available in your country.",
  sign_in_required: "Sign in on the broadcaster's site or app, and then try again.",
  license_denied: "This video is not licensed for you on this device. Sign in on the broadcaster's site or app, and check your subscription.",
  invalid_options: INCOMPLETE_LINK_TEXT,
  unsupported: "This browser cannot play the video. Try an up-to-date Chrome, Edge or Safari.",
};

/**
 * Returns the message that stays over the picture, or "".
 * @param {Status} status
 */
export function describeStatus({ state, error }) {
  return error ? ERROR_TEXTS[error.code] : (STATE_TEXTS[state] ?? "");
}

/**
 * Returns the message that shows briefly, or "" for a notice that the viewer cannot perceive.
 * @param {Notice} notice
 * @param {boolean} isLive
 */
export function describeNotice(notice, isLive) {
  switch (notice.kind) {
    case "jump":
      return notice.seconds < 0.5 ? "" : `Skipped ahead ${Math.round(notice.seconds)} s${isLive ? " to stay live" : ""}.`;
    case "skip":
      return "A moment of the broadcast was skipped.";
    case "track":
      return notice.track === "audio" ? "The sound is taking longer to arrive." : "The subtitles are taking longer to arrive.";
    case "rendition":
      return "Many people are watching, so the picture quality is lower for now.";
    default:
      return "";
  }
}

/**
 * Returns the message that shows for as long as the selected audio is missing.
 * @param {{name: string, language?: string, isSelected: boolean}[]} tracks
 * @param {boolean} hasSubstitute Another track plays.
 */
export function describeMissingAudio(tracks, hasSubstitute) {
  const label = describeTracks(tracks, "Audio")[tracks.findIndex(({ isSelected }) => isSelected)];
  if (hasSubstitute && label) {
    return `Your audio track is missing, so you hear ${label} until it is back.`;
  }
  return tracks.length > 1 ? "Your audio track is missing here. Another one may have sound." : "The sound is missing here.";
}

/** Encoders give tracks such names when nobody has named them. */
const GENERATED_NAME_PATTERN = /^(audio|subtitles?|stream|text|track)[_ -]?\d+$/i;

/**
 * Returns a language's name in that language, or "".
 * @param {string} language A BCP 47 tag.
 */
function nameLanguage(language) {
  try {
    const name = new Intl.DisplayNames([language], { type: "language", fallback: "none" }).of(language) ?? "";
    return language === "und" ? "" : name.replace(/^./, (letter) => letter.toLocaleUpperCase(language));
  } catch {
    return ""; // The tag is empty or malformed.
  }
}

/**
 * Returns a distinct label for each track: the broadcaster's name for it, or else its language, or else kindLabel.
 * @param {{name: string, language?: string}[]} tracks
 * @param {string} kindLabel
 */
export function describeTracks(tracks, kindLabel) {
  const labels = tracks.map(({ name, language = "" }) => (GENERATED_NAME_PATTERN.test(name) || name === language ? nameLanguage(language) || kindLabel : name));
  return labels.map((label, index) => (labels.indexOf(label) < index ? `${label} ${labels.slice(0, index + 1).filter((other) => other === label).length}` : label));
}

/**
 * Formats seconds as M:SS or H:MM:SS.
 * @param {number} seconds
 */
export function formatDuration(seconds) {
  return new Date(Math.max(0, seconds) * 1000).toISOString().slice(11, 19).replace(/^0(0:0?)?/, "");
}
