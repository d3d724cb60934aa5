// @ts-check
// A click or a key acts only on what the user can have seen before it began. Otherwise the second half of a double
// click would work whatever the first has put under the pointer, such as the button that sends a tip.
//
// The messenger's page and the readers' site both load this. It needs nothing from a dialog or a screen but that it
// is shown by the attribute open or hidden, so a new one is covered too. aim.js does more for lists that move by themselves.

const reactionTime = 500; // milliseconds, which is also the usual limit for a double click
const slip = 24; // pixels between the two taps of a finger

/** When each part of the page last appeared, was uncovered, or as a button got other words.
 * @type {WeakMap<Node, number>} */
const shownAt = new WeakMap();
let press = { x: -Infinity, y: -Infinity, at: -Infinity, again: false, ended: true };

/** A page calls it for a part that comes into view by neither attribute.
 * @param {Node} part */
export const appeared = part => void shownAt.set(part, performance.now());

new MutationObserver(changes => {
  for (const { target, attributeName, oldValue } of changes) {
    if (attributeName === "open" && target instanceof HTMLDialogElement) appeared(document.body);
    if (attributeName === "hidden" && oldValue !== null && !(/** @type {HTMLElement} */ (target).hidden)) appeared(target);
    if (!attributeName && target instanceof HTMLButtonElement) appeared(target);
  }
}).observe(document.body, { subtree: true, childList: true, attributeFilter: ["open", "hidden"], attributeOldValue: true });

/** A click that a key has made has no detail, and one that a screen reader has made may have had no press.
 * A lock is pressed in a hurry, and loses nothing, so it takes every click.
 * @param {MouseEvent} event */
function isBlind(event) {
  if (!event.detail || isOn(event, "[data-lock]")) return false;
  if (event.detail > 1 || (press.again && !press.ended)) return true;

  const aimedAt = (press.ended ? performance.now() : press.at) - reactionTime;
  return event.composedPath().some(part => (shownAt.get(/** @type {Node} */ (part)) ?? -Infinity) > aimedAt);
}

/** @param {Event} event */
function swallow(event) {
  event.preventDefault();
  event.stopPropagation();
}

/** @type {(event: Event, selector: string) => boolean} */
const isOn = ({ target }, selector) => target instanceof Element && !!target.closest(selector);

addEventListener("pointerdown", ({ clientX: x, clientY: y }) => {
  const at = performance.now();
  press = { x, y, at, again: at - press.at < reactionTime && Math.hypot(x - press.x, y - press.y) < slip, ended: false };
}, { capture: true });

// A button that took the focus would be worked by the next space. A text can still be selected by a double click.
addEventListener("mousedown", event => isOn(event, "button, select, summary") && isBlind(event) && swallow(event), { capture: true });

addEventListener("click", event => {
  if (isBlind(event)) swallow(event);
  press.ended = true;
}, { capture: true });

addEventListener("keydown", event => event.repeat && event.key === "Enter" && swallow(event), { capture: true });
