// The screens that come before the conversations: a first run, and unlocking.

import { $, $$, complain, idleFromNow, onSubmit, put, readFile, sentence } from "./dom.js";
import { t } from "./language.js";
import { get, model, post, send, unlock } from "./model.js";

const create = $("#create");
const fileField = create.elements.network;
let chosen = null; // the fingerprints in the file that the user chose

export function enterWelcome() {
  const { given, desk, deskLines } = model.setup;
  fileField.disabled = !!given;
  $("#network-field").hidden = !!given;
  create.elements.desk.value = desk;
  create.elements.lines.value = deskLines;
  $("#desk-fields").open = !!desk;
  (given ? create.elements.passphrase : fileField).focus({ preventScroll: true });
}

export function drawWelcome() {
  const preview = model.setup.given ?? chosen;
  $("#fingerprints").hidden = !preview;
  $("#first-desk").hidden = !preview?.desk;
  put($("#first-desk-name"), preview?.desk ? t("Fingerprint of “{name}”", preview.desk) : "");
  put($("#first-desk-print"), preview?.desk?.fingerprint ?? "");
  put($("#first-network-print"), preview?.network ?? "");
}

export function drawLocked() {
  const [title, text] = describeLock();
  put($("#locked h1"), title);
  put($("#locked-text"), text);
  $("#locked-text").hidden = model.gone;
}

function describeLock() {
  if (model.unconfirmedLock) return [t("Locking…"), t("Keep this tab open until deaddrop has answered. Until then, anyone who opens this address may see your messages.")];
  if (!model.setup.running) return [t("Welcome back"), t("Nothing is sent or received until you unlock.")];
  return [t("Locked"), t("Messages still come and go, so the network sees no change. The keys stay in memory: if this computer may be seized, turn it off.")];
}

fileField.addEventListener("change", async () => {
  chosen = null;
  complain(create, "");
  put($("#network-error"), "");
  drawWelcome();
  const [file] = fileField.files;
  try {
    const preview = file && (await send("preview", { network: await readFile(file) }));
    if (file === fileField.files[0]) chosen = preview;
  } catch (error) {
    if (file !== fileField.files[0]) return;
    put($("#network-error"), sentence(error.message));
    $("#network-error").scrollIntoView({ block: "nearest" });
  }
  drawWelcome();
});

export function requireSame(passphrase, again) {
  if (passphrase !== again) throw new Error(t("The two passphrases differ."));
}

onSubmit(create, async ({ passphrase, again, desk, lines, network }) => {
  requireSame(passphrase, again);
  await post("create", { passphrase, desk, lines: +lines, network: network && (await readFile(network)) });
  create.reset();
});

onSubmit($("#unlock"), async ({ passphrase }) => {
  $("#unlock input").select();
  await unlock(passphrase);
  $("#unlock").reset();
});

// A suggestion fills only the first field, so that the user has to copy it once.
for (const button of $$("[data-suggest]")) {
  const { form } = button;
  const shown = $(".suggestion", form);
  button.addEventListener("click", async () => {
    try {
      const idle = idleFromNow();
      const { passphrase } = await get("suggestion");
      if (!idle()) return;
      put($("code", shown), passphrase);
      shown.hidden = false;
      form.elements[button.dataset.suggest].value = passphrase;
      form.elements.again.value = "";
      form.elements.again.focus();
      complain(form, "");
    } catch (error) {
      complain(form, error.message);
    }
  });
  form.addEventListener("reset", () => {
    put($("code", shown), "");
    shown.hidden = true;
  });
}
