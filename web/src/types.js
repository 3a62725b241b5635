/**
 * @typedef {object} Options
 * @property {string[]} steering The steering nodes as HOST:PORT, in order of preference.
 * @property {string} channel
 * @property {(protocol: Protocol) => string | undefined | Promise<string | undefined>} getToken Returns a playback token from the
 *   application. It is called again when a token is about to expire or was denied. Without a token for "udp", the player uses only HLS.
 * @property {number} [replaySeconds] How far behind the live point playback starts; 0 plays live.
 * @property {number} [maxBitrate] The limit of the rendition, in bit/s.
 * @property {string} [region] The viewer's home region.
 * @property {string} [network] The name of the viewer's access network.
 * @property {"auto" | "hls" | "webtransport"} [transport] "auto" uses WebTransport on lossy links. Every value falls back to HLS.
 * @property {boolean} [startsIdle] Only prepares connections and code, until the application calls start.
 */

/** @typedef {"hls" | "udp"} Protocol */

/** @typedef {"token_invalid" | "token_expired" | "channel_denied" | "invalid_options" | "unsupported"} ErrorCode */

/**
 * Why no media arrives: the encoder is late, the channel has no segment yet, no edge has room, or no server answers.
 * @typedef {"late" | "not_started" | "refused" | "unreachable"} Condition
 */

/** @typedef {"idle" | "joining" | "playing" | "paused" | "buffering" | "ended" | "error" | Condition} State */

/**
 * @typedef {object} Status
 * @property {State} state
 * @property {import("./errors.js").PlaybackError | undefined} error Set in the state "error".
 * @property {boolean} isLive False during a replay.
 * @property {"hls" | "webtransport" | "native" | undefined} transport
 * @property {number | undefined} behindLiveSeconds The distance to the live point, which also grows while the encoder is late.
 * @property {number | undefined} replayWindowSeconds How far back a replay can start. It is an estimate during live playback.
 * @property {number | undefined} bitrate The nominal rate of the playing rendition, in bit/s.
 * @property {number | undefined} maxBitrate The highest rendition that a busy edge grants over HLS, in bit/s.
 * @property {number | undefined} sequence The origin's number of the playing segment.
 * @property {string | undefined} edge
 */

/**
 * @typedef {{kind: "jump", seconds: number}
 *   | {kind: "skip", first: number, last: number}
 *   | {kind: "refusal", seconds: number}
 *   | {kind: "failover", reason: string}
 *   | {kind: "rendition", bitrate: number}
 *   | {kind: "transport", transport: string, reason: string}
 *   | {kind: "stall"}} Notice
 */

/**
 * What an engine needs from its player.
 * @typedef {object} Context
 * @property {HTMLVideoElement} video
 * @property {Options} options
 * @property {import("./tokens.js").TokenCache} tokens
 * @property {(notice: Notice) => void} reportNotice
 * @property {(position: number) => void} seekTo Seeks without being taken for the viewer.
 * @property {string} [subtitleTrackName] The subtitles that the previous engine showed.
 * @property {string} [audioTrackName] The audio track that the application selected.
 */

/**
 * An engine plays from one source until its signal is aborted.
 * @typedef {object} Engine
 * @property {NonNullable<Status["transport"]>} transport
 * @property {() => Condition | undefined} getCondition
 * @property {() => Partial<Status>} getFigures
 * @property {() => void} handleTick
 */

export {};
