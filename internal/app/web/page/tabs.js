// Which tab this is, and which others the browser has open. drafts.go says what the server does with that.
//
// A tab has a random number, which is kept in the window's name so that it outlasts a reload. The page holds
// a Web Lock of that name, which the browser releases however the page ends, even in a crash.

const randomNumber = () => crypto.getRandomValues(new Uint32Array(1))[0] || 1;

let release = () => {};

/**
 * hold takes a number's lock if it is free. It fails in a browser that allows no locks.
 * @param {number} number
 * @returns {Promise<boolean>}
 */
const hold = number => new Promise((resolve, reject) => {
  navigator.locks.request(String(number), { ifAvailable: true }, lock => {
    resolve(!!lock);
    return lock && new Promise(done => (release = done));
  }).catch(reject);
});

/**
 * regain waits a little for the page before a reload to let go. If the lock stays taken, this tab is a
 * duplicate of another, and has inherited its name.
 * @param {number} number
 * @returns {Promise<boolean>}
 */
async function regain(number) {
  for (let tries = 0; tries < 10; tries++) {
    if (await hold(number)) return true;
    await new Promise(resume => setTimeout(resume, 100));
  }
  return false;
}

/** @returns {Promise<number>} this tab's number */
export async function claimTab() {
  const earlier = Number(window.name) >>> 0;
  if (earlier && (await regain(earlier).catch(() => false))) return earlier;

  const number = randomNumber();
  await hold(number).catch(() => {});
  window.name = String(number);
  return number;
}

// releaseTab lets another tab take over this one's drafts.
export const releaseTab = () => release();

/** @returns {Promise<number[]>} the numbers of the tabs that this browser has open */
export async function openTabs() {
  const locks = await navigator.locks?.query().catch(() => null);
  return (locks?.held ?? []).map(lock => Number(lock.name) >>> 0);
}
