import { deriveController } from "./wait.js";

/** @import { HlsConfig, LoaderCallbacks, LoaderContext, LoaderStats } from "hls.js" */

/** @typedef {{status: number, body: ArrayBuffer | string, headers?: Headers}} Reply */

/**
 * Transfer is the progress of one file, from which hls.js estimates the link's rate.
 * @implements {LoaderStats}
 */
export class Transfer {
  aborted = false;
  loaded = 0;
  total = 0;
  retry = 0;
  chunkCount = 0;
  bwEstimate = 0;
  loading = { start: performance.now(), first: 0, end: 0 };
  parsing = { start: 0, end: 0 };
  buffering = { start: 0, first: 0, end: 0 };

  /** Begins another attempt, so that the time of failed ones is not taken for a slow link. */
  restart() {
    [this.loaded, this.loading] = [0, { start: performance.now(), first: 0, end: 0 }];
  }

  /** @param {number} byteCount */
  recordHeaders(byteCount) {
    [this.loading.first, this.total] = [performance.now(), byteCount];
  }

  /**
   * Takes the durations of a finished transfer, as if it had ended now.
   * @param {Transfer} finished
   */
  copyTiming({ loading: { start, first, end } }) {
    const shift = performance.now() - end;
    this.loading = { start: start + shift, first: first + shift, end: end + shift };
  }
}

/** @param {Reply["body"]} body */
export function decodeText(body) {
  return typeof body === "string" ? body : new TextDecoder().decode(body);
}

/**
 * @typedef {object} FileSupplier
 * @property {(context: LoaderContext, transfer: Transfer, signal: AbortSignal) => Promise<Reply>} readFile
 * @property {(error: unknown) => void} handleFailure Receives the rejection of a request that was not aborted.
 * @property {AbortSignal} signal After it is aborted, no request ends.
 */

/**
 * Returns an hls.js loader that gets everything from files, without timeouts or retries of its own.
 * @param {FileSupplier} files
 * @returns {HlsConfig["loader"]}
 */
export function defineLoader(files) {
  return class {
    /** @type {LoaderContext | null} */
    context = null;
    stats = new Transfer();
    #request = deriveController(files.signal);
    /** @type {LoaderCallbacks<LoaderContext> | undefined} */
    #callbacks;

    /**
     * @param {LoaderContext} context
     * @param {unknown} _config
     * @param {LoaderCallbacks<LoaderContext>} callbacks
     */
    load(context, _config, callbacks) {
      [this.context, this.#callbacks] = [context, callbacks];
      files.readFile(context, this.stats, this.#request.signal).then(
        (reply) => this.#request.signal.aborted || this.#deliverReply(context, callbacks, reply),
        (error) => this.#request.signal.aborted || files.handleFailure(error),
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
      const data = context.responseType === "arraybuffer" ? body : decodeText(body);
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
