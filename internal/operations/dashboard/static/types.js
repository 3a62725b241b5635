// The shape of snapshot.json. snapshot.go documents the fields.

/**
 * @typedef {object} Sample
 * @property {number} time
 * @property {number} viewers
 * @property {number} max_viewers
 * @property {number} joins
 * @property {number} refusals
 * @property {number | null} join_time_p50
 * @property {number | null} join_time_p99
 * @property {number} egress
 * @property {number} demand
 * @property {number} capacity
 * @property {number} repair_share
 * @property {number[]} renditions
 * @property {number} shield_requests
 * @property {number} origin_fetches
 */

/**
 * @typedef {object} Edge
 * @property {string} name
 * @property {string} state
 * @property {number} viewers
 * @property {number} max_viewers
 * @property {number} capacity
 * @property {number} load
 * @property {number} bound
 * @property {number} egress
 * @property {number} repair_share
 */

/** @typedef {{name: string, edges: Edge[]}} Region */
/** @typedef {{name: string, state: string, term: number, applied_index: number, missing_files: number}} Replica */

/**
 * @typedef {object} Snapshot
 * @property {Sample[]} history
 * @property {Region[]} regions
 * @property {Replica[]} replicas
 * @property {{role: string, ready: number, total: number}[]} roles
 * @property {{name: string, state: string}[] | null} problems
 */

export {};
