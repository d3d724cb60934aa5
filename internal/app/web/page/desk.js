// A desk's dialogs: private notes, who can read a conversation, its listing, its activity log, and declining several requests.

import { $, $$, clone, put, reconcile } from "./dom.js";
import { fromProgram, t } from "./language.js";
import { concernsMe, get, keepDraft, mayDelete, model, noteDraft, onDraftReplaced, post, sendDraft, tell } from "./model.js";
import * as words from "./words.js";

const noteField = $("#notes textarea");
let noteKey = ""; // of the draft in that field

// requests lists those that the user may decline.
const requests = () => model.state.contacts.filter(c => c.state === "request" && concernsMe(c));

// offer fills a list with a checkbox for each choice. The list is not redrawn, so the user's ticks stay.
function offer(list, choices) {
  list.replaceChildren();
  list.dataset.filled = ""; // for empty
  for (const { value, name, detail = "", checked = false } of choices) {
    const row = list.appendChild(clone("#choice"));
    Object.assign($("input", row), { value, checked });
    put($("b", row), name);
    put($("span", row), detail);
  }
}

const values = selector => $$(selector).map(input => input.value);

const describeAction = (kind, n) => ({
  removed: t("Conversations removed: {n}", { n }),
  declined: t("Requests declined: {n}", { n }),
  deletedMessages: t("Messages deleted: {n}", { n }),
  deletedNotes: t("Notes deleted: {n}", { n }),
  exported: t("Conversations exported: {n}", { n }),
  savedFiles: t("Files saved: {n}", { n }),
  backups: t("Backups made: {n}", { n }),
  restricted: t("Restrictions set: {n}", { n }),
  unrestricted: t("Restrictions lifted: {n}", { n }),
  revoked: t("Journalists revoked: {n}", { n }),
})[kind];

export const deskDialogs = {
  notes: {
    fill(_, c) {
      noteKey = noteDraft(c.id);
      noteField.value = model.drafts.get(noteKey) ?? "";
    },
    async submit({ text }, c) {
      await sendDraft(noteKey, `contacts/${encodeURIComponent(c.id)}/note`, { text });
      return { next: "notes" };
    },
  },

  unnote: {
    async submit({ number }, c) {
      await tell(c.id, "unnote", { number: +number });
      return { next: "notes" };
    },
  },

  listing: {
    fill() {
      const { listing } = model.state;
      put($("#listing-state"), words.listing(listing));
      put($("#listing-text"), `${listing.key}:${listing.wantedRows}`);
      put($("#listing-error"), listing.err ? t("The last answers were not published: {reason}", { reason: fromProgram(listing.err) }) : "");
      $("#listing-error").hidden = !listing.err;
    },
  },

  activity: {
    async fill() {
      $("#activity-list").replaceChildren();
      $("#no-activity").hidden = true;
      const log = await get("activity");
      if (!model.state) return; // the page has been locked meanwhile
      for (const { day, by, counts } of log.reverse()) {
        const row = $("#activity-list").appendChild(clone("#activity-entry"));
        put($("b", row), by ?? t("You"));
        put($("span", row), words.utcDate(day));
        put($(".text", row), Object.entries(counts).map(([action, n]) => describeAction(action, n)).join(" · "));
      }
      $("#no-activity").hidden = log.length > 0;
    },
  },

  // Every present reader is shown, so that saving changes only what the user has changed. If damage
  // has destroyed the list, that is the owner alone, who has no name.
  readers: {
    fill(_, c) {
      const readers = c.restricted ? c.readers ?? [""] : [];
      const names = model.state.journalists.filter(j => !j.revoked).map(j => j.name);
      const among = (list, name) => list.some(other => other.toLowerCase() === name.toLowerCase());
      offer($("#reader-choices"), [
        ...names.map(name => ({ value: name, name, checked: among(readers, name) })),
        ...readers.filter(name => !among(names, name)).map(name => ({ value: name, name: name || t("The desk's owner"), detail: name && t("Access revoked"), checked: true })),
      ]);
    },
    async submit(_, c) {
      const chosen = values("#reader-choices :checked");
      const names = chosen.filter(Boolean);
      if (names.length || !chosen.length) await tell(c.id, "restrict", { names, was: c.readers ?? [] });
    },
  },

  // The list stays as it was on opening, because a request that came later may be a real source.
  clear: {
    fill() {
      offer($("#request-choices"), requests().map(c => ({ value: c.id, name: c.name, detail: words.preview(c) })));
    },
    async submit(_, __, button) {
      const chosen = new Set(values(button?.id === "decline-all" ? "#request-choices input" : "#request-choices :checked"));
      if (!chosen.size) throw new Error(t("Select the requests to decline."));
      await post("decline", { ids: requests().map(c => c.id).filter(id => chosen.has(id)) });
    },
  },
};

noteField.addEventListener("input", () => keepDraft(noteKey, noteField.value));

onDraftReplaced((id, was, now) => {
  if (id === noteKey && noteField.value === was) noteField.value = now;
});

// drawRequestChoices blanks the requests that the user may no longer read. Their rows stay, so that no other moves.
export function drawRequestChoices() {
  const listed = new Set(model.state.contacts.map(c => c.id));
  for (const row of $$("#request-choices label").filter(row => !listed.has($("input", row).value))) {
    Object.assign($("input", row), { checked: false, disabled: true });
    put($("b", row), t("No longer here"));
    put($("span", row), "");
  }
}

/**
 * withheldNotice stands in for the disappearing messages that wait for a colleague. It is empty if there are none.
 * @param {{withheld?: number}} c
 * @returns {string}
 */
export const withheldNotice = ({ withheld: n }) => (n
  ? t("{n} disappearing message is left out until your colleague has read it.|{n} disappearing messages are left out until your colleague has read them.", { n })
  : "");

export function drawNotes(c) {
  put($("#note-refusal"), model.costs.get(noteDraft(c.id))?.refusal ?? "");
  put($("#notes-button .badge"), c.notes ?? 0);
  $("#notes-button .badge").hidden = !c.notes;
  const notes = (model.loaded === c.id && model.state.notes) || [];
  reconcile($("#note-list"), notes, note => note.number, () => clone("#note"), (item, note) => {
    put($(".text", item), note.text);
    put($("span", item), `${words.author(note, model.setup.journalist)} · ${words.day(note.at)}`);
    $("button", item).dataset.number = note.number;
    $("button", item).hidden = !mayDelete(c, note);
  });
}
