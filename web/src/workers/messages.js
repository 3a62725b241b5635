/**
 * A verified segment. The viewer's playhead is at startSeconds within it at playTime, on the shared clock, and moves at speed.
 * @typedef {object} SegmentEvent
 * @property {"segment"} kind
 * @property {number} index The media sequence number in playlist.
 * @property {number} sequence The origin's sequence number.
 * @property {string} name
 * @property {string} initName
 * @property {number} initLength
 * @property {ArrayBuffer} data
 * @property {number} bitrate
 * @property {number} playTime
 * @property {number} startSeconds
 * @property {number} durationSeconds
 * @property {number} speed
 * @property {string} playlist
 */

/**
 * A message from a worker to the page.
 * @typedef {SegmentEvent
 *   | {kind: "loaded"}
 *   | {kind: "opened"}
 *   | {kind: "ended", playlist: string}
 *   | {kind: "jump", seconds: number}
 *   | {kind: "refusal", seconds: number}
 *   | {kind: "skip", first: number, last: number}
 *   | {kind: "condition", condition: import("../types.js").Condition}
 *   | {kind: "attached", edge: string}
 *   | {kind: "failed", message: string}} ViewerEvent
 */

/**
 * The functions of the Go program in web/wasm. Times are in milliseconds on the shared clock, and
 * each function returns when handleTimeout is next due.
 * @typedef {object} ViewerExports
 * @property {(time: number, config: object) => number} startViewer
 * @property {(time: number, token: string) => number} replaceToken
 * @property {(time: number, host: string, batch: Uint8Array) => number} handleBatch
 * @property {(time: number) => number} handleTimeout
 * @property {(time: number) => number} stopViewer
 */

export {};
