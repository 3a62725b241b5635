/**
 * A verified segment. The viewer's playhead is at startSeconds within it at playTime, on the shared clock.
 * @typedef {object} SegmentEvent
 * @property {"segment"} kind
 * @property {number} index The media sequence number in the rendition's playlist.
 * @property {number} sequence The origin's sequence number.
 * @property {number} bitrate
 * @property {number} playTime
 * @property {number} startSeconds
 * @property {Record<string, ArrayBuffer>} files The files of the rendition and of the selected tracks, by name.
 * @property {Record<string, string>} playlists All playlists, by name.
 */

/**
 * The viewer's playhead at time, on the shared clock. hasJumped refers to the time since the previous message.
 * The picture may trail it by slackSeconds, and still keep the lag limit.
 * @typedef {{kind: "playhead", time: number, sequence: number, offsetSeconds: number, speed: number, slackSeconds: number, hasJumped: boolean}} Playhead
 */

/**
 * A message from a worker to the page.
 * @typedef {SegmentEvent
 *   | Playhead
 *   | {kind: "tracks"} & Pick<SegmentEvent, "index" | "files" | "playlists">
 *   | {kind: "ended", sequence: number, tags: string, playlists: Record<string, string>}
 *   | {kind: "jump", seconds: number}
 *   | {kind: "refusal", seconds: number}
 *   | {kind: "skip", first: number, last: number}
 *   | {kind: "condition", condition: import("../types.js").Condition}
 *   | {kind: "attached", edge: string, isMove: boolean}
 *   | {kind: "failed", message: string, isDenied?: boolean, denialCode?: string}} ViewerEvent
 */

/**
 * The functions of the Go program in web/wasm. Times are in milliseconds on the shared clock, and
 * each function returns when handleTimeout is next due.
 * @typedef {object} ViewerExports
 * @property {(time: number, config: object) => number} startViewer
 * @property {(time: number, token: string) => number} replaceToken
 * @property {(time: number, tracks: object) => number} selectTracks
 * @property {(time: number, host: string, batch: Uint8Array) => number} handleBatch
 * @property {(time: number) => number} handleTimeout
 * @property {(time: number) => number} stopViewer
 */

/** Returns the time in milliseconds on the clock that the page and its workers share. */
export function getSharedTime() {
  return performance.timeOrigin + performance.now();
}
