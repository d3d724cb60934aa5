// @ts-check
// The site's own words for each state. The messenger's words.js has those that the two pages share.

import { t } from "./language.js";
import * as words from "./words.js";

/** @typedef {import("./shell.js").Phase} Phase */
/** @typedef {import("./shell.js").Status} Status */
/** @typedef {import("./vault.js").Conversation} Conversation */

/** @type {(table: Record<string, string>, key: string | undefined) => string} */
const pick = (table, key) => table[key ?? ""] ?? "";

/** @param {string} at */
const moment = at => `${words.date(at)}, ${words.clock(at)}`;

/** @type {(phase: Phase, status: Status | null) => string} */
export const state = (phase, status) => (status && words.connection(status.state)) || (phase === "loading" ? t("Starting…") : t("Not running"));

/** @param {Phase} phase @param {Status | null} status */
export function part(phase, status) {
  if (phase === "off") return t("It is turned off, and sends nothing.");
  if (!status) return phase === "loading" ? t("Starting…") : t("This tab sends nothing.");
  if (!status.rounds) return t("Joining the crowd…");
  return t("You have been in the crowd for {n} round.|You have been in the crowd for {n} rounds.", { n: status.rounds });
}

/** @param {Phase} phase @param {Status | null} status */
export const trouble = (phase, status) => pick({
  unsupported: t("This page cannot run here. It needs a recent browser, an address that begins with https, and a tab of its own."),
  unloadable: t("The page could not load its program. Check your connection, and reload it. If that does not help, try a newer browser."),
  elsewhere: t("This page is already open in another tab or window. Use that one, or close it, and this one takes over."),
  unstorable: t("The browser does not let this page use its storage. Leave the private window, or allow this site to store data, or make room on the device. Then reload it."),
  stopped: t("The page's program has stopped. Reload the page. Whatever it showed as saved is safe."),
}, phase) || pick({
  storage: t("This device's storage is full or failing, so nothing new can be saved, and rounds may be missed. Make room, but do not clear this site's data."),
  clock: t("This device's clock seems to be wrong. Check its date and time."),
  expired: t("This site's list of servers has expired. A newer one arrives by itself, unless the servers have moved. Then the site's publisher must update it."),
  unconfirmed: t("An operator of the network has not recently confirmed its key, so nothing is sent. Sending resumes by itself. Nothing that is saved is lost."),
  outdated: t("This site and the network run different versions. Reload the page. If this stays, the site's publisher must update it. Nothing that is saved is lost."),
  offline: t("The network cannot be reached. Check your connection. If that is fine, the network is down or blocked, or this site is too old to find it."),
  table: t("The servers that hold newsrooms' answers cannot be read, so an answer may be late."),
}, status?.trouble);

export { crowdIsSmall, stripped } from "./words.js";

// The network counts programs and other newsrooms' visitors too, and nobody may count by site. So the count is
// shown only when it is small, since a source's own crowd is then small too.

/** @param {Status | null} status */
export const crowdSize = status => (words.crowdIsSmall(status) ? words.crowdSize(status) : "");

/** @param {Status | null} status */
export const crowd = status => (words.crowdIsSmall(status)
  ? words.crowd(status)
  : t("You hide only among this site's visitors who are online with you, and nobody counts those. Each further visit in which you post narrows your crowd."));

/** @param {import("./vault.js").Cost} cost */
export const cost = ({ time, hidden }) => [
  t("Posting it takes about {time}.", { time: words.span(words.seconds(time)) }),
  !hidden && t("This network does not hide that you sent it."),
].filter(Boolean).join(" ");

/** @param {import("./shell.js").Desk} desk */
export const desk = ({ fingerprint, until }) => (Date.parse(until) < Date.now()
  ? t("This site's card for the newsroom has expired, so no tip can be sent. The site's publisher must update it.")
  : t("Its fingerprint is {fingerprint}. Compare that with one that the newsroom gives elsewhere, such as in print.", { fingerprint }));

/** Stage says what is happening in a conversation, and what the source should do.
 * @param {Conversation} c @param {boolean} sending */
export function stage({ tip, offline, awaitsTurn, next }, sending) {
  const stay = t("Keep this page open, unlocked and on the screen. If you leave, it goes on when you next unlock it.");
  if (offline?.posting) return `${t("Posting, with about {time} left.", { time: words.span(words.seconds(offline.posting.left)) })} ${stay}`;
  if (sending) return `${t("Your tip is being posted: {pieces} of {total} pieces are out.", { pieces: tip?.pieces ?? 0, total: tip?.total ?? 1 })} ${stay}`;
  const step = pick({
    knock: t("Nothing more is sent until you knock again."),
    post: t("A message is waiting here. Press Post under it to send it now."),
    later: t("Another post is under way. You can post here once it has ended."),
    renew: t("A message is waiting here. First confirm what you have received, which renews your keys, and then post it."),
    startAgain: t("This conversation cannot go on. Copy your text, remove it, and send a new tip."),
  }, next);
  if (step) return step;
  if (awaitsTurn) return t("Your conversations take turns at being checked, and this one's turn has not come, so an answer may already be waiting. Unlock the page again in a later visit, since a turn can take hours. If you have just posted, lock the page and leave it open for a while: closing it at once would single you out.");
  if (tip?.keptUntil) {
    return t("Your tip is posted, but only an answer shows that it has arrived. The newsroom can collect it until {time}. If it has not answered by then, knock again. Lock the page, and leave it open for a while: closing it at once would single you out.", { time: moment(tip.keptUntil) });
  }
  if (offline?.reconnectDue) return t("This newsroom's answers can no longer be read. Send it a new tip.");
  if (offline?.confirmDue) return t("Further answers wait until you post a message, or confirm what you have received.");
  if (offline?.needLine) return t("The newsroom has sent a file or a very long message, which this page cannot receive. Ask it for a short text.");
  return t("Answers wait for you, and can take a minute to appear in a visit. Come back when you usually would.");
}

/** Fate is the line under a message. It promises nothing for one that a crash would lose.
 * @type {(m: import("./vault.js").Message, saved: boolean) => string} */
export function fate(m, saved) {
  if (!m.mine) return words.day(m.at);
  if (!saved) return t("Not saved yet. Keep this page open.");
  return t(m.label).replace(/^./, (/** @type {string} */ first) => first.toUpperCase());
}
