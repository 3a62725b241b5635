/** The random delay before another attempt is below a limit that doubles in this range. */
const MIN_BACKOFF_MS = 250;
const MAX_BACKOFF_MS = 4000;

/** @param {number} failureCount The number of earlier consecutive failures. */
export function drawBackoffMs(failureCount) {
  return Math.random() * Math.min(MIN_BACKOFF_MS * 2 ** failureCount, MAX_BACKOFF_MS);
}

/**
 * Resolves after delayMs, or earlier when the browser reports that it is online again. Rejects when signal is aborted.
 * @param {number} delayMs
 * @param {AbortSignal} signal
 */
export async function waitForRetry(delayMs, signal) {
  const timer = new AbortController();
  signal.throwIfAborted();
  await new Promise((resolve) => {
    setTimeout(resolve, delayMs);
    addEventListener("online", resolve, { signal: timer.signal });
    signal.addEventListener("abort", resolve, { signal: timer.signal });
  });
  timer.abort();
  signal.throwIfAborted();
}

/**
 * Returns a controller that is also aborted with signal, and after timeoutMs. AbortSignal.any is missing from the browsers of televisions.
 * @param {AbortSignal} signal
 * @param {number} [timeoutMs]
 */
export function deriveController(signal, timeoutMs) {
  const controller = new AbortController();
  signal.addEventListener("abort", () => controller.abort(), { signal: controller.signal });
  if (signal.aborted) {
    controller.abort();
  } else if (timeoutMs !== undefined) {
    setTimeout(() => controller.abort(), timeoutMs);
  }
  return controller;
}

/**
 * Starts each attempt hedgeDelayMs after the previous one, or as soon as that has failed. Resolves with
 * the first result, and aborts the other attempts. If all fail, it rejects with the last one's error.
 * @template Result
 * @param {((signal: AbortSignal) => Promise<Result>)[]} attempts
 * @param {number} hedgeDelayMs
 * @param {AbortSignal} signal
 * @returns {Promise<Result>}
 */
export async function hedgeAttempts([attempt, ...laterAttempts], hedgeDelayMs, signal) {
  const race = deriveController(signal);
  try {
    const first = attempt(race.signal);
    if (laterAttempts.length === 0) {
      return await first;
    }
    const hedgeDelay = waitForRetry(hedgeDelayMs, race.signal);
    const later = Promise.race([hedgeDelay, first.then(() => hedgeDelay, () => {})]).then(() => hedgeAttempts(laterAttempts, hedgeDelayMs, race.signal));
    return await Promise.race([first.catch(() => later), later.catch((error) => first.catch(() => Promise.reject(error)))]);
  } finally {
    race.abort();
  }
}
