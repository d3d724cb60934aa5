// @ts-check
// Keeps a phone's screen on while a source is sending. A phone that sleeps stops the page, and the tip would need another visit.

// A phone that went to sleep just after the last piece would point to its owner, so it stays awake for a random time more.
const linger = (1 + (4 * crypto.getRandomValues(new Uint32Array(1))[0]) / 2 ** 32) * 60_000;

let until = 0;
/** @type {Promise<WakeLockSentinel | null> | null} */
let held = null;

/** It must be called often. A browser that has no such lock, or refuses it, is left to its user.
 * @param {boolean} sending */
export function stayAwake(sending) {
  if (sending) until = Date.now() + linger;

  // The browser releases the lock of a hidden page, so it is asked for again when the page returns.
  if (Date.now() < until && !document.hidden) {
    held ??= navigator.wakeLock?.request().catch(() => null);
  } else {
    held?.then(lock => lock?.release());
    held = null;
  }
}
