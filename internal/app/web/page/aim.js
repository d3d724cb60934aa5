// Lists move when something arrives, so a click may land on another item than the user aimed at. A click
// on an item's button is therefore refused if the item has moved since the user took aim.

import { $, $$, put } from "./dom.js";
import { t } from "./language.js";

const reactionTime = 1000; // milliseconds
const tremor = 8; // pixels by which a resting pointer, or a resting item, may still move
const noteTime = 4000; // milliseconds

const movedAt = new WeakMap(); // by item
let rest = { x: -Infinity, y: -Infinity, at: 0 }; // where the pointer is, and since when
let refused = false; // the latest press
let refusedAt = -Infinity; // when a press last met an item that had moved
let noteTimer;

// places gives each item's distance from the window's top, or NaN if it is hidden.
const places = () => new Map($$("[data-key]").map(item => [item, item.getClientRects()[0]?.top ?? NaN]));

// noticeMoves runs draw, and notes the items that it adds or moves.
export function noticeMoves(draw) {
  const before = places();
  draw();
  for (const [item, top] of places()) {
    if (!before.has(item) || Math.abs(top - before.get(item)) > tremor) movedAt.set(item, performance.now());
  }
}

function follow({ clientX: x, clientY: y }) {
  if (Math.hypot(x - rest.x, y - rest.y) > tremor) rest = { x, y, at: performance.now() };
}

function press(event) {
  follow(event);
  const aimedAt = Math.min(rest.at, performance.now() - reactionTime);
  const item = event.target.closest("button")?.closest("[data-key]");
  if (movedAt.get(item) > aimedAt) refusedAt = performance.now();
  refused = !!item && performance.now() - refusedAt < reactionTime; // a double click has only one aim
  rest.at = performance.now();
  if (!refused) return;

  document.activeElement?.blur(); // whatever the user types next is for a conversation that has not opened
  put($("#moved"), t("The list has just moved, so nothing was chosen. Look again, and click."));
  clearTimeout(noteTimer);
  noteTimer = setTimeout(() => put($("#moved"), ""), noteTime);
}

// swallow keeps a refused press from moving the focus, and from clicking. A click by a key has no detail.
function swallow(event) {
  if (!refused || !event.detail) return;
  event.preventDefault();
  event.stopPropagation();
}

addEventListener("pointermove", follow);
addEventListener("wheel", () => (rest.at = performance.now()), { passive: true });
addEventListener("pointerdown", press, { capture: true });
for (const type of ["mousedown", "click"]) addEventListener(type, swallow, { capture: true });
