// @ts-check
// What runs in the frame that opens the reader's WebSockets. sockets.js is the other end, and the site's builder
// puts this text into index.html.
//
// A browser tells a WebSocket's server the page's origin, which would name the newsroom to all three positions. The frame
// is sandboxed, so its origin is "null". It is also credentialless, so a cookie lasts only as long as the page, in
// the browsers that know that attribute.

/** It must use nothing from outside itself, since its text is also the script of a Worker.
 * @param {MessageEvent} first has the port on which each message is an address, with a port for that connection.
 * A message without a port is a ping. */
function relay({ ports: [requests] }) {
  const maxUnsent = 1 << 20; // as in client/websocket

  requests.onmessage = ({ data: address, ports: [port] }) => {
    if (!port) return requests.postMessage("");

    const closed = () => {
      port.postMessage({ type: "close" });
      port.close();
    };
    try {
      const socket = new WebSocket(address);
      socket.binaryType = "arraybuffer";
      socket.onopen = () => port.postMessage({ type: "open" });
      socket.onmessage = ({ data }) => port.postMessage({ type: "message", data });
      socket.onclose = closed;
      port.onmessage = ({ data }) => (data && socket.bufferedAmount < maxUnsent ? socket.send(data) : socket.close());
    } catch {
      closed();
    }
  };
}

// The frame may share a thread with the page, where a source's typing would delay packets. So a Worker does the
// work, unless the browser refuses this frame one.
addEventListener("message", first => {
  if (first.source !== parent) return;
  try {
    const url = URL.createObjectURL(new Blob([`onmessage = ${relay}; postMessage("");`], { type: "text/javascript" }));
    const policy = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("workers", { createScriptURL: String });
    const worker = new Worker(policy?.createScriptURL(url) ?? url);
    worker.onmessage = () => worker.postMessage("", [...first.ports]);
    worker.onerror = () => relay(first);
    Object.assign(self, { worker });
  } catch {
    relay(first);
  }
});
