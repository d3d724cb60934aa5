// Small helpers for the document. Text only ever enters it as text.

export const $ = (selector, within = document) => within.querySelector(selector);
export const $$ = (selector, within = document) => [...within.querySelectorAll(selector)];

// put leaves unchanged text alone, so that a selection survives and a screen
// reader does not repeat itself.
export function put(element, text) {
  if (element.textContent === String(text)) return;
  element.textContent = text;
  element.dataset.filled = "";
}

// emptyLists removes every child that reconcile has made.
export function emptyLists(part = document) {
  for (const child of $$("[data-key]", part)) child.remove();
}

// forgetHistory keeps Undo from bringing back what was typed into fields that have been emptied. A browser drops the
// history of a field that leaves the document.
function forgetHistory(part) {
  for (const field of $$("input, textarea", part)) {
    const { parentNode, nextSibling, autofocus } = field;
    field.remove();
    field.autofocus = false; // or its return would ask for the focus
    parentNode.insertBefore(field, nextSibling);
    field.autofocus = autofocus;
  }
}

// A form with a passphrase is reset when it has served, which may be long before the lock.
document.addEventListener("reset", ({ target }) => $("[type=password]", target) && forgetHistory(target));

// empty removes from a part of the page everything that came from the store or was typed.
export function empty(part) {
  if (part.contains($("dialog[open]"))) $("dialog[open]").close();
  emptyLists(part);
  for (const element of $$("[data-filled], #announcer, select[name=other]", part)) element.replaceChildren();
  for (const form of $$("form", part)) form.reset();
  for (const field of $$("[type=hidden], #search", part)) field.value = "";
  forgetHistory(part);
  $("#qr", part)?.removeAttribute("src");
}

// saveFile hands bytes or a text to the browser as a download.
export function saveFile(name, content) {
  const href = URL.createObjectURL(new Blob([content], { type: "application/octet-stream" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

// readFile returns a file's text. Unlike File.text, it follows the byte order mark of UTF-16.
export const readFile = file => new Promise((resolve, reject) => {
  const reader = Object.assign(new FileReader(), { onload: () => resolve(reader.result), onerror: () => reject(reader.error) });
  reader.readAsText(file);
});

let actions = 0;
for (const type of ["keydown", "pointerdown", "input"]) document.addEventListener(type, () => actions++, { capture: true });

// idleFromNow returns a function that tells whether the user has typed and clicked nothing since.
// A late answer may move the focus only if so, or the rest of a text would go to the wrong place.
export function idleFromNow() {
  const then = actions;
  return () => actions === then;
}

export const clone = template => $(template).content.firstElementChild.cloneNode(true);

// reconcile gives a list one child for each item, and keeps the children that it
// can, with their focus.
export function reconcile(list, items, keyOf, make, update) {
  const keys = new Set(items.map(item => String(keyOf(item))));
  const kept = new Map();
  for (const child of [...list.children]) {
    if (keys.has(child.dataset.key)) kept.set(child.dataset.key, child);
    else child.remove();
  }
  const focused = list.contains(document.activeElement) && document.activeElement;
  let next = list.firstElementChild;
  items.forEach((item, i) => {
    const key = String(keyOf(item));
    const child = kept.get(key) ?? make();
    child.dataset.key = key;
    update(child, item, i);
    if (child === next) next = next.nextElementSibling;
    else list.insertBefore(child, next);
  });
  if (focused && focused !== document.activeElement) focused.focus();
}

export function paintAvatar(element, contact) {
  const words = contact.name.match(/[\p{L}\p{N}]+/gu) ?? ["?"];
  put(element, words.slice(0, 2).map(word => [...word][0]).join("").toUpperCase());
  element.dataset.hue = [...contact.id].reduce((sum, c) => sum + c.charCodeAt(0), 0) % 6;
  element.classList.toggle("present", contact.present && !contact.parked);
}

export function announce(text) {
  const line = document.createElement("p");
  line.textContent = text;
  $("#announcer").append(line);
  setTimeout(() => line.remove(), 5000);
}

// sentence gives an error message a capital letter and a full stop.
export const sentence = message => (message.charAt(0).toUpperCase() + message.slice(1)).replace(/([^.?!])$/, "$1.");

export const complain = (form, message) => put($(".error:not(.of-field)", form), sentence(message));

// onSubmit runs action with a form's fields and the button that was pressed, once at a time, and
// shows in the form what it throws. What the user typed stays.
export function onSubmit(form, action) {
  form.addEventListener("submit", async event => {
    event.preventDefault();
    if (form.ariaBusy) return;
    form.ariaBusy = "true";
    complain(form, "");
    try {
      await action(Object.fromEntries(new FormData(form)), event.submitter);
    } catch (error) {
      complain(form, error.message);
    }
    form.ariaBusy = null;
  });
}
