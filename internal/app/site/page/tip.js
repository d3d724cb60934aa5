// @ts-check
// The form for a tip. It shows what each of the two kinds would take, and the source chooses.

import { $, onSubmit, put, sentence } from "./dom.js";
import { draftOf, keepDraft } from "./drafts.js";
import { t } from "./language.js";
import { shell } from "./shell.js";
import { change, costOf } from "./vault.js";
import * as wording from "./wording.js";

/** @type {HTMLFormElement & {desk: HTMLSelectElement, text: HTMLTextAreaElement}} */
const form = $("#tip form");
const desks = () => shell.running?.settings.desks ?? [];

/** The text and the language for which the costs are shown.
 * @type {string | null} */
let priced = null;
let pricing = false;

/** Price follows the text with one request at a time, so that fast typing does not queue work in front of a round's. */
async function price() {
  const current = () => `${document.documentElement.lang} ${form.text.value}`;
  if (pricing) return;
  pricing = true;
  while (priced !== current()) {
    priced = current();
    for (const kind of ["brief", "ordinary"]) {
      const shown = await costOf("tipCost", form.text.value.trim() || "…", kind === "brief").then(wording.cost, error => sentence(error.message));
      put($(`#${kind}-cost`), shown);
    }
  }
  pricing = false;
}

function listDesks() {
  if (!form.desk.length) form.desk.append(...desks().map(desk => new Option(desk.name)));
}

export function drawTip() {
  listDesks();
  const desk = desks()[form.desk.selectedIndex];
  put($("#desk"), desk ? wording.desk(desk) : "");
  price();
}

export function forgetTip() {
  priced = null;
  form.reset();
}

/** Brings back an unsent tip with its newsroom, and reports whether there is one. It chooses no other newsroom in that one's place. */
export function resumeTip() {
  const { text, desk } = draftOf("tip");
  if (!text) return false;
  listDesks();
  form.text.value = text;
  form.desk.selectedIndex = desks().findIndex(({ fingerprint }) => fingerprint === desk);
  return true;
}

/** @param {() => void} sent */
export function setUpTip(sent) {
  form.addEventListener("input", () => {
    keepDraft("tip", { text: form.text.value, desk: desks()[form.desk.selectedIndex]?.fingerprint });
    drawTip();
  });
  onSubmit(form, async (/** @type {Record<string, string>} */ { text, kind }) => {
    if (!text.trim()) throw new Error(t("Write your tip first."));
    await change("tip", desks()[form.desk.selectedIndex].card, text, kind === "brief");
    keepDraft("tip", { text: "" });
    forgetTip();
    sent();
  });
}
