export { PlaybackError } from "./errors.js";
export { Player } from "./player.js";

/** @typedef {import("./types.js").Cue} Cue */
/** @typedef {import("./types.js").Metadata} Metadata */
/** @typedef {import("./types.js").Notice} Notice */
/** @typedef {import("./types.js").Options} Options */
/** @typedef {import("./types.js").State} State */
/** @typedef {import("./types.js").Status} Status */
