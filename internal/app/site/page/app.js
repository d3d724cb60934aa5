// @ts-check
// The page's screens, and the drawing of all of them from the states of the shell and the vault.
// The address never changes, so that the browser's history is the same for a reader and a source.

import { maySleep, stayAwake } from "./awake.js";
import { drawConversations, forgetConversations } from "./conversations.js";
import { $, $$, complain, empty, emptyLists, onSubmit, put, reconcile } from "./dom.js";
import { drafts, forgetDrafts, loadDrafts } from "./drafts.js";
import { caveat, fromProgram, language, t, useLanguage } from "./language.js";
import { appeared } from "./press.js";
import { setOff, shell, start } from "./shell.js";
import { drawTip, forgetTip, resumeTip, setUpTip } from "./tip.js";
import { isSending, lock, suggestPassphrase, unlock, vault } from "./vault.js";
import * as wording from "./wording.js";

/** @typedef {"home" | "create" | "open" | "tip" | "conversations" | "locking"} Screen */

const lockAfter = 15 * 60_000;

/** @type {Screen} */
let screen = "home";
let lastTouch = Date.now();
/** When the reader was last in a round, and in how many it has been. */
let lastRound = { at: 0, count: 0 };

/** @param {Screen} next */
function show(next) {
  if (screen === "locking" && next !== "home") return; // an action that was under way has ended
  if (screen === "home") lastTouch = Date.now(); // a screen reader presses a button without a key or a pointer
  screen = next;
  if (next === "home" || next === "locking") forgetSecrets();
  if (next === "home") {
    forgetDrafts();
    lock();
  }
  draw();
  scrollTo(0, 0);
  $(`#${screen} h1`).focus({ preventScroll: true });
}

function forgetSecrets() {
  forgetTip();
  forgetConversations();
  for (const part of $$("#create, #open, #tip, #conversations, #confirm")) forget(part);
}

/** Undo must bring back no passphrase or tip. A new field has no history in any browser, even one that we cannot test.
 * @param {any} part */
function forget(part) {
  empty(part);
  for (const field of $$("[type=password], textarea", part)) field.replaceWith(field.cloneNode());
}

/** Sending holds the lock off only while rounds go on. A tip that cannot leave continues after the next unlocking.
 * @param {import("./vault.js").View} view */
const isUnattended = view => Date.now() - Math.max(lastTouch, view.conversations.some(isSending) ? lastRound.at : 0) > lockAfter;

/** The screen to which the states force the page, if any.
 * @returns {Screen | undefined} */
function forcedScreen() {
  const { view } = vault;
  if (screen === "home") return;
  if (!shell.running) return "home";
  if (screen === "create" || screen === "open") return Date.now() - lastTouch > lockAfter ? "home" : undefined;
  if (!view) return "home";
  if (screen === "locking") return view.saved && !drafts.pending ? "home" : undefined;
  if (isUnattended(view)) return "locking";
  if (screen === "conversations" && !view.conversations.length) return "tip";
}

function draw() {
  const count = shell.status?.rounds ?? 0;
  if (count !== lastRound.count) lastRound = { at: Date.now(), count };
  const forced = forcedScreen();
  if (forced) return show(forced);

  const { phase, status } = shell;
  for (const section of $$("main > section")) section.hidden = section.id !== screen;
  put($("#state"), wording.state(phase, status));
  put($("#language"), language === "en" ? "Español" : "English");
  $("#language").lang = language === "en" ? "es" : "en";
  $("#lock").hidden = !vault.view || screen === "locking";
  drawBanners();
  const sending = !!vault.view?.conversations.some(isSending);
  stayAwake(sending);
  $("#may-sleep").hidden = !sending || !maySleep();
  $("#evictable").hidden = shell.persistent;

  if (screen === "home") drawHome();
  if (screen === "tip") drawTip();
  if (screen === "conversations" && vault.view) drawConversations(vault.view.conversations);
  $("#leave-tip").hidden = !vault.view?.conversations.length;
  for (const note of $$(".crowd")) {
    put(note, wording.crowd(status));
    note.classList.toggle("caution", wording.crowdIsSmall(status));
  }
}

function drawBanners() {
  const view = screen === "locking" ? null : vault.view;
  const texts = [
    wording.trouble(shell.phase, shell.status),
    shell.cleared && t("This browser's data has been cleared, so the page has started afresh. Any conversation that it held is gone."),
    vault.failure,
    view && drafts.failure && `${t("What you are writing cannot be saved, and is lost if the page locks.")} ${drafts.failure}`,
    ...(view?.warnings ?? []).map(fromProgram),
  ].filter(Boolean);
  reconcile($("#banners"), texts, String, () => Object.assign(document.createElement("p"), { className: "caution" }), put);
}

function drawHome() {
  const { phase, status } = shell;
  put($("#part"), wording.part(phase, status));
  put($("#crowd"), wording.crowdSize(status));
  put($("#switch"), phase === "off" ? t("Turn it on") : t("Turn it off"));
  put($("#fingerprint"), status ? t("This network's fingerprint is {network} (edition {edition}). Compare it with the one that its operators publish.", status) : "");
  put($("#caveat"), caveat());
  for (const button of $$("#begin, #return")) button.disabled = !shell.running;
  $("#other-tab").hidden = phase !== "elsewhere";
  $("#needs-running").hidden = !!shell.running || phase === "loading";
}

/** @param {"open" | "create"} how @param {string} passphrase */
async function enter(how, passphrase) {
  await unlock(how, passphrase);
  await loadDrafts();
  shell.cleared = false;
  forget($(`#${how}`));
  show(resumeTip() ? "tip" : "conversations");
}

useLanguage(history.state ?? "");
shell.changed = draw;
vault.changed = draw;
setUpTip(() => show("conversations"));

for (const button of $$("[data-show]")) button.addEventListener("click", () => show(button.dataset.show));
for (const type of ["pointerdown", "keydown", "input"]) {
  addEventListener(type, () => {
    draw(); // a touch after a long sleep must find the page locked
    lastTouch = Date.now();
  });
}
document.addEventListener("visibilitychange", draw);
addEventListener("input", ({ target }) => target instanceof HTMLTextAreaElement && complain(target.form, ""));

// A phone keeps a picture of a tab that is left. That may be taken before the page is hidden, so losing the focus counts too.
const isPhone = matchMedia("(pointer: coarse)");
/** @param {boolean} away */
function cover(away) {
  // The tap that uncovers the page must not press what was under the cover.
  if (document.body.classList.contains("away")) $$("section:not(#home), dialog").forEach(appeared);
  document.body.classList.toggle("away", away);
}
document.addEventListener("visibilitychange", () => cover(document.hidden));
addEventListener("blur", () => cover(document.hidden || isPhone.matches));
for (const type of ["focus", "pointerdown"]) addEventListener(type, () => cover(false));

addEventListener("beforeunload", event => {
  if (vault.view && (!vault.view.saved || drafts.pending || drafts.failure)) event.preventDefault();
});

$("#switch").addEventListener("click", () => setOff(shell.phase !== "off"));
$("#lock").addEventListener("click", () => show("locking"));
$("#lock-now").addEventListener("click", () => show("home"));
$("#language").addEventListener("click", () => {
  useLanguage(language === "en" ? "es" : "en");
  history.replaceState(language, ""); // for a reload
  emptyLists();
  for (const form of $$("form")) complain(form, "");
  draw();
});
$("#suggest").addEventListener("click", async () => put($("#suggestion"), await suggestPassphrase().catch(() => "")));

onSubmit($("#open form"), (/** @type {Record<string, string>} */ { passphrase }) => enter("open", passphrase));
onSubmit($("#create form"), (/** @type {Record<string, string>} */ { passphrase, again }) => {
  if (passphrase !== again) throw new Error(t("The two passphrases differ."));
  return enter("create", passphrase);
});

start();
