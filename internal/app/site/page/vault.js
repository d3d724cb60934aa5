// @ts-check
// The vault, which only a source opens. Its Worker lasts from the first need of it until it is locked.

import { sentence } from "./dom.js";
import { fromProgram, t } from "./language.js";
import { shell } from "./shell.js";
import { Thread } from "./threads.js";

/** @typedef {{number: number, mine: boolean, text: string, state: string, label: string, at: string, stripped?: number, canPost?: boolean}} Message a messenger.Message */
/** @typedef {{canPost?: boolean, posting?: {left: number}, confirmDue?: boolean, reconnectDue?: boolean, blockMissing?: boolean, needLine?: number}} Offline */
/** @typedef {{state: string, pieces: number, total: number, brief?: boolean, keptUntil?: string}} Tip */
/** @typedef {{id: string, name: string, state: string, unread: number, awaitsTurn?: boolean, next?: string, problem?: string, tip?: Tip, offline?: Offline, messages: Message[] | null}} Conversation a messenger.Contact */
/** @typedef {{saved: boolean, closed?: boolean, warnings?: string[], conversations: Conversation[]}} View a messenger.VaultView */
/** @typedef {{knocks: number, mostKnocks: number, time: number, hidden: boolean, renews?: boolean, addition?: boolean}} Cost a messenger.TipCost or PostCost */

export const vault = {
  /** It is set while the vault is open.
   * @type {View | null} */
  view: null,
  /** Why the vault last locked itself, if that was a failure. */
  failure: "",
  changed: () => {},
};

/** @type {Thread | null} */
let thread = null;
/** The number of each conversation's last message, when the vault was last saved.
 * @type {Map<string, number>} */
let lastSaved = new Map();

function worker() {
  if (!shell.running) throw new Error("");
  thread ??= new Thread(shell.running.program, "vault", {
    changed: () => refresh().catch(() => {}), // it fails only if the vault has been locked since
    stopped: () => fail(t("The vault's program has stopped, perhaps for lack of memory. Close other tabs, and unlock it again.")),
  });
  return thread;
}

/** Ask calls the vault's program, whose errors it translates.
 * @param {string} name @param {unknown[]} args */
async function ask(name, ...args) {
  try {
    if (!thread) throw new Error("");
    return await thread.call(name, ...args);
  } catch (error) {
    throw new Error(fromProgram(/** @type {Error} */ (error).message));
  }
}

async function refresh() {
  /** @type {View} */
  const view = JSON.parse(await ask("view"));
  if (view.closed) return fail(sentence(fromProgram(view.warnings?.[0] ?? "")));
  if (view.saved) lastSaved = new Map(view.conversations.map(c => [c.id, c.messages?.at(-1)?.number ?? 0]));
  vault.view = view;
  vault.changed();
}

/** @param {string} why */
function fail(why) {
  vault.failure = why;
  lock();
}

/** @returns {Promise<string>} */
export const suggestPassphrase = async () => worker().call("suggest");

/** Only "create" ever replaces a vault.
 * @param {"open" | "create"} how @param {string} passphrase */
export async function unlock(how, passphrase) {
  const own = worker();
  const reader = /** @type {Thread} */ (shell.running?.thread);
  vault.failure = "";
  await ask(how, await reader.call("handover"), passphrase);

  const { port1, port2 } = new MessageChannel();
  await own.call("serve", port1);
  await reader.call("attach", port2);
  await refresh();
}

export function lock() {
  if (!thread) return;
  thread.end();
  thread = null;
  vault.view = null;
  lastSaved.clear();
  shell.running?.thread.call("detach").catch(() => {}); // it fails only if the shell has ended too
  vault.changed();
}

/** @param {"tipCost" | "postCost"} name @param {unknown[]} args @returns {Promise<Cost>} */
export const costOf = async (name, ...args) => JSON.parse(await ask(name, ...args));

/** @returns {Promise<string>} */
export const storedDrafts = () => ask("drafts");

/** @param {"keepDrafts" | "tip" | "post" | "knockAgain" | "markRead" | "remove"} name @param {unknown[]} args */
export async function change(name, ...args) {
  await ask(name, ...args);
  await refresh();
}

/** Nothing is posted before it is saved.
 * @type {(c: Conversation, m: Message) => boolean} */
export const isSaved = (c, m) => m.state === "posted" || m.state === "delivered" || m.number <= (lastSaved.get(c.id) ?? 0);

/** @param {Conversation} c */
export const isSending = c => c.next === "goes" || !!c.offline?.posting;
