// What the server has told us, in memory only, and the calls that change it.
// api.go lists the routes.

export const model = {
  setup: null, // from api/setup
  state: null, // from api/state, while the store is open
  open: "", // the conversation on show
  loaded: "", // the conversation that state.messages belongs to
  gone: false, // the server does not answer
};

let draw = () => {};
let watching = new AbortController();

export const current = () => model.state?.contacts.find(c => c.id === model.open);

async function call(path, options) {
  const response = await fetch("api/" + path, options).catch(() => null);
  const answer = await response?.json().catch(() => null);
  if (!answer) throw new Error("deaddrop has stopped; start it again, and open the address that it prints");
  if (!response.ok) throw Object.assign(new Error(answer.error), { status: response.status });
  return answer;
}

export const get = path => call(path);

export async function post(path, body = {}) {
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
  if (!model.state) {
    model.setup = await call("setup", { signal });
    if (!model.setup.open) return;
  }
  const open = model.open;
  const seen = !model.gone && model.loaded === open ? model.state?.version ?? "" : "";
  model.state = await call("state?" + new URLSearchParams({ open, seen }), { signal });
  model.loaded = open;
}

// watch calls onChange whenever the model may have changed, for ever.
export async function watch(onChange) {
  draw = onChange;
  for (;;) {
    watching = new AbortController();
    const { signal } = watching;
    try {
      await refresh(signal);
      model.gone = false;
    } catch (error) {
      if (signal.aborted) continue;
      // The store was wiped from elsewhere: drop everything that the page holds.
      if (error.status === 423) return location.reload();
      model.gone = true;
    }
    queueMicrotask(draw); // so that a fault in drawing does not end the loop
    if ((model.gone || !model.state) && !signal.aborted) {
      await new Promise(resume => {
        signal.onabort = resume;
        setTimeout(resume, 2000);
      });
    }
  }
}
