/** @import { Reply, Transfer } from "./loader.js" */
/** @import { Position, Target, Timeline } from "./timeline.js" */

/**
 * @typedef {object} Options
 * @property {string[]} steering The steering nodes as HOST:PORT, in order of preference.
 * @property {string} channel
 * @property {(protocol: Protocol) => string | undefined | Promise<string | undefined>} getToken Returns a playback token from the
 *   application. It is called again when a token is about to expire or was denied. Without a token for "udp", the player uses only HLS.
 * @property {number} [replaySeconds] How far behind the live point playback starts; 0 plays live.
 * @property {boolean} [keepsPosition] A pause starts a replay at its position. Otherwise live playback resumes at the live point.
 * @property {number} [maxBitrate] The limit of the rendition, in bit/s.
 * @property {string} [region] The viewer's home region.
 * @property {string} [network] The name of the viewer's access network.
 * @property {"auto" | "hls" | "webtransport"} [transport] "auto" uses WebTransport on lossy links. Every value falls back to HLS.
 * @property {string} [audio] The name or the language of the first audio track.
 * @property {string} [subtitles] The name or the language of the subtitles to show at the start, or "" for none.
 * @property {Partial<Pick<import("hls.js").HlsConfig, "drmSystems" | "drmSystemOptions" | "licenseXhrSetup" | "licenseResponseCallback" |
 *   "requestMediaKeySystemAccessFunc">>} [drm] The settings of hls.js for Encrypted Media Extensions.
 * @property {(url: string, init: RequestInit) => Promise<Response>} [fetchKey] Replaces fetch for AES-128 keys and server certificates.
 * @property {boolean} [startsIdle] Only prepares connections and code, until the application calls start.
 */

/** @typedef {"hls" | "udp"} Protocol */

/** @typedef {"token_invalid" | "token_expired" | "channel_denied" | "revoked" | "session_limit" | "address_denied" | "country_denied" | "sign_in_required" | "license_denied" | "invalid_options" | "unsupported"} ErrorCode */

/**
 * Why the picture waits: the encoder is late, the channel has no segment yet or has ended, no edge has room, no server answers, or media arrives too slowly.
 * @typedef {"late" | "not_started" | "ended" | "refused" | "unreachable" | "slow"} Condition
 */

/** @typedef {"idle" | "joining" | "playing" | "paused" | "buffering" | "error" | Condition} State */

/**
 * @typedef {object} Status
 * @property {State} state
 * @property {import("./errors.js").PlaybackError | undefined} error Set in the state "error".
 * @property {boolean} isLive False during a replay.
 * @property {"hls" | "webtransport" | "native" | undefined} transport
 * @property {number | undefined} behindLiveSeconds The distance to the live point, which also grows while the encoder is late.
 * @property {number | undefined} lateSeconds The part of behindLiveSeconds that has no media, because the encoder is late.
 * @property {number | undefined} replayWindowSeconds How far back a replay can start. It is an estimate during live playback.
 * @property {number | undefined} bitrate The nominal rate of the playing rendition, in bit/s.
 * @property {number | undefined} maxBitrate The highest rendition that a busy edge grants over HLS, in bit/s.
 * @property {number | undefined} sequence The origin's number of the playing segment.
 * @property {string | undefined} edge
 * @property {"silent" | "replaced"} [missingAudio] Set while the selected audio track has no sound. Live playback replaces it by another, if there is one.
 * @property {boolean} [isPictureHeld] Filler has replaced the picture for over a segment. The state is then "late".
 */

/**
 * @typedef {{kind: "jump", seconds: number}
 *   | {kind: "skip", first: number, last: number}
 *   | {kind: "refusal", seconds: number}
 *   | {kind: "failover", reason: string}
 *   | {kind: "rendition", bitrate: number}
 *   | {kind: "transport", transport: string, reason: string}
 *   | {kind: "track", track: "audio" | "subtitles"}
 *   | {kind: "stall"}} Notice
 */

/**
 * A playlist tag of the encoder, such as an advertisement's EXT-X-DATERANGE or EXT-X-CUE-OUT. It precedes segment sequence, which begins at the element's time.
 * @typedef {{tag: string, sequence: number | undefined, time: number, programTime: Date}} Cue
 */

/**
 * Timed metadata from inside a segment: an ID3 tag, or the message of an emsg box.
 * @typedef {{scheme: string, data: Uint8Array, time: number, durationSeconds: number}} Metadata
 */

/**
 * The detail of each event of a Player. "status" follows a change of the state.
 * @typedef {{status: Status, notice: Notice, cue: Cue, metadata: Metadata}} EventDetails
 */

/**
 * What sources and engines need from their player.
 * @typedef {object} Context
 * @property {HTMLVideoElement} video
 * @property {Options} options
 * @property {Partial<import("hls.js").HlsConfig>} keyConfig
 * @property {boolean} isLive
 * @property {boolean} [hasAudioStopped] The selected audio track has stopped, and only HLS can supply another.
 * @property {boolean} [isKeyMissing] The latest request to the key server has failed, or has no response yet.
 * @property {import("./join.js").Placement} [placement] The latest placement over HLS whose ticket no edge has rejected.
 * @property {number} [decodableBitrate] The viewer's limit after it has received a rendition that the browser cannot decode.
 * @property {boolean} [keepsCodecs] The decoder has failed over WebTransport, so the viewer asks only for the codecs of the lowest rendition.
 * @property {boolean} [lacksLowestCodec] The browser cannot decode those either, so the rest of the stream plays over HLS.
 * @property {import("./cues.js").CueQueue} cues
 * @property {{audio: string, subtitles?: string}} tracks The selected tracks, by name or language.
 * @property {import("./seek-limiter.js").SeekLimiter} seeks
 * @property {import("./tokens.js").TokenCache} tokens
 * @property {<Type extends keyof EventDetails>(type: Type, detail: EventDetails[Type]) => void} dispatchEvent
 * @property {(notice: Notice) => void} reportNotice
 * @property {() => void} handleRewind Follows a seek backwards on the element itself.
 */

/**
 * Where an engine starts: at time on the timeline of the first variant.
 * @typedef {object} Start
 * @property {string} url
 * @property {string} multivariant
 * @property {Timeline} timeline
 * @property {number} time
 * @property {string} [variantURL] The playlist of the rendition to begin with.
 * @property {string} [audioName] The audio track that plays in place of the selected one, which has stopped.
 * @property {number} [resumeTime] The time of the previous engine's last picture, unless the viewer has asked for another position.
 * @property {number} skippedSeconds How far time is after the requested position.
 * @property {Promise<unknown>} [downloaded] Resolves when the first files have arrived, if they have not yet.
 */

/**
 * A source supplies playlists and segments over one transport, until its signal is aborted.
 * @typedef {object} Source
 * @property {"hls" | "webtransport"} transport
 * @property {boolean} [continuesSession] The source has the viewer of the previous stream, and waits for the next.
 * @property {boolean} [hasSessionLimit] The source takes segments during a pause, and so would keep one of the token's max_sessions.
 * @property {number} [lossRatio]
 * @property {number} [maxRendition]
 * @property {(request: {library: Promise<unknown>, getPosition: () => Position | undefined, isRetry: boolean, followsEnd?: boolean}) => Promise<Start>} open
 *   followsEnd means that the playlist of the previous source has ended.
 * @property {(request: Parameters<Source["open"]>[0]) => void} [preloadNextStream] Loads the first files of the source that will be opened with request.
 * @property {(signal: AbortSignal) => Promise<import("./cues.js").TaggedFragment[]>} [fetchHistory] Lists the segments of the replay window.
 * @property {(url: string, transfer: Transfer, signal: AbortSignal) => Promise<Reply>} readFile
 * @property {() => void} [updateTracks] Follows a change of the context's tracks.
 * @property {() => Condition | undefined} getCondition
 * @property {(timeline?: Timeline) => {edge?: string, replayWindowSeconds?: number, overdueSeconds?: number, lateSeconds?: number, missingAudio?: Status["missingAudio"]}} getFigures
 * @property {(index: number) => {sequence: number, bitrate?: number} | undefined} describeSegment Takes a media sequence number of its playlists.
 * @property {(timeline: Timeline) => Target | undefined} getTarget
 */

/**
 * A source, and the means to end it.
 * @typedef {{source: Source, controller: AbortController, handleFailure: (error: unknown) => void, opened?: Promise<void>}} Playback
 */

/**
 * An engine shows one source in the video element, until its signal is aborted.
 * @typedef {object} Engine
 * @property {NonNullable<Status["transport"]>} transport
 * @property {() => Position | undefined} getPosition
 * @property {() => number | undefined} [getLastSequence] Returns the origin's number of the last segment, once the playlist has ended.
 * @property {() => Partial<Status>} getFigures
 * @property {() => void} [handleTick]
 */

export {};
