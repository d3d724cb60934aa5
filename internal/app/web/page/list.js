// The list of conversations, with a desk's inbox above it.

import { $, $$, clone, paintAvatar, put, reconcile } from "./dom.js";
import { t } from "./language.js";
import { model, search, select } from "./model.js";
import * as words from "./words.js";

const searchField = $("#search");
const filter = $("#filter");
let room = 100; // how many conversations are drawn, since every drawn one slows each later drawing
const latest = c => Date.parse(c.last?.at ?? c.added);
const found = c => (model.query ? model.state.found[c.id] : undefined);

const sameLetters = new Intl.Collator("en", { sensitivity: "base" }); // whatever their case and accents

function nameMatches(c) {
  const name = c.name.normalize();
  const query = model.query.normalize();
  return name.split("").some((_, i) => sameLetters.compare(name.slice(i, i + query.length), query) === 0);
}

// passesFilter applies a desk's choice of whose conversations to show.
function passesFilter(c) {
  if (filter.hidden) return true;
  return { all: true, mine: c.assignee === model.setup.journalist, unassigned: !c.assignee }[$(":checked", filter).value];
}

export function drawList() {
  filter.hidden = !model.state.journalists.some(j => !j.revoked);
  const shown = model.state.contacts
    .filter(c => passesFilter(c) && (nameMatches(c) || found(c)))
    .sort((a, b) => latest(b) - latest(a));
  const requests = shown.filter(c => c.state === "request");
  const others = shown.filter(c => c.state !== "request").slice(0, room);
  // Tab stops at the list once, however long it is; the arrows move within it.
  const stop = [...requests, ...others].find(c => c.id === model.open) ?? others[0] ?? requests[0];
  for (const [list, contacts] of [[$("#inbox"), requests], [$("#contacts"), others]]) {
    reconcile(list, contacts, c => c.id, () => clone("#row"), (row, c) => drawRow(row, c, c === stop));
  }
  $("#older").hidden = requests.length + others.length === shown.length;
  put($("#inbox-title"), t("Inbox · {n} request|Inbox · {n} requests", { n: requests.length }));
  $("#inbox-head").hidden = $("#inbox").hidden = !requests.length;
  $("#clear-button").hidden = requests.length < 2 || shown.length < model.state.contacts.length;
  $("#contacts-title").hidden = !requests.length || !others.length;
  put($("#none"), shown.length ? "" : model.gone ? t("A page that has stopped shows no conversations.") : model.state.contacts.length ? t("Nothing matches.") : t("No conversations yet."));
}

function drawRow(row, c, isStop) {
  const button = $("button", row);
  button.tabIndex = isStop ? 0 : -1;
  button.ariaCurrent = c.id === model.open ? "true" : null;
  button.classList.toggle("unread", c.unread > 0 || c.state === "request");
  paintAvatar($(".avatar", row), c);
  put($("b", row), c.name);
  put($("time", row), words.when(latest(c)));
  put($(".preview", row), found(c) ?? words.preview(c, c.id !== model.open && model.drafts.get(c.id), model.setup.journalist));
  put($(".assignee", row), c.assignee ?? "");
  put($(".badge span", row), c.unread);
  $(".badge", row).hidden = !c.unread;
}

searchField.addEventListener("input", () => search(searchField.value.trim()));
filter.addEventListener("change", drawList);

$("#older").addEventListener("click", () => {
  const next = room;
  room *= 2;
  drawList();
  $$("#contacts .contact")[next]?.focus();
});

$("#lists").addEventListener("click", event => {
  const row = event.target.closest("li");
  if (row) select(row.dataset.key);
});

$("nav").addEventListener("keydown", event => {
  const stops = [searchField, ...$$(".contact")];
  const at = stops.indexOf(event.target);
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (at >= 0 && step) {
    event.preventDefault();
    stops[at + step]?.focus();
  } else if (at === 0 && event.key === "Enter") {
    // The first row will not do, because matches in messages come later and may go above it.
    event.preventDefault();
    const named = model.state.contacts.filter(c => passesFilter(c) && nameMatches(c));
    if (named.length === 1) select(named[0].id);
  }
});
