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
 * Returns a controller that is also aborted with signal. AbortSignal.any is missing from the browsers of televisions.
 * @param {AbortSignal} signal
 */
export function deriveController(signal) {
  const controller = new AbortController();
  signal.addEventListener("abort", () => controller.abort(), { signal: controller.signal });
  if (signal.aborted) {
    controller.abort();
  }
  return controller;
}
