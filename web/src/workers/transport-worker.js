// This worker holds one WebSocket for each server, and gives each datagram its arrival time.

/** In a batch, each datagram follows its arrival time as a float64 and its length as a uint16, both big-endian. */
const RECORD_HEADER_LENGTH = 10;
/** The protocol repeats every message, so only the newest ones wait for a handshake. */
const MAX_PENDING_COUNT = 3;
const MAX_SESSION_COUNT = 8;
/** A session that delivers nothing for this long has lost its path, or is no longer used. */
const IDLE_TIMEOUT_MS = 10_000;
const REDIAL_DELAY_MS = 250;
/** The time that the viewer's last datagrams get to leave. */
const FLUSH_TIMEOUT_MS = 200;

/** @type {Map<string, Session>} */
const sessions = new Map();
/** @type {MessagePort} */
let viewerPort;

class Session {
  #socket;
  /** @type {Uint8Array[]} */
  #pendingDatagrams = [];

  /** @param {string} host */
  constructor(host) {
    const socket = (this.#socket = new WebSocket(`wss://${host}/websocket`));
    let arrivalTime = performance.now();
    const timer = setInterval(() => performance.now() - arrivalTime > IDLE_TIMEOUT_MS && this.close(), IDLE_TIMEOUT_MS / 4);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      postMessage({ kind: "opened" });
      this.#pendingDatagrams.splice(0).forEach((datagram) => this.sendDatagram(datagram));
    };
    socket.onclose = () => {
      clearInterval(timer);
      setTimeout(() => sessions.delete(host), REDIAL_DELAY_MS);
    };
    socket.onmessage = ({ data }) => {
      arrivalTime = performance.now();
      const input = new DataView(data);
      const records = [];
      for (let offset = 0; offset < data.byteLength; offset += 2 + input.getUint16(offset)) {
        records.push(new Uint8Array(data, offset, 2 + input.getUint16(offset)));
      }
      const batch = new Uint8Array(data.byteLength + (RECORD_HEADER_LENGTH - 2) * records.length);
      const output = new DataView(batch.buffer);
      let offset = 0;
      for (const record of records) {
        output.setFloat64(offset, performance.timeOrigin + arrivalTime);
        batch.set(record, offset + 8);
        offset += 8 + record.length;
      }
      viewerPort.postMessage({ host, batch }, [batch.buffer]);
    };
  }

  /** @param {Uint8Array} datagram */
  sendDatagram(datagram) {
    if (this.#socket.readyState === WebSocket.OPEN) {
      this.#socket.send(Uint8Array.of(datagram.length >> 8, datagram.length & 255, ...datagram));
    } else {
      this.#pendingDatagrams = [...this.#pendingDatagrams, datagram].slice(-MAX_PENDING_COUNT);
    }
  }

  close() {
    this.#socket.close();
  }
}

/** @param {string} host */
function findOrOpenSession(host) {
  if (!sessions.has(host) && sessions.size < MAX_SESSION_COUNT) {
    sessions.set(host, new Session(host));
  }
  return sessions.get(host);
}

/** @param {MessageEvent<{host: string, datagram: Uint8Array} | null>} message null ends the worker. */
function handleViewerMessage({ data }) {
  if (data) {
    findOrOpenSession(data.host)?.sendDatagram(data.datagram);
    return;
  }
  setTimeout(() => {
    sessions.forEach((session) => session.close());
    close();
  }, FLUSH_TIMEOUT_MS);
}

onmessage = (/** @type {MessageEvent<{port: MessagePort, hosts: string[]}>} */ { data }) => {
  viewerPort = data.port;
  viewerPort.onmessage = handleViewerMessage;
  data.hosts.forEach(findOrOpenSession);
};
