// This worker holds one WebTransport session for each server, and gives each datagram its arrival time.

/** Datagrams go to the viewer's worker in batches, because a message costs more than a datagram. */
const BATCH_INTERVAL_MS = 4;
const BATCH_CAPACITY = 64 * 1024;
/** In a batch, each datagram follows its arrival time as a float64 and its length as a uint16, both big-endian. */
const RECORD_HEADER_LENGTH = 10;
/** The browser's own queue holds this many datagrams while the worker does not run. */
const MAX_BUFFERED_DATAGRAM_COUNT = 4096;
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
  #host;
  #transport;
  /** @type {WritableStreamDefaultWriter | undefined} */
  #writer;
  /** @type {Uint8Array[]} */
  #pendingDatagrams = [];
  #batch = new Uint8Array(BATCH_CAPACITY);
  #batchView = new DataView(this.#batch.buffer);
  #batchLength = 0;
  #arrivalTime = performance.now();

  /** @param {string} host */
  constructor(host) {
    this.#host = host;
    this.#transport = new WebTransport(`https://${host}/webtransport`);
    const timer = setInterval(() => performance.now() - this.#arrivalTime > IDLE_TIMEOUT_MS && this.close(), IDLE_TIMEOUT_MS / 4);
    // A failed session leaves the table, so the viewer's next datagram opens another.
    Promise.allSettled([this.#receiveDatagrams(), this.#transport.closed]).then(() => {
      clearInterval(timer);
      setTimeout(() => sessions.delete(host), REDIAL_DELAY_MS);
    });
  }

  /** @param {Uint8Array} datagram */
  sendDatagram(datagram) {
    if (this.#writer) {
      this.#writer.write(datagram).catch(() => {}); // A failed write is a lost datagram.
    } else {
      this.#pendingDatagrams = [...this.#pendingDatagrams, datagram].slice(-MAX_PENDING_COUNT);
    }
  }

  close() {
    this.#transport.close();
  }

  async #receiveDatagrams() {
    // Browsers differ in the names of the queue limit and of the writable side.
    const datagrams = /** @type {WebTransportDatagramDuplexStream & {createWritable?: () => WritableStream}} */ (this.#transport.datagrams);
    Object.assign(datagrams, { incomingHighWaterMark: MAX_BUFFERED_DATAGRAM_COUNT, incomingMaxBufferedDatagrams: MAX_BUFFERED_DATAGRAM_COUNT });
    await this.#transport.ready;
    this.#writer = (datagrams.createWritable?.() ?? datagrams.writable).getWriter();
    this.#pendingDatagrams.splice(0).forEach((datagram) => this.sendDatagram(datagram));
    const reader = datagrams.readable.getReader();
    for (let datagram; (datagram = (await reader.read()).value); ) {
      this.#appendDatagram(datagram);
    }
  }

  /** @param {Uint8Array} datagram */
  #appendDatagram(datagram) {
    this.#arrivalTime = performance.now();
    if (this.#batchLength + RECORD_HEADER_LENGTH + datagram.length > BATCH_CAPACITY) {
      this.#flushBatch();
    }
    if (this.#batchLength === 0) {
      setTimeout(() => this.#flushBatch(), BATCH_INTERVAL_MS);
    }
    this.#batchView.setFloat64(this.#batchLength, performance.timeOrigin + this.#arrivalTime);
    this.#batchView.setUint16(this.#batchLength + 8, datagram.length);
    this.#batch.set(datagram, this.#batchLength + RECORD_HEADER_LENGTH);
    this.#batchLength += RECORD_HEADER_LENGTH + datagram.length;
  }

  #flushBatch() {
    if (this.#batchLength > 0) {
      const batch = this.#batch.slice(0, this.#batchLength);
      this.#batchLength = 0;
      viewerPort.postMessage({ host: this.#host, batch }, [batch.buffer]);
    }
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
