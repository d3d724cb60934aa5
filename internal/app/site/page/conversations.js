// @ts-check
// A source's conversations, one under another. Whatever posts or deletes is first confirmed in a dialog.

import { $, $$, clone, complain, onSubmit, put, reconcile } from "./dom.js";
import { draftOf, keepDraft } from "./drafts.js";
import { fromProgram, t } from "./language.js";
import { change, costOf, isSaved, isSending, vault } from "./vault.js";
import * as wording from "./wording.js";

/** @typedef {import("./vault.js").Conversation} Conversation */
/** @typedef {import("./vault.js").Message} Message */

/** @type {HTMLDialogElement} */
const dialog = $("#confirm");
let agreed = async () => {};

/** @param {{title: string, purpose: string, button: string, price?: string, posts: Conversation | null}} question
 * @param {() => Promise<void>} action */
function confirm({ title, purpose, button, price = "", posts }, action) {
  put($("#confirm h2"), title);
  put($("#purpose"), purpose);
  put($("#price"), price);
  put($("#agree"), button);
  $("#withheld").hidden = !posts?.offline?.blockMissing;
  $("#confirm .crowd").hidden = !posts;
  complain(dialog, "");
  agreed = action;
  dialog.showModal();
}

/** Post sends a new text, or else the message with a number, or else only a confirmation.
 * @param {Conversation} c @param {{number?: number, field?: HTMLTextAreaElement}} what */
async function post(c, { number = 0, field }) {
  const text = field?.value ?? "";
  const cost = await costOf("postCost", c.id, number, text);
  if ($("#conversations").hidden) return; // the page has been locked meanwhile
  const price = [
    wording.cost(cost),
    cost.renews && t("That includes renewing this conversation's keys, which is due."),
    cost.addition && t("Once the newsroom has answered, a message costs far less."),
  ].filter(Boolean).join(" ");
  const [title, purpose] = text || number
    ? [t("Post this message?"), t("Post it only if you can keep this page open for that long.")]
    : [t("Confirm what you have received?"), t("This tells the newsroom which answers you have, so that it can send the next ones. Any message that you post does that too.")];

  confirm({ title, purpose, price, button: t("Post it"), posts: c }, async () => {
    await change("post", c.id, number, text, cost.mostKnocks);
    if (!field) return;
    field.value = "";
    keepDraft(c.id, { text: "" });
  });
}

/** What each button under a conversation does.
 * @type {Record<string, (c: Conversation, field: HTMLTextAreaElement) => unknown>} */
const actions = {
  post(c, field) {
    if (!field.value.trim()) throw new Error(t("Write your message first."));
    return post(c, { field });
  },
  confirm: c => post(c, {}),
  again: c => confirm({
    title: t("Knock again?"), button: t("Knock again"), posts: c,
    purpose: t("This posts your tip once more, and takes a little longer than it did the first time."),
  }, () => change("knockAgain", c.id)),
  remove: c => confirm({
    title: t("Remove this conversation?"), button: t("Remove"), posts: null,
    purpose: t("Its messages and keys are erased from this browser, and no answer can reach you any more. The newsroom keeps what it has."),
  }, async () => {
    await change("remove", c.id);
    keepDraft(c.id, { text: "" });
  }),
};

/** @param {Element} part of a conversation's article */
function conversationOf(part) {
  const id = part.closest("article")?.dataset.key;
  return /** @type {Conversation} */ (vault.view?.conversations.find(c => c.id === id));
}

function makeThread() {
  const article = clone("#thread");
  const form = $("form", article);
  onSubmit(form, (/** @type {unknown} */ _, /** @type {HTMLButtonElement} */ button) => actions[button.value](conversationOf(form), form.text));
  form.addEventListener("input", () => keepDraft(article.dataset.key, { text: form.text.value }));
  return article;
}

function makeMessage() {
  const item = clone("#message");
  $("button", item).addEventListener("click", () => {
    post(conversationOf(item), { number: +item.dataset.key }).catch(error => complain(item.closest("article"), error.message));
  });
  return item;
}

/** @param {any} article @param {Conversation} c */
function drawThread(article, c) {
  if (!article.isConnected) $("textarea", article).value = draftOf(c.id).text;
  put($("h2", article), c.name);
  reconcile($("ol", article), c.messages ?? [], (/** @type {Message} */ m) => m.number, makeMessage, (/** @type {any} */ item, /** @type {Message} */ m) => {
    item.className = m.mine ? "mine" : "theirs";
    put($(".text", item), m.text);
    put($(".meta", item), wording.fate(m, isSaved(c, m)));
    put($(".stripped", item), wording.stripped(m.stripped));
    $("button", item).hidden = !m.canPost;
  });
  if (c.unread && !document.hidden) {
    c.unread = 0; // it is asked once for each view
    change("markRead", c.id).catch(() => {}); // the next view tries again
  }

  const sending = isSending(c);
  put($(".stage", article), wording.stage(c, sending));
  put($(".problem", article), fromProgram(c.problem ?? ""));
  const typed = !!$("textarea", article).value;
  for (const part of $$(".reply", article)) part.hidden = !c.offline?.canPost && !typed;
  $("[value=confirm]", article).hidden = sending || !(c.offline?.confirmDue || c.next === "renew");
  $("[value=again]", article).hidden = sending || !(c.state === "waiting" || c.next === "knock");
}

/** @param {Conversation[]} conversations */
export const drawConversations = conversations => reconcile($("#threads"), conversations, (/** @type {Conversation} */ c) => c.id, makeThread, drawThread);

/** The pending action holds a text. */
export function forgetConversations() {
  agreed = async () => {};
  dialog.close();
}

$("#cancel").addEventListener("click", () => dialog.close());
onSubmit($("#confirm form"), async () => {
  await agreed();
  dialog.close();
});
