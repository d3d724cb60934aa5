// @ts-check
// Runs first in each Worker, and replaces its WebSocket with one that the page's frame opens; frame.js says why.
// It has only what client/websocket uses. The frame limits what is unsent.

class FramedSocket extends EventTarget {
  /** The way to the frame, which only the shell is given.
   * @type {MessagePort} */
  static requests;

  bufferedAmount = 0;
  #closing = false;
  #port;

  /** @param {string} address */
  constructor(address) {
    super();
    const { port1, port2 } = new MessageChannel();
    this.#port = port1;
    port1.onmessage = ({ data: { type, data } }) => {
      if (type === "close") port1.close();
      if (type === "close" || !this.#closing) this.dispatchEvent(new MessageEvent(type, { data }));
    };
    FramedSocket.requests.postMessage(address, [port2]);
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
