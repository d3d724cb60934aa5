// The dialogs. A button with data-open="name" opens one. Each may have a fill,
// which gets its fields, and a submit, which gets their values. Both get the
// conversation as it was on opening.

import { $, $$, announce, clone, complain, onSubmit, put } from "./dom.js";
import { current, forget, get, model, post, select, tell } from "./model.js";
import * as words from "./words.js";

const start = endpoint => async values => select((await post(endpoint, values)).id);

const end = verb => async (_, c) => {
  await tell(c.id, verb);
  select();
};

const cardField = $("#knock [name=card]");
let inspected; // the card whose fingerprint is on show

async function inspect() {
  const card = cardField.value;
  inspected = null;
  $("#claim").hidden = true;
  if (!card) return;
  const { name, fingerprint } = await post("inspect", { card });
  if (card !== cardField.value) return;
  put($("#claim-name"), `Fingerprint of “${name}”`);
  put($("#claim-fingerprint"), fingerprint);
  $("#claim").hidden = false;
  inspected = card;
}

cardField.addEventListener("input", () => inspect().catch(() => {})); // knocking says what is wrong

const dialogs = {
  knock: {
    fill: inspect,
    async submit(values) {
      if (cardField.value === inspected) return start("knock")(values);
      await inspect();
      throw new Error("compare the fingerprint first, and then knock");
    },
  },

  invite: { submit: start("invite") },
  join: { submit: start("join") },
  reknock: { submit: (_, c) => tell(c.id, "knock") },
  park: { submit: (_, c) => tell(c.id, "park") },
  decline: { submit: end("decline") },
  remove: { submit: end("remove") },

  card: {
    async fill() {
      const { card, fingerprint } = await get("card");
      put($("#card-text"), card);
      put($("#card-fingerprint"), fingerprint);
    },
  },

  clear: {
    async submit() {
      for (const c of model.state.contacts) if (c.state === "request") await tell(c.id, "decline");
    },
  },

  details: {
    fill(fields, c) {
      fields.name.value = c.name;
      fields.verified.checked = c.verified;
      const kept = words.seconds(c.expiry);
      if (![...fields.seconds.options].some(o => +o.value === kept)) fields.seconds.add(new Option(`After ${words.span(kept)}`, kept));
      fields.seconds.value = kept;
      put($("#safety-number"), c.safetyNumber ?? "");
      $("#safety").hidden = !c.safetyNumber;
      put($("#their-fingerprint"), c.fingerprint ?? "");
      $("#their-card").hidden = !c.fingerprint;
      $("#park-button").hidden = c.parked || c.state === "request";
    },
    async submit({ name, verified, seconds }, c) {
      if (name !== c.name) await tell(c.id, "rename", { name });
      if (!!verified !== c.verified) await tell(c.id, "verify", { verified: !!verified });
      if (+seconds !== words.seconds(c.expiry)) await tell(c.id, "expiry", { seconds: +seconds });
    },
  },

  line: {
    fill(fields) {
      const free = model.state.status.freeLines > 0;
      const holders = free ? [] : model.state.contacts.filter(c => !c.parked && c.state !== "request");
      fields.other.replaceChildren(...holders.map(c => new Option(`${c.name} (${words.presence(c)})`, c.id)));
      $("#line-free").hidden = !free;
      $("#line-taken").hidden = free;
    },
    async submit({ other }, c) {
      if (other) await tell(other, "park");
      await tell(c.id, "resume");
    },
  },

  privacy: {
    fill() {
      const { level } = model.setup;
      const { roundsUsed, knocksUsed, network, edition } = model.state.status;
      put($("#privacy-headline"), level.headline);
      put($("#privacy-claim"), `${level.talking} ${level.knocking}`);
      $("#privacy-claim").className = level.weak ? "caution" : "";
      put($("#privacy-meaning"), level.meaning);
      put($("#privacy-network"), `This network's fingerprint is ${network} (edition ${edition}). Compare it with the one that its operators publish.`);
      put($("#privacy-used"), `So far you have used ${words.counted(roundsUsed, "round")} and ${words.counted(knocksUsed, "knock")}.`);
    },
  },

  settings: {
    fill(fields) {
      const { lines, freeLines, err } = model.state.status;
      put($("#why-offline"), err ? `Why there is no connection: ${err}` : "");
      fields.lines.value = lines;
      put($("#lines-used"), `${lines - freeLines} of ${lines} in use.`);
    },
    submit: ({ lines }) => post("lines", { lines: +lines }),
  },

  wipe: {
    async submit() {
      await post("wipe");
      forget();
    },
  },
};

let subject;

export async function openDialog(name, values = {}) {
  $("dialog[open]")?.close();
  const dialog = $(`dialog#${name}`);
  const form = $("form", dialog);
  subject = current();
  form.reset();
  complain(form, "");
  for (const [field, value] of Object.entries(values)) form.elements[field].value = value;
  try {
    await dialogs[name].fill?.(form.elements, subject);
  } catch (error) {
    complain(form, error.message);
  }
  dialog.showModal();
  if (Object.keys(values).length) $(".primary", form).focus();
}

for (const [name, { submit }] of Object.entries(dialogs)) {
  const dialog = $(`dialog#${name}`);
  const form = $("form", dialog);
  $("h2", dialog).id ||= `${name}-title`;
  dialog.setAttribute("aria-labelledby", $("h2", dialog).id);
  const closer = clone("#closer");
  closer.addEventListener("click", () => dialog.close());
  // A dialog that only asks starts on Close, so that a stray Enter does no harm.
  if ($("label", form)) form.append(closer);
  else form.prepend(closer);
  onSubmit(form, async values => {
    await submit?.(values, subject);
    dialog.close();
    form.reset();
  });
}

for (const note of $$(".parking")) put(note, words.parking);

async function copy(button) {
  const source = $(`#${button.dataset.copy}`);
  getSelection().selectAllChildren(source);
  const result = await navigator.clipboard.writeText(source.textContent).then(() => "Copied", () => "Press Ctrl C to copy");
  button.dataset.label ??= button.textContent;
  put(button, result);
  announce(result);
  setTimeout(() => put(button, button.dataset.label), 2000);
}

document.addEventListener("click", event => {
  const button = event.target.closest("button");
  if (button?.dataset.open) openDialog(button.dataset.open);
  if (button?.dataset.copy) copy(button);
});
