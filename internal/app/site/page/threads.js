// @ts-check
// Downloads the program, and runs it in Workers. worker.js is the other end.
//
// Everything is fetched once, when the page starts. The vault's Worker is later made from memory, so that
// the site's host does not see a source unlock. Coming from a Blob also puts a Worker under the page's policy.

/** @typedef {{module: WebAssembly.Module, script: string}} Program */

/** @param {string} name */
export async function download(name) {
  const response = await fetch(new URL(name, import.meta.url), { credentials: "omit" });
  if (!response.ok) throw new Error(`${name}: HTTP ${response.status}`);
  return response;
}

/** The page's policy lets only this function name a Worker's script. */
const workerScripts = /** @type {any} */ (globalThis).trustedTypes?.createPolicy("workers", { createScriptURL: String });

/** It does not use compileStreaming. A browser keeps on its disk the optimised code of such a module, and it optimises
 * only the functions that have run often, such as the check of a passphrase.
 * @returns {Promise<Program>} */
export async function loadProgram() {
  const [module, sockets, runtime, worker] = await Promise.all([
    download("deaddrop.wasm").then(response => response.arrayBuffer()).then(bytes => WebAssembly.compile(bytes)),
    download("sockets.js").then(response => response.text()),
    download("wasm_exec.js").then(response => response.text()),
    download("worker.js").then(response => response.text()),
  ]);
  const url = URL.createObjectURL(new Blob([sockets, "\n", runtime, "\n", worker], { type: "text/javascript" }));
  return { module, script: workerScripts?.createScriptURL(url) ?? url };
}

/** A Thread is the program in a Worker. Calls that are under way when it ends are rejected. */
export class Thread {
  #worker;
  #ended = false;
  /** @type {Set<(error: Error) => void>} */
  #waiting = new Set();

  /**
   * @param {Program} program
   * @param {"shell" | "vault"} role
   * @param {{stopped: () => void, changed?: () => void}} events stopped is called if the program fails
   */
  constructor(program, role, events) {
    const stopped = () => this.#ended || events.stopped();
    this.#worker = new Worker(program.script);
    this.#worker.onerror = stopped;
    this.#worker.onmessage = ({ data }) => (data === "changed" ? events.changed?.() : stopped());
    this.ready = this.call(role, program.module).catch(stopped);
  }

  /** @param {string} name @param {unknown[]} args @returns {Promise<any>} */
  async call(name, ...args) {
    if (this.ready) await this.ready;
    if (this.#ended) throw new Error("");

    return new Promise((resolve, reject) => {
      const { port1, port2 } = new MessageChannel();
      this.#waiting.add(reject);
      port1.onmessage = ({ data }) => {
        this.#waiting.delete(reject);
        port1.close();
        if ("error" in data) reject(new Error(data.error));
        else resolve(data.value);
      };
      this.#worker.postMessage([name, ...args], [port2, ...args.filter(arg => arg instanceof MessagePort)]);
    });
  }

  end() {
    this.#ended = true;
    this.#worker.terminate();
    for (const reject of this.#waiting) reject(new Error(""));
  }
}
