// @ts-check
// The shell, which every visitor runs: one reader, in at most one tab at a time.

import { $, clone } from "./dom.js";
import { download, loadProgram, Thread } from "./threads.js";

/** @typedef {{name: string, fingerprint: string, until: string, card: string}} Desk */
/** @typedef {{network: string, period: number, desks: Desk[]}} Settings what deaddrop-server site wrote */
/** @typedef {{clients: number, small: boolean}} Crowd */
/** @typedef {{network: string, edition: number, state: string, rounds: number, trouble?: string, crowd?: Crowd}} Status a reader.Status */
/** @typedef {"off" | "unsupported" | "loading" | "unloadable" | "elsewhere" | "unstorable" | "running" | "stopped"} Phase */

export const shell = {
  /** @type {Phase} */
  phase: "loading",
  /** @type {Status | null} */
  status: null,
  /** What is set once the phase is "running".
   * @type {{thread: Thread, program: import("./threads.js").Program, settings: Settings} | null} */
  running: null,
  /** The browser's data was cleared while the page was open, and no vault has been opened since. */
  cleared: false,
  /** The browser has promised not to clear the storage to make room. */
  persistent: false,
  changed: () => {},
};

/** A frame that has missed this many pings, a second apart, is taken for dead. */
const pingsToMiss = 10;

/** Aborting it gives up the lock, or the place in the queue for it. */
let visit = new AbortController();
/** @type {Promise<[import("./threads.js").Program, Settings]> | undefined} */
let bundle;

/** @param {Phase} phase */
function enter(phase) {
  shell.phase = phase;
  shell.changed();
}

/** A page in a frame is refused too, because the page around it could cover it and watch. */
const isSupported = () => isSecureContext && top === self && "WebAssembly" in self && "Worker" in self && "locks" in navigator && !!navigator.storage?.getDirectory;

/** That the user has turned the page off is all that it keeps outside the reader's files. */
function isOff() {
  try {
    return localStorage.getItem("off") !== null;
  } catch {
    return false; // the reader's files will be refused too
  }
}

/** @param {boolean} off */
export function setOff(off) {
  try {
    if (off) localStorage.setItem("off", "");
    else localStorage.removeItem("off");
  } catch {
    // The choice then lasts for this visit.
  }
  if (off) stop("off");
  else start();
}

/** @param {Phase} phase */
function stop(phase) {
  visit.abort();
  shell.running = null;
  shell.status = null;
  enter(phase);
}

/** An installed page is granted this without a question. It keeps the browser from clearing the vault to make room.
 * An installed page on an iPhone matches fullscreen, and not standalone. */
async function askToPersist() {
  const installed = matchMedia("(display-mode: standalone), (display-mode: fullscreen)").matches || Reflect.get(navigator, "standalone");
  const { storage } = navigator;
  shell.persistent = !!(await (installed ? storage.persist?.() : storage.persisted?.())?.catch(() => false));
}

export async function start() {
  stop("loading");
  if (isOff()) return enter("off");
  if (!isSupported()) return enter("unsupported");
  visit = new AbortController();
  const { signal } = visit;

  askToPersist();

  bundle ??= Promise.all([loadProgram(), download("site.json").then(response => response.json())]);
  const loaded = await bundle.catch(() => null);
  if (!loaded) bundle = undefined;
  if (signal.aborted) return;
  if (!loaded) return enter("unloadable");

  const waiting = setTimeout(() => signal.aborted || enter("elsewhere"), 500);
  try {
    await navigator.locks.request("reader", { signal }, () => {
      clearTimeout(waiting);
      return run(...loaded, signal);
    });
  } catch {
    clearTimeout(waiting);
    if (!signal.aborted) stop("unstorable");
  }
}

/** Run keeps a reader going until the signal, and has ended its Worker when it returns.
 * @param {import("./threads.js").Program} program @param {Settings} settings @param {AbortSignal} signal */
async function run(program, settings, signal) {
  if (signal.aborted) return;
  enter("loading");
  const thread = new Thread(program, "shell", { stopped: () => stop("stopped") });
  signal.addEventListener("abort", () => thread.end());
  await thread.call("connect", await openFrame(signal));

  // A browser closes the files of the last tab's Worker a little after it has released that tab's lock.
  const desks = settings.desks.map(desk => desk.fingerprint).join(",");
  for (let tries = 20; !(await thread.call("start", settings.network, desks).then(() => true, () => false)); tries--) {
    if (!tries || signal.aborted) throw new Error("the storage cannot be opened");
    await pause(250);
  }

  // The status is read at one pace, whatever the user does, since each call takes a little of the reader's thread.
  while (!signal.aborted) {
    if (await thread.call("cleared")) {
      shell.cleared = true;
      return void start(); // both Workers still hold what the user meant to erase
    }
    // The frame may have a process of its own, which a phone can kill without telling the page.
    if ((await thread.call("pingFrame")) % pingsToMiss === 0) {
      openFrame(signal).then(port => thread.call("connect", port)).catch(() => {}); // it fails only once the signal has come
    }
    shell.status = JSON.parse(await thread.call("status"));
    shell.running = { thread, program, settings };
    enter("running");
    await pause(1000);
  }
}

/** Returns the port of a new frame for the reader's WebSockets, in place of any other; see frame.js. The signal removes it, which closes them.
 * @param {AbortSignal} signal @returns {Promise<MessagePort>} */
const openFrame = signal => new Promise((resolve, reject) => {
  signal.throwIfAborted();
  const frame = clone("#frame");
  frame.onload = () => {
    const { port1, port2 } = new MessageChannel();
    frame.contentWindow.postMessage("", "*", [port1]);
    resolve(port2);
  };
  signal.addEventListener("abort", () => {
    frame.remove();
    reject(signal.reason);
  });
  $("iframe")?.remove();
  document.body.append(frame);
});

/** @param {number} milliseconds */
const pause = milliseconds => new Promise(resolve => setTimeout(resolve, milliseconds));

// Another tab has turned the page off or on.
addEventListener("storage", ({ key }) => key === "off" && start());
// A page that the browser keeps for its Back button must hold neither the lock nor the keys.
addEventListener("pagehide", () => stop("loading"));
addEventListener("pageshow", ({ persisted }) => persisted && start());
