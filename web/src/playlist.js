// The player reads the first playlists itself, to choose its start position and to request all first files at once.

/** @import { Timeline } from "./timeline.js" */

/**
 * @typedef {object} Edge
 * @property {string} baseURL The edge's origin and the ticket.
 * @property {string} pathwayID
 */

/** @typedef {Omit<Timeline, "fragments"> & {fragments: (Timeline["fragments"][number] & {fileURLs: string[], isDiscontinuous: boolean})[]}} MediaPlaylist */

/** Matches the part of a URL that differs between edges. */
export const BASE_URL_PATTERN = /https:\/\/[^/]+\/hls\/[^/]+\//;

/** @param {string} url */
export function getFileName(url) {
  return url.replace(BASE_URL_PATTERN, "").split("?")[0];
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
 * Throws if the channel has a separate track that multivariant lacks, or has lost all of them. hls.js reads that playlist once, so this needs another engine.
 * @param {string} multivariant
 * @param {string} current Names the channel's tracks: a newer multivariant playlist, or the header Spillway-Tracks.
 */
export function checkTracks(multivariant, current) {
  const [knownIDs, currentIDs] = [multivariant, current].map((text) => text.match(/(audio|subtitles)-[\da-f]{8}(?=$|[,/.])/g));
  if (currentIDs ? currentIDs.some((id) => !knownIDs?.includes(id)) : knownIDs) {
    throw new Error("the channel's tracks have changed");
  }
}

/**
 * Returns the track whose name, or else whose language, is requested. Without a match it returns the default audio, and no subtitles.
 * @param {string} multivariant
 * @param {"audio" | "subtitles"} kind
 * @param {string} [requested]
 */
export function findTrack(multivariant, kind, requested) {
  const tags = multivariant.split("\n").filter((line) => line.startsWith("#EXT-X-MEDIA:") && readAttribute(line, "TYPE") === kind.toUpperCase());
  const findTag = (/** @type {string} */ name, value = "") => tags.find((tag) => value && readAttribute(tag, name).toLowerCase() === value.toLowerCase());
  const tag = findTag("NAME", requested) ?? findTag("LANGUAGE", requested) ?? (kind === "audio" ? (findTag("DEFAULT", "YES") ?? tags[0]) : undefined);
  return tag ? { name: readAttribute(tag, "NAME"), uri: readAttribute(tag, "URI") } : undefined;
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
  let [edge, initURI] = [0, ""];
  const fragments = Array.from(text.matchAll(/((?:#.*\n)+)([^#\n].*)\n?/gy), ([, tags, uri], index) => {
    initURI = /^#EXT-X-MAP:URI="(.*?)"/m.exec(tags)?.[1] ?? initURI;
    const [start, duration, fileURIs] = [edge, readNumber(tags, "EXTINF"), initURI ? [uri, initURI] : [uri]];
    edge += duration;
    return {
      sn: firstSequence + index, start, duration, gap: tags.includes("#EXT-X-GAP\n"), isDiscontinuous: tags.includes("#EXT-X-DISCONTINUITY\n"),
      programDateTime: Date.parse(/DATE-TIME:(.*)/.exec(tags)?.[1] ?? ""),
      get fileURLs() {
        return fileURIs.map((fileURI) => new URL(fileURI, url).href);
      },
    };
  });
  return { fragments, edge, targetduration: readNumber(text, "EXT-X-TARGETDURATION"), live: !text.includes("#EXT-X-ENDLIST") };
}
