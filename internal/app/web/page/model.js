// What the server has told us, in memory only, and the calls that change it.
// api.go lists the endpoints.

import { stopped } from "./words.js";

export const model = {
  setup: null, // from api/setup
  state: null, // from api/state, while the store is open
  open: "", // the conversation on show
  loaded: "", // the conversation that state.messages belongs to
  gone: false, // the server has failed us once, so the page has stopped for good
  wiped: false,
};

let draw = () => {};
let proof; // the server's, which we never send
let watching = new AbortController();

export const current = () => model.state?.contacts.find(c => c.id === model.open);

// stop ends the page for good. Once deaddrop has gone, any user of this machine
// can take its port, so nothing more is sent there or loaded from there.
function stop() {
  model.gone = true;
  watching.abort();
  queueMicrotask(draw);
}

// forget follows a wipe, here or elsewhere.
export function forget() {
  Object.assign(model, { wiped: true, setup: null, state: null });
  stop();
}

async function call(path, options) {
  const response = model.gone ? null : await fetch("api/" + path, { ...options, redirect: "error" }).catch(() => null);
  proof ??= response?.headers.get("Proof");
  const answer = proof && response?.headers.get("Proof") === proof && (await response.json().catch(() => null));
  if (!answer && !options?.signal?.aborted) stop();
  if (!answer || model.gone) throw new Error(stopped);
  if (!response.ok) throw Object.assign(new Error(answer.error), { status: response.status });
  return answer;
}

export const get = path => call(path);

export async function post(path, body = {}) {
  await call("alive"); // the port may have changed hands since the last answer
  const answer = await call(path, { method: "POST", body: JSON.stringify(body) });
  watching.abort();
  return answer;
}

export const tell = (id, verb, body) => post(`contacts/${encodeURIComponent(id)}/${verb}`, body);

// select shows a conversation, or with no id the ways to start one.
export function select(id = "") {
  model.open = id;
  watching.abort();
  draw();
}

async function refresh(signal) {
  if (!model.state || model.state.status.noise !== model.setup.noise) {
    model.setup = await call("setup", { signal });
    if (!model.setup.open) return;
  }
  const open = model.open;
  const seen = model.loaded === open ? model.state?.version ?? "" : "";
  model.state = await call("state?" + new URLSearchParams({ open, seen }), { signal });
  model.loaded = open;
}

// watch calls onChange whenever the model may have changed, until the page stops.
export async function watch(onChange) {
  draw = onChange;
  while (!model.gone) {
    watching = new AbortController();
    const { signal } = watching;
    try {
      await refresh(signal);
    } catch (error) {
      if (signal.aborted) continue;
      return error.status === 423 ? forget() : stop();
    }
    queueMicrotask(draw); // so that a fault in drawing does not end the loop
    if (!model.state && !signal.aborted) {
      await new Promise(resume => {
        signal.onabort = resume;
        setTimeout(resume, 2000);
      });
    }
  }
}
