// The list of conversations, with a desk's inbox above it.

import { $, $$, clone, paintAvatar, put, reconcile } from "./dom.js";
import { model, select } from "./model.js";
import * as words from "./words.js";

const search = $("#search");
const latest = c => Date.parse(c.last?.at ?? c.added);

export function drawList() {
  const query = search.value.trim().toLowerCase();
  const shown = model.state.contacts
    .filter(c => `${c.name}\n${words.preview(c)}`.toLowerCase().includes(query))
    .sort((a, b) => latest(b) - latest(a));
  const requests = shown.filter(c => c.state === "request");
  const others = shown.filter(c => c.state !== "request");
  // Tab stops at the list once, however long it is; the arrows move within it.
  const stop = shown.find(c => c.id === model.open) ?? others[0] ?? requests[0];
  for (const [list, contacts] of [[$("#inbox"), requests], [$("#contacts"), others]]) {
    reconcile(list, contacts, c => c.id, () => clone("#row"), (row, c) => drawRow(row, c, c === stop));
  }
  put($("#inbox-title"), `Inbox · ${words.counted(requests.length, "knock")}`);
  $("#inbox-head").hidden = $("#inbox").hidden = !requests.length;
  $("#clear-button").hidden = requests.length < 5 || !!query;
  $("#contacts-title").hidden = !requests.length || !others.length;
  put($("#none"), shown.length ? "" : query ? "Nothing matches." : "No conversations yet.");
}

function drawRow(row, c, isStop) {
  const button = $("button", row);
  button.tabIndex = isStop ? 0 : -1;
  button.ariaCurrent = c.id === model.open ? "true" : null;
  button.classList.toggle("unread", c.unread > 0 || c.state === "request");
  paintAvatar($(".avatar", row), c);
  put($("b", row), c.name);
  put($("time", row), words.when(latest(c)));
  put($(".preview", row), words.preview(c));
  put($(".badge span", row), c.unread);
  $(".badge", row).hidden = !c.unread;
}

search.addEventListener("input", drawList);

$("#lists").addEventListener("click", event => {
  const row = event.target.closest("li");
  if (row) select(row.dataset.key);
});

$("nav").addEventListener("keydown", event => {
  const stops = [search, ...$$(".contact")];
  const at = stops.indexOf(event.target);
  const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
  if (at >= 0 && step) {
    event.preventDefault();
    stops[at + step]?.focus();
  } else if (at === 0 && event.key === "Enter") {
    event.preventDefault();
    stops[1]?.click();
  }
});
