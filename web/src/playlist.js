// The player reads the first playlists itself, to choose its start position and to request all first files at once.

import { TrackChangeError } from "./errors.js";

/** @import { Timeline } from "./timeline.js" */

/**
 * @typedef {object} Edge
 * @property {string} baseURL The edge's origin and the ticket.
 * @property {string} pathwayID
 */

/** @typedef {Omit<Timeline, "fragments"> & {fragments: (Timeline["fragments"][number] & {fileURLs: string[], isDiscontinuous: boolean, cc: number, tagList: string[][]})[]}} MediaPlaylist */

/** Matches the part of a URL that differs between edges. */
export const BASE_URL_PATTERN = /https:\/\/[^/]+\/hls\/[^/]+\//;

/** Matches the tags and the URI of each segment of a media playlist. */
const ENTRY_PATTERN = /((?:#.*\n)+)([^#\n].*)\n?/gy;

/** @param {string} url */
export function getFileName(url) {
  return url.replace(BASE_URL_PATTERN, "").split("?")[0];
}

/** @param {string} url */
export function isRenditionPlaylist(url) {
  return /\/\d+\/[\w-]+\.m3u8/.test(url);
}

/**
 * Returns url, except that a replay playlist becomes the one that includes the discontinuity number period.
 * @param {string} url
 * @param {number} period
 */
export function nameReplayPeriod(url, period) {
  return url.replace("/replay.m3u8", `/channel-${period}.m3u8`);
}

/** @param {string} text A media playlist, or its beginning. */
export function readFirstPeriod(text) {
  return Number(/^#EXT-X-DISCONTINUITY-SEQUENCE:(\d+)/m.exec(text)?.[1] ?? 0);
}

/**
 * @param {string} tag
 * @param {string} name
 */
function readAttribute(tag, name) {
  return new RegExp(`[:,]${name}=(?:"(.*?)"|([^,\\n]*))`).exec(tag)?.slice(1).join("") ?? "";
}

/**
 * Lists the edges of a multivariant playlist. The returned playlist has only the first, so that hls.js never chooses one.
 * @param {string} text
 */
export function splitPathways(text) {
  /** @type {Edge[]} */
  const edges = [];
  const items = text.split(/^(?=#)/m).filter((item) => !item.startsWith("#EXT-X-CONTENT-STEERING"));
  for (const item of items.filter((item) => item.startsWith("#EXT-X-STREAM-INF"))) {
    const baseURL = BASE_URL_PATTERN.exec(item)?.[0];
    if (baseURL && !edges.some((edge) => edge.baseURL === baseURL)) {
      edges.push({ baseURL, pathwayID: readAttribute(item, "PATHWAY-ID") });
    }
  }
  return { edges, playlist: items.filter((item) => ["", edges[0]?.pathwayID].includes(readAttribute(item, "PATHWAY-ID"))).join("") };
}

/**
 * Returns the URIs of the renditions' playlists, the lowest first.
 * @param {string} multivariant
 * @returns {string[]}
 */
export function listVariants(multivariant) {
  return multivariant.match(/^[^#\n].*/gm) ?? [];
}

/**
 * Reports whether the channel has a separate track that multivariant lacks, or has lost all of them.
 * @param {string} multivariant
 * @param {string} current Names the channel's tracks: a newer multivariant playlist, or the header Spillway-Tracks.
 */
export function hasTrackChange(multivariant, current) {
  const [knownIDs, currentIDs] = [multivariant, current].map((text) => text.match(/(audio|subtitles)-[\da-f]{8}(?=$|[,/.])/g));
  const knownTracks = listTracks(multivariant, "audio");
  const hasLanguageChange = listTracks(current, "audio").some(({ name, language }) => knownTracks.some((known) => known.name === name && known.language !== language));
  return currentIDs ? hasLanguageChange || currentIDs.some((id) => !knownIDs?.includes(id)) : Boolean(knownIDs);
}

/**
 * Throws if hasTrackChange. hls.js reads the multivariant playlist once, so this needs another engine.
 * @param {string} multivariant
 * @param {string} current
 */
export function checkTracks(multivariant, current) {
  if (multivariant !== current && hasTrackChange(multivariant, current)) {
    throw new TrackChangeError("the channel's tracks have changed");
  }
}

/**
 * @param {string} multivariant
 * @param {"audio" | "subtitles"} kind
 */
export function listTracks(multivariant, kind) {
  const tags = multivariant.split("\n").filter((line) => line.startsWith("#EXT-X-MEDIA:") && readAttribute(line, "TYPE") === kind.toUpperCase());
  return tags.map((tag) => ({ name: readAttribute(tag, "NAME"), language: readAttribute(tag, "LANGUAGE"), uri: readAttribute(tag, "URI"), isDefault: readAttribute(tag, "DEFAULT") === "YES" }));
}

/**
 * Returns the track whose name, language or primary language is requested, in that order, as an edge selects it.
 * Without a match it returns the default audio, and no subtitles.
 * @param {string} multivariant
 * @param {"audio" | "subtitles"} kind
 * @param {string} [requested]
 */
export function findTrack(multivariant, kind, requested = "") {
  const [tracks, value] = [listTracks(multivariant, kind).sort((a, b) => Number(b.isDefault) - Number(a.isDefault)), requested.toLowerCase()];
  const match = tracks.find(({ name }) => name.toLowerCase() === value)
    ?? tracks.find(({ language }) => language.toLowerCase() === value)
    ?? tracks.find(({ language }) => language.toLowerCase().split("-")[0] === value.split("-")[0]);
  return (value ? match : undefined) ?? (kind === "audio" && tracks.length > 0 ? tracks[0] : undefined);
}

/**
 * Returns the language of the track called name if no other track has it, and otherwise name. A restarted encoder can number its tracks differently.
 * @param {string} multivariant
 * @param {"audio" | "subtitles"} kind
 * @param {string} name
 */
export function identifyTrack(multivariant, kind, name) {
  const tracks = listTracks(multivariant, kind);
  const language = tracks.find((track) => track.name === name)?.language;
  // A playlist says "und" for a track without a language, which an edge does not match.
  return language && language !== "und" && tracks.every((track) => track.name === name || (track.language !== language && track.name !== language)) ? language : name;
}

/**
 * Returns multivariant without its separate audio.
 * @param {string} multivariant
 */
export function removeAudio(multivariant) {
  return multivariant.replace(/^#EXT-X-MEDIA:.*TYPE=AUDIO.*\n|,AUDIO=".*?"/gm, "");
}

/**
 * Returns the parameters of a join that gets the renditions and tracks of fragment's stream.
 * @param {MediaPlaylist} timeline
 * @param {MediaPlaylist["fragments"][number]} fragment
 * @param {number} laterSeconds The media after timeline, whose dates are not known.
 * @returns {Record<string, string>}
 */
export function buildReplayParameters({ fragments, edge }, { sn, programDateTime, duration, cc }, laterSeconds) {
  const dateMs = Number(programDateTime) + duration * 500;
  if (laterSeconds === 0 && !fragments.some((other) => other.cc > cc && Number(other.programDateTime) <= dateMs)) {
    return { from: new Date(dateMs).toISOString() };
  }
  // The encoder's clock has stepped back, so dateMs can select a later stream. An offset counts from steering's live point, which can be two segments newer.
  const [earlier] = fragments.filter((other) => other.cc === cc && other.sn >= sn - 2);
  return { replay: `${Math.round((laterSeconds + edge - earlier.start - earlier.duration / 2) * 1000)}ms` };
}

/**
 * Ends a media playlist before its first segment with a discontinuity number of at least discontinuity, if it has one.
 * The gaps just before that segment are omitted, because hls.js does not end at a gap.
 * @param {string} text
 * @param {number} discontinuity
 */
export function truncatePlaylist(text, discontinuity) {
  const { fragments } = parseMediaPlaylist(text, "");
  const index = fragments.findIndex((fragment) => fragment.cc >= discontinuity);
  const count = fragments.slice(0, index).map(({ gap }) => gap).lastIndexOf(false) + 1 || index;
  return index > 0 ? `${text.match(ENTRY_PATTERN)?.slice(0, count).join("")}#EXT-X-ENDLIST\n` : text;
}

/**
 * Parses a media playlist. A fragment's fileURLs are those of its segment and its initialization section.
 * @param {string} text
 * @param {string} url
 * @returns {MediaPlaylist}
 */
export function parseMediaPlaylist(text, url) {
  const readNumber = (/** @type {string} */ lines, /** @type {string} */ name) => Number(new RegExp(`^#${name}:([\\d.]+)`, "m").exec(lines)?.[1] ?? 0);
  const firstSequence = readNumber(text, "EXT-X-MEDIA-SEQUENCE");
  let [edge, initURI, discontinuity] = [0, "", readFirstPeriod(text)];
  const fragments = Array.from(text.matchAll(ENTRY_PATTERN), ([, tags, uri], index) => {
    initURI = /^#EXT-X-MAP:URI="(.*?)"/m.exec(tags)?.[1] ?? initURI;
    const [start, duration, fileURIs] = [edge, readNumber(tags, "EXTINF"), initURI ? [uri, initURI] : [uri]];
    edge += duration;
    discontinuity += tags.split("#EXT-X-DISCONTINUITY\n").length - 1;
    return {
      sn: firstSequence + index, start, duration, gap: tags.includes("#EXT-X-GAP\n"), isDiscontinuous: tags.includes("#EXT-X-DISCONTINUITY\n"),
      cc: discontinuity, programDateTime: Date.parse(/DATE-TIME:(.*)/.exec(tags)?.[1] ?? ""),
      get tagList() {
        return tags.trimEnd().split("\n").map((line) => line.slice(1).split(":"));
      },
      get fileURLs() {
        return fileURIs.map((fileURI) => new URL(fileURI, url).href);
      },
    };
  });
  return { fragments, edge, targetduration: readNumber(text, "EXT-X-TARGETDURATION"), live: !text.includes("#EXT-X-ENDLIST") };
}
