// Positions, and the rules for the picture's distance to the live point. Times are seconds on a playlist's timeline.

/**
 * The part of a media playlist that these rules need. The names are those of LevelDetails in hls.js.
 * @typedef {object} Timeline
 * @property {{sn: number, cc?: number, start: number, duration: number, gap?: boolean, tagList?: string[][], programDateTime?: number | null}[]} fragments Not empty. cc is the discontinuity number.
 * @property {number} edge The end of the newest segment.
 * @property {number} targetduration
 * @property {boolean} live False once the stream has ended.
 */

/**
 * A position is offsetSeconds after the beginning of segment sequence, which may lead into another segment. It
 * means the same in every playlist. Only a request from before the first playlist has no sequence, and counts from the live point.
 * With startsStream, it means the oldest segment of the newest stream.
 * @typedef {{sequence?: number, offsetSeconds: number, startsStream?: boolean}} Position
 */

/**
 * Where a live picture should be: from slackSeconds before time up to time, moving at speed. With jumpTime, it must seek there.
 * @typedef {{time: number, slackSeconds: number, speed: number, jumpTime?: number}} Target
 */

/** The picture may trail the end of the newest segment by this many target durations. */
const MAX_LAG_SEGMENTS = 3;
/** The lag just after a new segment. It leaves 1.6 segments of buffer for a failover. */
const PEAK_LAG_SEGMENTS = 2.6;
/** Shorter segments do not reduce the buffer, unless the target duration is shorter too. */
const MIN_USUAL_SECONDS = 2;
/** A replay buffers enough for a failover. An edge limits the download rate, so a longer buffer would delay the next seek. */
export const FORWARD_BUFFER_SEGMENTS = 3;
/** A picture within this distance of its target is not corrected. */
export const TOLERANCE_SECONDS = 0.08;
/** A gap's hole in the buffer differs by up to this much at each end from the playlist's times. */
const GAP_TOLERANCE_SECONDS = 0.25;
/** The change of speed grows in this range with the distance, up to 1 s. That restores an empty buffer in 35 s with segments of 2 s. */
const MIN_SPEED_CORRECTION = 0.04;
const MAX_SPEED_CORRECTION = 0.1;

/**
 * Returns the time of position, which may be outside the playlist. Segments that it does not list count as one target duration.
 * @param {Timeline} timeline
 * @param {Position} position
 */
export function locatePosition({ fragments, edge, targetduration }, { sequence, offsetSeconds }) {
  if (sequence === undefined) {
    return edge + offsetSeconds;
  }
  const nearest = fragments[Math.max(0, Math.min(sequence - fragments[0].sn, fragments.length - 1))];
  return nearest.start + (sequence - nearest.sn) * targetduration + offsetSeconds;
}

/**
 * Returns the first time from time on that has media, or else the beginning of the last segment that has.
 * @template {Timeline["fragments"][number]} Fragment
 * @param {{fragments: Fragment[]}} timeline
 * @param {number} time
 */
export function findPlayableStart({ fragments }, time) {
  const playable = fragments.filter(({ gap }) => !gap);
  const fragment = playable.find(({ start, duration }) => time < start + duration - TOLERANCE_SECONDS);
  const last = playable[playable.length - 1] ?? fragments[fragments.length - 1];
  return fragment ? { fragment, time: Math.max(time, fragment.start) } : { fragment: last, time: last.start };
}

/**
 * Returns the sequence number at which the newest stream of timeline begins.
 * @param {Timeline} timeline
 */
export function findStreamStart({ fragments }) {
  const starts = fragments.filter((_, index) => index === 0 || (fragments[index - 1].gap && fragments[index - 1].tagList?.some(([name]) => name === "EXT-X-SPILLWAY-STREAM-END")));
  return starts[starts.length - 1].sn;
}

/**
 * Returns the time on other that has the date of time. The playlists of two tracks drift apart at each restart of the encoder.
 * @param {Timeline} timeline
 * @param {Timeline} other
 * @param {number} time
 */
export function convertTime(timeline, other, time) {
  const { start, programDateTime, cc } = timeline.fragments.find(({ start, duration }) => time < start + duration) ?? timeline.fragments[0];
  const getDistance = (/** @type {Timeline["fragments"][number]} */ fragment) => (Number(programDateTime) - Number(fragment.programDateTime)) / 1000;
  // An earlier stream can have the same dates.
  const period = other.fragments.filter((fragment) => fragment.cc === cc);
  const nearest = (period.length > 0 ? period : other.fragments).reduce((a, b) => (Math.abs(getDistance(b)) < Math.abs(getDistance(a)) ? b : a));
  return Math.max(0, time + (nearest.start + getDistance(nearest) - start || 0));
}

/**
 * Returns a time just after the gap that contains time, or 0 if one of timelines has media at time or the gap has no end yet.
 * @param {Pick<Timeline, "fragments">[]} timelines Alternatives, which may be outdated.
 * @param {number} time
 */
export function findGapEnd(timelines, time) {
  const findNext = (/** @type {boolean} */ isGap) => Math.min(...timelines.map(({ fragments }) => fragments.find(({ start, duration, gap = false }) => time < start + duration && gap === isGap)?.start ?? Infinity));
  const [gapStart, mediaStart] = [findNext(true), findNext(false)];
  return gapStart <= time && time < mediaStart && mediaStart < Infinity ? mediaStart + TOLERANCE_SECONDS : 0;
}

/**
 * Reports whether the publisher has generated a segment in place of missing media.
 * @param {{tagList?: string[][]}} fragment
 */
export function isFiller({ tagList = [] }) {
  return tagList.some(([name]) => name === "EXT-X-SPILLWAY-FILLER");
}

/** @param {Timeline["fragments"][number]} fragment */
export function lacksMedia(fragment) {
  return Boolean(fragment.gap) || isFiller(fragment);
}

/**
 * Reports whether a live audio track has stopped while the video continues. One missing segment is only a gap.
 * @param {Timeline} audioTimeline
 * @param {Timeline} videoTimeline
 * @param {boolean} hasOtherTrack Without another audio track, silent filler is the best that can play.
 */
export function isInterrupted({ fragments, edge, live }, videoTimeline, hasOtherTrack) {
  const newest = fragments.filter(({ start, duration }) => start + duration > edge - 1.5 * videoTimeline.targetduration);
  if (!live || newest.length < 2 || !newest.every(hasOtherTrack ? lacksMedia : ({ gap }) => gap) || videoTimeline.fragments.slice(-2).some(lacksMedia)) {
    return false;
  }
  // A video playlist that ends before these gaps cannot show whether the video has them too.
  return !videoTimeline.fragments.slice(-1).some(({ programDateTime, duration }) => Number(programDateTime) + duration * 500 < Number(newest[0].programDateTime));
}

/**
 * Returns the duration in which the lag is counted. Irregular keyframes raise the target duration far above that of most segments.
 * The result still leaves one such segment in the buffer when the longest arrives.
 * @param {Timeline} timeline
 */
function getUsualDuration({ fragments, targetduration }) {
  const durations = fragments.map(({ duration }) => duration).sort((a, b) => b - a);
  const median = durations[Math.floor((durations.length - 1) / 2)];
  return Math.min(targetduration, Math.max(MIN_USUAL_SECONDS, median, (durations[0] + median) / PEAK_LAG_SEGMENTS));
}

/**
 * Returns the time whose lag grows to PEAK_LAG_SEGMENTS with the next segment.
 * @param {Timeline} timeline
 * @param {number} ageSeconds The time since the newest segment was saved.
 */
function getTargetTime(timeline, ageSeconds) {
  return timeline.edge - PEAK_LAG_SEGMENTS * getUsualDuration(timeline) + Math.min(ageSeconds, timeline.targetduration);
}

/**
 * Returns the time at which live playback over HLS starts: in the segment before the newest, which can come with the
 * join, and no later than its middle, so that the next one arrives in time.
 * @param {Timeline} timeline
 * @param {number} ageSeconds
 */
export function chooseLiveStart(timeline, ageSeconds) {
  const [{ start, duration }] = timeline.fragments.slice(-2);
  return Math.max(start, Math.min(getTargetTime(timeline, ageSeconds), start + duration / 2));
}

/**
 * Returns the target of live playback over HLS, with a jump if currentTime is past the lag limit. A link that has not buffered beyond
 * the target cannot catch up from there, and would jump again and again. So it goes to the newest segment, which leaves it the most time.
 * @param {Timeline} timeline
 * @param {number} ageSeconds
 * @param {Pick<HTMLVideoElement, "currentTime" | "buffered">} video
 * @returns {Target}
 */
export function getLiveTarget(timeline, ageSeconds, video) {
  const { fragments, edge, targetduration } = timeline;
  const time = getTargetTime(timeline, ageSeconds);
  const target = { time, slackSeconds: ((MAX_LAG_SEGMENTS - PEAK_LAG_SEGMENTS) / 2) * targetduration, speed: 1 };
  // The next segment counts once it is due, because a lossy link or a failover delays its playlist.
  const livePoint = ageSeconds < targetduration ? edge : edge + targetduration;
  if (livePoint - video.currentTime <= MAX_LAG_SEGMENTS * targetduration) {
    return target;
  }
  const newestStart = fragments[fragments.length - 1].start;
  return { ...target, jumpTime: time + getBufferedSeconds(video, time) > newestStart - targetduration / 2 ? time : newestStart };
}

/**
 * Returns the playback rate that brings a picture at currentTime to target. It is how a viewer regains its buffer after an outage.
 * @param {Target} target
 * @param {number} currentTime
 */
export function chooseSpeed({ time, slackSeconds, speed }, currentTime) {
  const behindSeconds = Math.max(time - slackSeconds, Math.min(currentTime, time)) - currentTime;
  const correction = Math.abs(behindSeconds) > TOLERANCE_SECONDS ? Math.sign(behindSeconds) * MIN_SPEED_CORRECTION + behindSeconds * (MAX_SPEED_CORRECTION - MIN_SPEED_CORRECTION) : 0;
  return Number(Math.max(1 - MAX_SPEED_CORRECTION, Math.min(speed + correction, 1 + MAX_SPEED_CORRECTION)).toFixed(2));
}

/**
 * Returns the seconds of media that video can play from time without a download.
 * @param {Pick<HTMLVideoElement, "buffered">} video
 * @param {number} time
 */
export function getBufferedSeconds({ buffered }, time) {
  for (let index = 0; index < buffered.length; index++) {
    if (buffered.start(index) <= time && time < buffered.end(index)) {
      return buffered.end(index) - time;
    }
  }
  return 0;
}

/**
 * Returns the total duration of the gaps in the buffer from time on, up to its first hole that is no gap.
 * @param {Pick<HTMLVideoElement, "buffered">} video
 * @param {number} time
 * @param {(time: number) => number} getGapEnd As findGapEnd.
 */
export function measureBufferedGaps({ buffered }, time, getGapEnd) {
  let gapSeconds = 0;
  for (let index = 0; index + 1 < buffered.length; index++) {
    const [holeStart, holeEnd] = [buffered.end(index), buffered.start(index + 1)];
    if (buffered.start(index) <= time && time < holeStart && getGapEnd(holeStart + GAP_TOLERANCE_SECONDS) > holeEnd - GAP_TOLERANCE_SECONDS) {
      [gapSeconds, time] = [gapSeconds + holeEnd - holeStart, holeEnd];
    }
  }
  return gapSeconds;
}

/**
 * Returns the media time between two fragments that their timeline lacks. hls.js does not align playlists that are over a minute apart.
 * @param {Timeline["fragments"][number]} earlier
 * @param {Timeline["fragments"][number]} later
 * @param {number} targetSeconds
 */
export function measureOmittedTime(earlier, later, targetSeconds) {
  // The dates also count the time in which no encoder ran, and the target duration is only a bound.
  const seconds = Math.min((Number(later.programDateTime) - Number(earlier.programDateTime)) / 1000, (later.sn - earlier.sn) * targetSeconds) - (later.start - earlier.start);
  return later.sn > earlier.sn + 1 && seconds > targetSeconds ? seconds : 0;
}

/** The longest replay window of a default deployment. */
const DEFAULT_RETENTION_SECONDS = 7200;

/**
 * Estimates the replay window from the newest sequence number, since a channel's numbers start at 1.
 * @param {number} sequence
 * @param {number} targetSeconds
 * @param {number} [endSeconds] The media time of the live point, which replaces the estimate.
 */
export function estimateReplayWindow(sequence, targetSeconds, endSeconds = sequence * targetSeconds) {
  return Math.min(endSeconds, DEFAULT_RETENTION_SECONDS);
}

/**
 * Returns the time at which a replay was asked to start. It is negative if timeline omits media from position on,
 * which has expired or precedes a change of the container. A seek counts only as far back as the estimated replay window.
 * @param {Timeline} timeline
 * @param {Position} position
 * @param {boolean} followsEnd position can be the entry that ends a stream, which has no media.
 */
export function locateReplayRequest(timeline, position, followsEnd) {
  const { fragments, edge, targetduration } = timeline;
  const time = locatePosition(timeline, position);
  const windowStart = Math.max((1 - fragments[0].sn) * targetduration, edge - DEFAULT_RETENTION_SECONDS);
  return time >= 0 ? time : Math.min(0, Math.max(time + (followsEnd ? targetduration : 0), position.offsetSeconds < 0 ? windowStart : -Infinity));
}
