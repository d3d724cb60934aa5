// @ts-check
// Runs first in each Worker, and replaces its WebSocket with one that the page's frame opens; frame.js says why.
// It has only what client/websocket uses. The frame limits what is unsent.

class FramedSocket extends EventTarget {
  /** The way to the frame, which only the shell is given.
   * @type {MessagePort} */
  static #requests;
  static #unansweredPings = 0;
  /** @type {Set<FramedSocket>} */
  static #open = new Set();

  /** Any sockets that are open went with the last frame.
   * @param {MessagePort} port */
  static connect(port) {
    FramedSocket.#requests?.close();
    FramedSocket.#requests = port;
    FramedSocket.#unansweredPings = 0;
    port.onmessage = () => (FramedSocket.#unansweredPings = 0);
    for (const socket of FramedSocket.#open) socket.#receive({ type: "close" });
  }

  /** Returns how many pings in a row, counting this one, the frame has yet to answer. */
  static ping() {
    FramedSocket.#requests.postMessage("");
    return ++FramedSocket.#unansweredPings;
  }

  bufferedAmount = 0;
  #closing = false;
  #port;

  /** @param {string} address */
  constructor(address) {
    super();
    const { port1, port2 } = new MessageChannel();
    this.#port = port1;
    port1.onmessage = ({ data }) => this.#receive(data);
    FramedSocket.#open.add(this);
    FramedSocket.#requests.postMessage(address, [port2]);
  }

  /** @param {{type: string, data?: unknown}} event */
  #receive({ type, data }) {
    if (!FramedSocket.#open.has(this)) return;
    if (type === "close") {
      FramedSocket.#open.delete(this);
      this.#port.close();
    }
    if (type === "close" || !this.#closing) this.dispatchEvent(new MessageEvent(type, { data }));
  }

  /** @param {Uint8Array} data */
  send(data) {
    this.#port.postMessage(data);
  }

  close() {
    this.#closing = true;
    this.#port.postMessage(null);
  }
}

Object.assign(self, { WebSocket: FramedSocket });
