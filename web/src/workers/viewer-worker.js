// This worker runs the Go viewer. The build prepends Go's wasm_exec.js, which defines the class Go.

import { getSharedTime } from "./messages.js";

/** @import { ViewerEvent, ViewerExports } from "./messages.js" */

/** @type {(exported: ViewerExports) => void} */
let registerViewer;
/** @type {Promise<ViewerExports>} */
const loadedViewer = new Promise((resolve) => (registerViewer = resolve));
/** @type {ViewerExports | undefined} Set once the viewer has started. */
let viewer;
/** @type {MessagePort} */
let transportPort;
let timer = 0;
let timerTime = Infinity;

/**
 * Most datagrams postpone the deadline. Letting the timer fire early is cheaper than resetting it for each.
 * @param {number} deadline
 */
function scheduleTimeout(deadline = Infinity) {
  if (deadline >= timerTime) {
    return;
  }
  clearTimeout(timer);
  timerTime = deadline;
  timer = setTimeout(() => {
    timerTime = Infinity;
    scheduleTimeout(viewer?.handleTimeout(getSharedTime()));
  }, Math.ceil(deadline - getSharedTime()));
}

/** @param {string} moduleURL */
async function loadViewer(moduleURL) {
  const go = new (Reflect.get(globalThis, "Go"))();
  const { instance } = await WebAssembly.instantiateStreaming(fetch(moduleURL), go.importObject);
  Reflect.set(globalThis, "spillwayHost", {
    sendDatagram: (/** @type {string} */ host, /** @type {Uint8Array} */ datagram) => transportPort.postMessage({ host, datagram }),
    postEvent: (/** @type {ViewerEvent} */ event) => postMessage(event, { transfer: event.kind === "segment" ? Object.values(event.files) : [] }),
    registerViewer,
  });
  await go.run(instance);
  throw new Error("the viewer has exited");
}

onmessage = ({ data }) => {
  switch (data.kind) {
    case "load":
      transportPort = data.port;
      transportPort.onmessage = ({ data }) => scheduleTimeout(viewer?.handleBatch(getSharedTime(), data.host, data.batch));
      loadViewer(data.moduleURL).catch((error) => postMessage({ kind: "failed", message: String(error) }));
      break;
    case "start":
      loadedViewer.then((loaded) => {
        const deadline = loaded.startViewer(getSharedTime(), data.config);
        viewer = deadline === Infinity ? undefined : loaded;
        scheduleTimeout(deadline);
      });
      break;
    case "tracks":
      scheduleTimeout(viewer?.selectTracks(getSharedTime(), data.tracks));
      break;
    case "token":
      scheduleTimeout(viewer?.replaceToken(getSharedTime(), data.token));
      break;
    case "stop":
      try {
        viewer?.stopViewer(getSharedTime());
      } finally {
        transportPort.postMessage(null);
        close();
      }
  }
};
