// The shape of view.json. view.go documents the fields. null means unknown.

/** @typedef {number | null} Figure */
/** @typedef {"good" | "warning" | "critical"} Severity */
/** @typedef {{severity: Severity, text: string, region?: string, edge?: string}} Alarm */
/** @typedef {{start_is_bound?: boolean, stall_is_bound?: boolean, audience_is_estimate?: boolean}} Bounds */

/**
 * @typedef {Record<"viewers" | "frozen" | "waiting" | "wait_p99" | "refusals" | "joins" | "moves" | "start_p50" | "start_p99"
 *   | "stall_ratio" | "stall_coverage" | "skips" | "jumps" | "bitrate" | "lag", Figure> & Bounds} Figures
 */

/**
 * @typedef {Figures & Record<"max_viewers" | "egress" | "demand" | "capacity" | "repair_share", Figure>
 *   & {time: number, incomplete?: boolean, demand_is_bound?: boolean, renditions: number[]}} Sample
 */

/** @typedef {Sample & {name: string, region: string, state: string, fullness: Figure, bound: Figure, sessions: number}} Edge */
/** @typedef {{state: string, fullness: Figure, frozen: Figure}} Bar */
/** @typedef {{name: string, latest: Sample, bars: Bar[]}} Region */
/** @typedef {{name: string, state: string, term: number, applied_index: number, missing_files: number}} Replica */

/**
 * @typedef {Record<"seconds" | "joins" | "refusals" | "refused_joins", number>
 *   & Record<"start_p50" | "start_p99" | "start_coverage" | "stall_ratio" | "stall_coverage", Figure> & Bounds} Totals
 */

/**
 * @typedef {object} View
 * @property {Severity} severity
 * @property {string} headline
 * @property {Alarm[]} alarms
 * @property {{role: string, ready: number, total: number}[]} roles
 * @property {(Alarm & {time: number})[]} events
 * @property {string} region
 * @property {string} edge
 * @property {Sample[]} history
 * @property {{name: string, state: string, age: number}[]} channels
 * @property {(Figures & {channel: string, player: string})[]} groups
 * @property {Edge[]} edges
 * @property {Region[]} regions
 * @property {Totals} totals
 * @property {{subject: string, session_count: number, limit?: number}[]} [subjects]
 * @property {Replica[]} replicas
 * @property {Figure} shield_requests
 * @property {Figure} origin_fetches
 */

export {};
