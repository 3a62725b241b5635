import { deriveController } from "./wait.js";

/** @import { HlsConfig, LoaderCallbacks, LoaderContext, LoaderStats } from "hls.js" */

/** @typedef {{status: number, headers?: Headers, body: ArrayBuffer | string}} Reply */

/**
 * @typedef {object} Progress
 * @property {() => void} recordStart Begins an attempt, so that the time of failed ones is not taken for a slow link.
 * @property {(byteCount: number) => void} recordHeaders
 * @property {(byteCount: number) => void} recordBytes
 */

/**
 * Returns an hls.js loader that gets every file from fetchFile, without timeouts or retries of its own.
 * @param {(url: string, progress: Progress, signal: AbortSignal) => Promise<Reply>} fetchFile
 * @param {(error: unknown) => void} handleFailure Receives the rejection of a request that was not aborted.
 * @param {AbortSignal} signal
 * @returns {HlsConfig["loader"]}
 */
export function defineLoader(fetchFile, handleFailure, signal) {
  return class {
    /** @type {LoaderContext | null} */
    context = null;
    /** @type {LoaderStats} */
    stats = {
      aborted: false, loaded: 0, retry: 0, total: 0, chunkCount: 0, bwEstimate: 0,
      loading: { start: 0, first: 0, end: 0 }, parsing: { start: 0, end: 0 }, buffering: { start: 0, first: 0, end: 0 },
    };
    #request = deriveController(signal);
    /** @type {LoaderCallbacks<LoaderContext> | undefined} */
    #callbacks;

    /**
     * @param {LoaderContext} context
     * @param {unknown} _config
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     */
    load(context, _config, callbacks) {
      const { stats } = this;
      this.context = context;
      this.#callbacks = callbacks;
      /** @type {Progress} */
      const progress = {
        recordStart: () => Object.assign(stats, { loaded: 0, loading: { start: performance.now(), first: 0, end: 0 } }),
        recordHeaders: (byteCount) => ([stats.loading.first, stats.total] = [performance.now(), byteCount]),
        recordBytes: (byteCount) => (stats.loaded += byteCount),
      };
      progress.recordStart();
      fetchFile(context.url, progress, this.#request.signal).then(
        (reply) => this.#request.signal.aborted || this.#deliverReply(context, callbacks, reply),
        (error) => this.#request.signal.aborted || handleFailure(error),
      );
    }

    /**
     * @param {LoaderContext} context
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     * @param {Reply} reply
     */
    #deliverReply(context, callbacks, { status, body }) {
      const { stats } = this;
      this.destroy();
      stats.loading.end = performance.now();
      stats.loading.first ||= stats.loading.end;
      if (status !== 200) {
        callbacks.onError({ code: status, text: `status ${status}` }, context, null, stats);
        return;
      }
      stats.loaded = stats.total = typeof body === "string" ? body.length : body.byteLength;
      const data = typeof body === "string" || context.responseType === "arraybuffer" ? body : new TextDecoder().decode(body);
      callbacks.onProgress?.(stats, context, data, null);
      callbacks.onSuccess({ url: context.url, data, code: status }, stats, context, null);
    }

    abort() {
      const callbacks = this.#callbacks;
      this.destroy();
      if (callbacks && this.context) {
        this.stats.aborted = true;
        callbacks.onAbort?.(this.stats, this.context, null);
      }
    }

    destroy() {
      this.#callbacks = undefined;
      this.#request.abort();
    }
  };
}
