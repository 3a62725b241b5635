/** A link that was lossy is assumed to stay so for this long. After that, a visit measures it again over HLS. */
const LIFETIME_MS = 7 * 24 * 3600 * 1000;
/** The preference is kept for each channel, because one with alternate tracks stays on HLS. Only the last one is stored. */
const KEY = "spillway.lossyLink";

/**
 * Reports whether an earlier visit chose WebTransport.
 * @param {string} channel
 */
export function isLinkKnownAsLossy(channel) {
  try {
    const stored = JSON.parse(localStorage.getItem(KEY) ?? "{}");
    return stored.channel === channel && stored.expiryTime > Date.now();
  } catch {
    return false; // The browser denies storage to some embedded pages.
  }
}

/**
 * @param {string} channel
 * @param {boolean} isLossy
 */
export function rememberLink(channel, isLossy) {
  try {
    localStorage.setItem(KEY, JSON.stringify({ channel, expiryTime: isLossy ? Date.now() + LIFETIME_MS : 0 }));
  } catch {
    // Without storage, every visit starts with HLS.
  }
}
