import { updateRecord } from "../src/storage.js";
import { getElement, video } from "./elements.js";
import { describeTracks } from "./text.js";

/** @import { Player } from "../src/index.js" */

const audioMenu = /** @type {HTMLSelectElement} */ (getElement("audioMenu"));
const subtitleMenu = /** @type {HTMLSelectElement} */ (getElement("subtitleMenu"));

function listSubtitleTracks() {
  return Array.from(video.textTracks).filter(({ kind }) => kind === "subtitles" || kind === "captions");
}

/**
 * @param {HTMLSelectElement} menu
 * @param {{name: string, language?: string}[]} tracks
 * @param {number} selectedIndex
 */
function renderMenu(menu, tracks, selectedIndex) {
  // A menu that is rebuilt closes, so only a change does that.
  const content = JSON.stringify([tracks, selectedIndex]);
  if (menu.dataset.content !== content) {
    menu.replaceChildren(...describeTracks(tracks, menu.getAttribute("aria-label") ?? "").map((label, index) => new Option(label, tracks[index].name)));
    [menu.dataset.content, menu.selectedIndex, menu.hidden] = [content, selectedIndex, tracks.length < 2];
  }
}

/** @param {Player} player */
export function renderMenus(player) {
  const [audioTracks, subtitleTracks] = [player.listAudioTracks(), listSubtitleTracks()];
  renderMenu(audioMenu, audioTracks, audioTracks.findIndex(({ isSelected }) => isSelected));
  const subtitles = [{ name: "No subtitles" }, ...subtitleTracks.map(({ label, language }) => ({ name: label, language }))];
  renderMenu(subtitleMenu, subtitles, 1 + subtitleTracks.findIndex(({ mode }) => mode === "showing"));
}

/** @param {number} menuIndex */
function selectSubtitles(menuIndex) {
  const tracks = listSubtitleTracks();
  tracks.forEach((track, index) => (track.mode = index + 1 === menuIndex ? "showing" : "disabled"));
  updateRecord("preferences", { subtitles: tracks[menuIndex - 1]?.language.replace(/^und$/, "") || (tracks[menuIndex - 1]?.label ?? "") });
}

export function selectNextSubtitles() {
  selectSubtitles((subtitleMenu.selectedIndex + 1) % subtitleMenu.length);
}

/** @param {Player} player */
export function connectMenus(player) {
  audioMenu.addEventListener("change", () => {
    const tracks = player.listAudioTracks();
    const language = tracks.find(({ name }) => name === audioMenu.value)?.language;
    player.selectAudioTrack(audioMenu.value);
    // An encoder's next stream may number its tracks differently, so the language is remembered if it identifies the track.
    updateRecord("preferences", { audio: language && tracks.filter((track) => track.language === language).length === 1 ? language : audioMenu.value });
  });
  subtitleMenu.addEventListener("change", () => selectSubtitles(subtitleMenu.selectedIndex));
}
