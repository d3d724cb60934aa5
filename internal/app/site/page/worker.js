// @ts-check
// What runs in each of the two Workers, after sockets.js and Go's wasm_exec.js. threads.js is the other end.
//
// A message is [name, ...arguments] with a port for the answer, which is {value} or {error}.
// The first message is "shell" or "vault". Later names are those in `extras`, or those of the Go program.

/** @typedef {(args: unknown[], resolve: (value: any) => void, reject: (error: Error) => void) => void} GoFunction */
/** @typedef {{importObject: WebAssembly.Imports, run(instance: WebAssembly.Instance): Promise<void>}} GoRuntime */
const scope = /** @type {typeof self & {Go: new () => GoRuntime, program: Record<string, Record<string, GoFunction>>}} */ (self);

/** @type {Record<string, GoFunction>} */
let program = {};

/** @type {(name: string, ...args: unknown[]) => Promise<any>} */
const callGo = (name, ...args) => new Promise((resolve, reject) => program[name](args, resolve, reject));

/** @param {string} role @param {WebAssembly.Module} module */
async function run(role, module) {
  const go = new scope.Go();
  const instance = await WebAssembly.instantiate(module, go.importObject);
  const stopped = () => postMessage("stopped");
  go.run(instance).then(stopped, stopped);
  program = scope.program[role];
}

// The storage is one file for each record, in the origin private file system. IndexedDB would keep a log of old
// values, whose size shows what was written. A write that is cut short leaves a damaged record, which the reader expects.

/** @type {Map<string, FileSystemSyncAccessHandle>} */
const files = new Map();

/** @param {string} name */
async function openFile(name) {
  let file = files.get(name);
  if (!file) {
    const folder = await navigator.storage.getDirectory();
    file = await (await folder.getFileHandle(name, { create: true })).createSyncAccessHandle();
    files.set(name, file);
  }
  return file;
}

/** Chromium leaves a file that is open working after the user has cleared the browser's data, so only its name shows that.
 * @param {string} name */
async function isCleared(name) {
  const folder = await navigator.storage.getDirectory();
  return folder.getFileHandle(name, { create: false }).then(() => false, error => error.name === "NotFoundError");
}

const storage = {
  /** @param {string} name */
  async load(name) {
    const file = await openFile(name);
    const data = new Uint8Array(file.getSize());
    if (file.read(data, { at: 0 }) !== data.length) throw new Error("a read was cut short");
    return data;
  },

  /** @param {string} name @param {Uint8Array} data */
  async save(name, data) {
    const file = await openFile(name);
    if (file.write(data, { at: 0 }) !== data.length) throw new Error("a write was cut short");
    file.truncate(data.length);
    file.flush();
    if (await isCleared(name)) throw new Error("the storage has been cleared");
  },
};

// The shell and the vault talk through a port of their own, one request at a time.

/** @type {MessagePort | null} */
let toVault = null;
/** @type {(answer: Uint8Array) => void} */
let answerShell = () => {};
const noAnswer = new Uint8Array();

/** @type {(port: MessagePort, request: Uint8Array) => Promise<Uint8Array>} */
const askVault = (port, request) => new Promise(resolve => {
  if (port !== toVault) return resolve(noAnswer);
  answerShell = resolve;
  port.postMessage(request, [request.buffer]);
});

/** @type {Record<string, (...args: any[]) => unknown>} */
const extras = {
  /** @param {WebAssembly.Module} module */
  shell: module => run("shell", module),
  connect: FramedSocket.connect,
  pingFrame: FramedSocket.ping,
  /** @param {string} network @param {string} desks */
  start: (network, desks) => callGo("start", network, desks, storage),
  cleared: async () => (await Promise.all([...files.keys()].map(name => isCleared(name).catch(() => false)))).includes(true),

  /** @param {MessagePort} port */
  attach(port) {
    toVault = port;
    port.onmessage = ({ data }) => answerShell(data);
    return callGo("attach", askVault.bind(null, port));
  },

  detach() {
    toVault?.close();
    toVault = null;
    answerShell(noAnswer);
    return callGo("detach");
  },

  /** The vault's Worker first gives up every way to the network, so that no mistake can send from it.
   * @param {WebAssembly.Module} module */
  vault(module) {
    for (const name of ["fetch", "WebSocket", "WebSocketStream", "WebTransport", "XMLHttpRequest", "EventSource", "importScripts", "Worker"]) {
      Object.defineProperty(self, name, { value: undefined });
    }
    return run("vault", module);
  },

  /** @param {MessagePort} port */
  serve(port) {
    port.onmessage = async ({ data }) => {
      const answer = await callGo("exchange", data);
      port.postMessage(answer, [answer.buffer]);
      postMessage("changed");
    };
  },
};

self.onmessage = async ({ data: [name, ...args], ports }) => {
  const reply = ports[0];
  try {
    reply.postMessage({ value: await (extras[name] ? extras[name](...args) : callGo(name, ...args)) });
  } catch (error) {
    reply.postMessage({ error: error instanceof Error ? error.message : String(error) });
  }
  reply.close();
};
