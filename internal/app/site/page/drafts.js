// @ts-check
// What a source has typed and not sent. It is kept in the vault, so that a lock or a reload does not lose it.

import { sentence } from "./dom.js";
import { change, storedDrafts, vault } from "./vault.js";

/** @typedef {{text: string, desk?: string}} Draft a tip's has the fingerprint of the newsroom for which it was written */

export const drafts = {
  /** The vault has yet to take the latest texts. Once it has, its view says whether they are saved. */
  pending: false,
  /** Why the vault refused them, if it did. */
  failure: "",
};

/** By the ID of a conversation, or "tip". It is null while no vault is open.
 * @type {Record<string, Draft> | null} */
let texts = null;

export async function loadDrafts() {
  texts = JSON.parse((await storedDrafts()) || "{}");
}

export function forgetDrafts() {
  texts = null;
  drafts.pending = false;
  drafts.failure = "";
}

/** @type {(key: string) => Draft} */
export const draftOf = key => texts?.[key] ?? { text: "" };

/** It makes one request at a time, so that fast typing does not queue work in front of a round's.
 * @param {string} key @param {Draft} draft */
export async function keepDraft(key, draft) {
  const own = texts;
  if (!own) return;
  if (draft.text) own[key] = draft;
  else delete own[key];
  if (drafts.pending) return;

  drafts.pending = true;
  for (let given = ""; given !== JSON.stringify(own); ) {
    given = JSON.stringify(own);
    const failure = await change("keepDrafts", given).then(() => "", error => sentence(error.message));
    if (failure && own === texts) await dropDeleted(own).catch(() => {}); // the page already shows a failure
    if (own !== texts) return; // the vault has been locked
    drafts.failure = failure;
  }
  drafts.pending = false;
  vault.changed();
}

/** A text that does not fit must not keep in the vault another that has been sent, or removed with its conversation.
 * @param {Record<string, Draft>} own */
async function dropDeleted(own) {
  const stored = Object.entries(JSON.parse((await storedDrafts()) || "{}"));
  const wanted = stored.filter(([key]) => key in own);
  if (own === texts && wanted.length < stored.length) await change("keepDrafts", JSON.stringify(Object.fromEntries(wanted)));
}
