/** @typedef {"join" | "refusal" | "failover" | "rendition" | "jump" | "skip" | "late" | "stall" | "error"} EventKind */

const MAX_EVENT_COUNT = 50;
const NOTICE_DURATION_MS = 4000;

/** @param {string} id */
function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

export const video = /** @type {HTMLVideoElement} */ (getElement("video"));
export const sourceForm = /** @type {HTMLFormElement} */ (getElement("source"));

let noticeTimer = 0;

/**
 * Adds an event to the list and shows it over the picture. An error stays there.
 * @param {EventKind} kind
 * @param {string} text
 */
export function reportEvent(kind, text) {
  const time = document.createElement("time");
  time.textContent = new Date().toLocaleTimeString();
  const item = document.createElement("li");
  item.dataset.kind = kind;
  item.append(time, text);
  const list = getElement("events");
  list.prepend(item);
  list.children[MAX_EVENT_COUNT]?.remove();

  const notice = getElement("notice");
  notice.textContent = text;
  notice.hidden = false;
  clearTimeout(noticeTimer);
  if (kind !== "error") {
    noticeTimer = setTimeout(() => (notice.hidden = true), NOTICE_DURATION_MS);
  }
}

/**
 * @param {"rendition" | "edge" | "lag" | "buffer"} name
 * @param {string} text
 */
export function showStatistic(name, text) {
  getElement(name).textContent = text;
}

/** @param {number} seconds */
export function formatSeconds(seconds) {
  return `${seconds.toFixed(1)} s`;
}
