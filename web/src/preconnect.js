/**
 * Opens the connections that a start needs, while the token and hls.js are on their way: to the first steering node, and to the licence servers.
 * @param {import("./types.js").Options} options
 * @param {AbortSignal} signal
 */
export function preconnect({ steering, drm }, signal) {
  for (const href of [`https://${steering[0]}`, ...Object.values(drm?.drmSystems ?? {}).map(({ licenseUrl }) => licenseUrl)]) {
    // Requests with and without credentials use separate connections, and only those to the page's origin have them.
    const crossOrigin = new URL(href, location.href).origin === location.origin ? null : "anonymous";
    const link = document.head.appendChild(Object.assign(document.createElement("link"), { rel: "preconnect", href, crossOrigin }));
    signal.addEventListener("abort", () => link.remove());
  }
}
