// Chooses the screen, and draws it again whenever the model changes.

import { openDialog } from "./dialogs.js";
import { $, $$, announce, clone, onSubmit, put, reconcile } from "./dom.js";
import { drawList } from "./list.js";
import { current, model, post, select, watch } from "./model.js";
import { drawThread } from "./thread.js";
import * as words from "./words.js";

let screen = "";
let atHome = false; // on a narrow screen: the ways to start are on show, not the list
let before = null; // the contacts at the last drawing

function draw() {
  const { setup, state } = model;
  reconcile($("#banners"), words.banners(model), text => text, () => document.createElement("p"), put);
  if (model.wiped) {
    put($("title"), "Chat");
    before = null;
    return document.body.replaceChildren($("#banners"));
  }
  const next = state ? "app" : !setup || setup.open ? screen : setup.exists ? "locked" : "welcome";
  if (next !== screen) enter(next);
  if (!state) return;

  const open = !!current();
  if (open) atHome = false;
  $("#thread").hidden = !open;
  $("#home").hidden = open;
  $("#app").classList.toggle("inside", open || atHome);
  drawOffers();
  drawList();
  drawThread();
  drawStatus();
  tellNews();
}

function enter(next) {
  screen = next;
  const { setup, state } = model;
  for (const name of ["welcome", "locked", "app"]) $(`#${name}`).hidden = name !== screen;
  for (const field of $$("input[name=lines]")) field.max = setup.maxLines;
  if (screen === "app") {
    atHome = !state.contacts.length;
    put($("#brand"), state.status.desk || "deaddrop");
    $("#show-card").hidden = !state.status.desk;
    return;
  }
  const fields = $("#create").elements;
  fields.network.disabled = $("#network-field").hidden = setup.hasNetwork;
  fields.desk.value = setup.desk;
  fields.lines.value = setup.lines;
  $("#desk-fields").open = !!setup.desk;
  $(`#${screen} input`).focus({ preventScroll: true });
}

// drawOffers leaves out a desk that we have knocked at, since knocks cost privacy.
function drawOffers() {
  const offers = model.setup.cards.filter(offer => !model.state.contacts.some(c => c.name === offer.name));
  reconcile($("#offers"), offers, offer => offer.card, () => clone("#offer"), (button, { name, card }) => {
    put($("b", button), `Write to ${name}`);
    button.onclick = () => openDialog("knock", { card });
  });
}

function drawStatus() {
  const { status } = model.state;
  put($("#level-text"), model.setup.level.headline);
  $("#level").classList.toggle("weak", model.setup.level.weak);
  const state = model.gone ? "offline" : status.state;
  const aborted = state === "connected" && status.lastOutcome === "aborted";
  put($("#connection"), aborted ? "Last round called off" : words.connection[state]);
  $("#connection").title = words.lastRound(status);
  put($("#transport"), model.gone ? "" : words.transport[status.transport] ?? "");
  $("#ring").dataset.state = aborted ? "slow" : state;
  tick();
}

// tick counts down. The server is on this machine, so the clocks agree.
function tick() {
  if (!model.state) return;
  const { status } = model.state;
  const period = words.seconds(model.state.period);
  const until = (Date.parse(status.nextDeadline) - Date.now()) / 1000;
  const left = ((until % period) + period) % period;
  const running = !model.gone && ["connected", "slow"].includes(status.state);
  for (const timer of $$(".countdown")) put(timer, running ? `Next round in ${Math.ceil(left)} s` : "");
  $("#arc").style.strokeDasharray = `${running ? 100 * (1 - left / period) : 100} 100`;
}

// tellNews counts what is unread in the title, and says what is new to a screen reader.
function tellNews() {
  const { contacts } = model.state;
  const unread = contacts.filter(c => c.unread || c.state === "request").length;
  put($("title"), unread ? `(${unread}) Chat` : "Chat");
  const news = before ? contacts.map(c => words.news(before.get(c.id), c, c.id === model.open)).filter(Boolean) : [];
  if (news.length) announce(news.length > 3 ? `News in ${news.length} conversations.` : news.join(" "));
  before = new Map(contacts.map(c => [c.id, c]));
}

function leave(home, focus) {
  atHome = home;
  select();
  $(focus).focus();
}

onSubmit($("#create"), async ({ passphrase, again, desk, lines, network }) => {
  if (passphrase !== again) throw new Error("the two passphrases differ");
  await post("create", { passphrase, desk, lines: +lines, network: await network?.text() });
  $("#create").reset();
});

onSubmit($("#unlock"), async ({ passphrase }) => {
  $("#unlock input").select();
  await post("unlock", { passphrase });
  $("#unlock").reset();
});

$("#new").addEventListener("click", () => leave(true, "#home-title"));
for (const back of $$(".back")) back.addEventListener("click", () => leave(false, "#search"));

document.addEventListener("keydown", event => {
  if (event.key !== "k" || !(event.ctrlKey || event.metaKey) || !model.state) return;
  event.preventDefault();
  if ($("#search").checkVisibility()) $("#search").focus();
  else leave(false, "#search");
});
document.addEventListener("visibilitychange", draw);

setInterval(tick, 250);
watch(draw);
