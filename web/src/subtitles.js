/**
 * Adds one tick of 90 kHz to the X-TIMESTAMP-MAP of a WebVTT file. If the map's offset comes out as exactly 0, which it
 * does for MPEGTS:0 until the video's first timestamp is known, hls.js shifts the cues by the time of the last discontinuity.
 * @param {ArrayBuffer} file
 */
export function adjustTimestampMap(file) {
  const text = new TextDecoder().decode(file);
  return text.startsWith("WEBVTT") ? new TextEncoder().encode(text.replace(/^(X-TIMESTAMP-MAP=.*MPEGTS:)(\d+)/m, (_, prefix, ticks) => prefix + (Number(ticks) + 1))).buffer : file;
}

/**
 * Hides the subtitles of a picture that has ended. Their cues last until its time or beyond, and so would stay.
 * @param {HTMLVideoElement} video
 */
export function removeActiveCues({ textTracks }) {
  for (const track of Array.from(textTracks ?? []).filter(({ mode }) => mode === "showing")) {
    Array.from(track.activeCues ?? []).forEach((cue) => track.removeCue(cue));
  }
}
