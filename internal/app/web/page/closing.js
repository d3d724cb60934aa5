// Saves the last keystrokes of a page that is closed or reloaded. closing.go says why they are sealed.
// A closing page cannot wait for the browser to encrypt, so the request is made ready after each change.

const paddedSize = 60_000; // bytes
let ready = null; // the request's body
let tooLong = false;
let changes = 0;

// saveOnClosing replaces the drafts that are sent if the page closes now.
export async function saveOnClosing(proof, drafts) {
  const change = ++changes;
  const json = new TextEncoder().encode(JSON.stringify(Object.fromEntries(drafts)));
  tooLong = json.length > paddedSize;
  if (tooLong || !drafts.length) {
    ready = null;
    return;
  }

  const padded = new Uint8Array(paddedSize).fill(" ".charCodeAt(0));
  padded.set(json);
  const secret = Uint8Array.from(proof.match(/../g), byte => parseInt(byte, 16));
  const key = await crypto.subtle.importKey("raw", secret, "AES-GCM", false, ["encrypt"]);
  const iv = crypto.getRandomValues(new Uint8Array(12));
  const sealed = await crypto.subtle.encrypt({ name: "AES-GCM", iv }, key, padded);
  if (change !== changes) return;

  ready = new Uint8Array(iv.length + sealed.byteLength);
  ready.set(iv);
  ready.set(new Uint8Array(sealed), iv.length);
}

let isLocking = () => false;

// lockOnClosing has the request also lock the page, if the test says that a lock is still under way.
export function lockOnClosing(test) {
  isLocking = test;
}

addEventListener("pagehide", () => {
  const path = isLocking() ? "api/closing?lock" : "api/closing";
  if (ready || isLocking()) fetch(path, { method: "POST", body: ready, keepalive: true, redirect: "error" }).catch(() => {});
});

// A draft that does not fit needs its ordinary save, so until then the browser asks before it leaves.
addEventListener("beforeunload", event => {
  if (tooLong) event.preventDefault();
});
