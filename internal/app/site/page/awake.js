// @ts-check
// Keeps a phone's screen on while a source is sending. A phone that sleeps stops the page, and the tip would need another visit.

// A phone that went to sleep just after the last piece would point to its owner, so it stays awake for a random time more.
const linger = (1 + (4 * crypto.getRandomValues(new Uint32Array(1))[0]) / 2 ** 32) * 60_000;

let until = 0;
/** @type {Promise<WakeLockSentinel | null> | null} */
let held = null;
let refused = !navigator.wakeLock;

/** Whether the browser has no such lock, or refused the last request. The user must then be told. */
export const maySleep = () => refused;

/** It must be called often, since each call asks again for a lock that was refused, or that the system has released.
 * @param {boolean} sending */
export function stayAwake(sending) {
  if (sending) until = Date.now() + linger;

  if (Date.now() < until && !document.hidden) {
    held ??= request();
  } else {
    held?.then(lock => lock?.release());
    held = null;
  }
}

function request() {
  const lost = () => {
    if (held === asked) held = null;
    return null;
  };
  const asked = navigator.wakeLock?.request().then(lock => {
    refused = false;
    lock.addEventListener("release", lost);
    return lock;
  }, () => {
    refused = true;
    return lost();
  });
  return asked;
}

// WebKit grants a page's first lock only just after a touch, and sending may begin long after the touch on Unlock.
addEventListener("submit", () => navigator.wakeLock?.request().then(lock => lock.release(), () => {}));
