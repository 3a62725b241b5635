/**
 * Opens the connections that a start needs, while the token and hls.js are on their way: to the first steering node, and to the licence servers.
 * @param {import("./types.js").Options} options
 * @param {AbortSignal} signal
 */
export function preconnect({ steering, drm }, signal) {
  const href = `https://${steering[0]}`;
  // Requests with and without credentials use separate connections, and only those to the page's origin have them.
  const crossOrigin = new URL(href).origin === location.origin ? null : "anonymous";
  const link = document.head.appendChild(Object.assign(document.createElement("link"), { rel: "preconnect", href, crossOrigin }));
  signal.addEventListener("abort", () => link.remove());
  // A browser may ignore such a hint, and the handshakes would then follow the first segment. Any response leaves the connection open.
  for (const { licenseUrl } of Object.values(drm?.drmSystems ?? {})) {
    fetch(new URL("/", new URL(licenseUrl, location.href)), { method: "HEAD", mode: "no-cors", cache: "no-store", signal }).catch(() => {});
  }
}
