// Plain words for every state. These are pure functions of what the server says, and of the language.

import { amount, fromProgram, locale, t } from "./language.js";

export const seconds = duration => duration / 1e9; // Go counts nanoseconds

export function span(s) {
  for (const [unit, size] of [["week", 604800], ["day", 86400], ["hour", 3600], ["minute", 60]]) {
    if (s >= 1.5 * size || s === size) return amount(Math.round(s / size), unit);
  }
  return amount(Math.max(1, Math.round(s)), "second");
}

// formatter keeps its Intl.DateTimeFormat for each locale, because making one is slow.
function formatter(options) {
  const kept = {};
  return at => (kept[locale] ??= new Intl.DateTimeFormat(locale, options)).format(new Date(at));
}

export const isToday = at => new Date(at).toDateString() === new Date().toDateString();
export const clock = formatter({ hour: "numeric", minute: "2-digit" });
export const date = formatter({ month: "short", day: "numeric" });
export const utcDate = formatter({ month: "short", day: "numeric", timeZone: "UTC" });
export const day = at => (isToday(at) ? t("Today") : date(at));
export const when = at => (isToday(at) ? clock(at) : date(at));

/** @typedef {{crowd?: {clients: number, small: boolean}}} Status */

/** @param {Status | null} status */
export const crowdSize = status => (status?.crowd
  ? t("About {n} person was in a recent round.|About {n} people were in a recent round.", { n: status.crowd.clients })
  : "");

/** @param {Status | null} status */
export const crowdIsSmall = status => status?.crowd?.small ?? true;

/** What a source should know of the crowd before each post.
 * @param {Status | null} status */
export const crowd = status => [
  crowdSize(status) || t("The size of the crowd is not known yet."),
  status?.crowd?.small && t("That is too few to hide among."),
  t("Such a count is only an upper bound, because an adversary can add visitors of its own. Each further visit in which you post narrows your crowd."),
].filter(Boolean).join(" ");

export const connection = state => ({
  connecting: t("Connecting…"),
  connected: t("Connected"),
  "left out": t("Missing rounds"),
  slow: t("A round is late"),
  stalled: t("Rounds have stopped"),
  offline: t("Offline"),
  silent: t("No answer from deaddrop"),
})[state];

export const transport = name => ({ datagrams: t("over UDP"), tls: t("over TLS") })[name] ?? "";

const trouble = state => ({
  offline: t("You are offline: the network cannot be reached. Your messages wait here, and go out when it is back."),
  "left out": t("The network answers, but the last rounds have carried nothing for you, so your messages wait here. If this lasts, check your connection or proxy. The network may also be down or overloaded."),
  stalled: t("Rounds have stopped, because some of the network's servers are down. It waits for them rather than run with less privacy. Nothing is lost."),
})[state];

const lostRound = outcome => ({
  "aborted": t("The last round was called off for everyone. Nothing is lost: your messages go in the next one."),
  "not included": t("The last round went ahead without you. Nothing is lost: your messages go in the next one."),
  "missed": t("You missed the last round. Nothing is lost: your messages go in the next one."),
  "expired": t("The network did not say how the last round ended. Anything unconfirmed is sent again."),
  "garbled": t("A server damaged the last round's reply. Anything unconfirmed is sent again."),
})[outcome];

export const lostRoundInBrief = outcome => lostRound(outcome) && (outcome === "aborted" ? t("Last round called off") : t("Last round lost"));

// hidesNothing is true of a toy network, whose cover would not last a day.
export const hidesNothing = (level, state) => level.rounds * seconds(state.period) < 86400;

export const stopped = setup => (setup?.journalist
  ? t("This page has lost the desk. Check that your tunnel to it is open, and only then reload. The desk keeps your drafts unless it has restarted.")
  : t("deaddrop has stopped, or this page has lost it. Close this tab, and do not reload it: another program may answer in its place. Start deaddrop again if need be, and paste the address that it prints into a new tab."));

export const ending = (reason, setup) => ({
  stopped: [t("This page has stopped"), stopped(setup)],
  unknown: [t("This address no longer opens the desk"), t("The desk has probably been wiped. Close this tab, and ask the person who runs the desk.")],
  wiped: [t("Everything has been wiped"), t("Close this tab. To start afresh, paste the address that deaddrop printed into a new one.")],
  moved: [t("The wipe is not finished"), t("The store's folder was moved while deaddrop ran, so a copy may be left. Run deaddrop wipe --store with the folder's new name.")],
  revoked: [t("Your access has been revoked"), t("This address no longer opens the desk. Your earlier answers stay there. If this is a mistake, ask the person who runs the desk for a new address.")],
})[reason];

// banners lists what is wrong, the worst first.
export function banners({ gone, silent, ended, setup, state }) {
  if (ended) return [];
  if (gone) return [stopped(setup)];
  if (!state) return [];
  if (silent) return [t("deaddrop is not answering, so this page may be out of date, and messages may not be moving.")];
  const { status } = state;
  return [
    status.clockWrong && t("This computer's clock disagrees with the network's, so it misses rounds. Check it against a clock that you trust. If it is right, the fault is in the network's servers."),
    status.datesDisagree && !status.clockWrong && t("This computer's date is outside the dates of a server's certificate. Check it against a clock that you trust. If it is right, do not change it: the fault is then in that server."),
    ...(status.warnings ?? []).map(fromProgram),
    trouble(status.state),
    hidesNothing(setup.level, state) && t("This network hides nothing. Use it only to try things out."),
  ].filter(Boolean);
}

// lastRound is about a round that was lost, if the last one was.
export const lastRound = status => (status.state === "connected" && lostRound(status.lastOutcome)) || "";

export const stay = until => (isToday(until)
  ? t("Leave deaddrop running until {time}, whatever happens.", { time: clock(until) })
  : t("Leave deaddrop running until {date}, {time}, whatever happens.", { date: date(until), time: clock(until) }));

// answered is true of a conversation between a source and a listed desk, which goes on without a line.
export const answered = c => !!c.offline?.answered;
const cutOff = c => c.parked && !answered(c);

// mustPost is true if the source's next message would wait, perhaps for ever, unless it is posted.
export const mustPost = c => answered(c) && !!c.offline.canPost && !c.present;

export const hasRoom = listing => !!listing && listing.used < listing.room && !listing.from;

export function listing({ state, from, servedSince, used, room }) {
  if (!room) return t("This desk is not listed, so only sources that have a line get answers.");
  const moment = at => ({ date: date(at), time: clock(at) });
  return [
    state === "served" && t("Answers have been served since {date}, {time}.", moment(servedSince)),
    state === "listed" && (from ? t("This desk is listed from {date}, {time}.", moment(from)) : t("This desk is listed, and has not seen its answers served yet.")),
    t("It uses {used} of its {room} places for sources.", { used, room }),
    used >= room && t("Further sources get answers only on a line."),
  ].filter(Boolean).join(" ");
}

const delays = ({ minDelay, maxDelay }) => ({ least: span(seconds(minDelay)), most: span(seconds(maxDelay)) });

// pace says how slowly answers move while the two sides are not online together.
export function pace(c, { status: { table }, contacts }) {
  if (!answered(c) || c.present || !table || c.offline.reconnectDue || c.offline.posting || c.tip?.state === "sending") return "";
  if (c.accepted) {
    return t("They need not be online. Your answer is ready for them after {least} to {most}. They get it when they next start deaddrop, or about every {every} if it keeps running.", { ...delays(table), every: span(seconds(table.readEvery)) });
  }
  const turns = contacts.filter(other => answered(other) && other.fingerprint).length;
  const answers = t("An answer takes {least} to {most} to be ready, and then waits for you. deaddrop looks for answers when it starts, and then every {every}.", { ...delays(table), every: span(turns * seconds(table.readEvery)) });
  return `${answers} ${unparking(c)}`.trim();
}

// unparking warns of what a first reply exposes.
const unparking = c => (c.onlyTipped ? t("Sending a message gives the conversation a line. While it has one, someone who seizes the newsroom's computer can find you by cutting off connections. To avoid that, park it first in its options.") : "");

// draftCost says what sending a draft would take, given the server's answer about it.
export function draftCost(c, { rounds, post, needsLine }, { status, period }) {
  if (!rounds) return "";
  if (!answered(c) || c.present || !status.table) return t("About {time} to send", { time: span(rounds * seconds(period)) });
  if (needsLine) return t("This is so long that it needs a line. Send it in parts.");
  if (c.accepted) return t("Ready for them in {least} to {most}", delays(status.table));
  return post ? t("About {time} and {n} knock to post|About {time} and {n} knocks to post", { time: span(seconds(post.time)), n: post.knocks }) : "";
}

export function parking(c) {
  if (!answered(c)) return t("Its line becomes free for another. Nothing comes or goes until you give it a line again, and no message is lost.");
  return [
    t("Its line becomes free for another. You can still exchange messages, more slowly, but no files."),
    c.fingerprint && t("Someone who seizes the newsroom's computer then cannot find you by cutting off connections, as long as you only read."),
  ].filter(Boolean).join(" ");
}

export function presence(c) {
  if (c.offline?.posting && !c.present) return t("Posting…");
  if (c.restored && c.state === "active" && !cutOff(c)) return t("Restored, and not heard from since");
  if (waitsForLine(c)) return t("Parked");
  if (c.tip?.state === "sending") return t("Posting your tip…");
  if (c.state === "request" && c.tip?.state === "arriving") return t("Has begun a tip");
  if (c.state === "request" && c.tip?.state === "whole") return t("Has sent a tip");
  if (c.state === "joining" && c.accepted) return cutOff(c) ? t("Parked") : t("Accepted, and not heard from yet");
  if (c.state !== "active") {
    return {
      invited: t("Invitation not used yet"),
      joining: t("Waiting to meet"),
      knocking: t("Knocking…"),
      waiting: t("Waiting for an answer"),
      request: t("Wants to talk"),
      expired: t("Expired"),
    }[c.state];
  }
  if (cutOff(c)) return t("Parked");
  if (c.present) return t("Online");
  if (!c.lastHeard) return t("Not heard from yet");
  const rounded = answered(c) && Date.parse(c.lastHeard) % 3600_000 === 0; // only the hour of a post or an answer is kept
  const time = rounded ? t("{time} or later", { time: clock(c.lastHeard) }) : clock(c.lastHeard);
  return isToday(c.lastHeard) ? t("Last heard today, {time}", { time }) : t("Last heard {date}, {time}", { date: date(c.lastHeard), time });
}

// author names the writer of one of our messages, as the given journalist sees it.
export const author = (m, journalist) => ((m.by ?? "") === journalist ? t("You") : m.by ?? t("The desk's owner"));

// heading is the author of one of our messages, with its label unless the other side certainly has it.
const heading = (m, journalist) => author(m, journalist) + (m.label === "delivered" ? "" : ` (${t(m.label)})`);

// unstarted is true of a received disappearing message whose lifetime has not begun. Showing its
// text begins the lifetime, so only the open conversation may, and only to a user who is there.
export const unstarted = m => !m.mine && !!m.lifetime && !m.expires;

const kilobytes = bytes => (bytes / 1000).toLocaleString(locale, { style: "unit", unit: "kilobyte", maximumFractionDigits: bytes < 10_000 ? 1 : 0 });
export const size = bytes => kilobytes(Math.max(bytes, 100));

// file describes a file. Its name is its sender's choice.
export const file = f => t("File: {name} ({size})", { name: isolate(f.name), size: size(f.size) });

const summary = m => (m.file ? file(m.file) : m.text);

export function preview(c, draft, journalist) {
  if (c.dismissible) return t("Needs your attention");
  if (draft) return t("Draft: {text}", { text: isolate(draft.slice(0, 120)) });
  if (c.incoming && !c.unread) return t("A message is on its way");
  if (c.incomingFile && !c.unread) return t("A file is on its way");
  const text = c.last && (unstarted(c.last) ? t("A disappearing message") : isolate(summary(c.last).slice(0, 120)));
  // Most of a listed desk's rows end with a published answer, whose whole label would leave no room for its text.
  const from = m => (m.state === "published" ? `${author(m, journalist)} (${t("published")})` : heading(m, journalist));
  const last = c.last && (c.last.mine ? `${from(c.last)}: ` : "") + text;
  if (!last || (c.state !== "active" && c.state !== "request" && !c.accepted)) return presence(c);
  return cutOff(c) ? `${t("Parked")} · ${last}` : last;
}

// stage explains each state before a conversation is under way, with a title and a text.
export function stage(c, { status, listing }) {
  if (c.offline?.posting) return ["", ""];
  if (waitsForLine(c)) return [t("Parked"), t("This conversation is parked: it has no line, so nothing comes or goes.")];
  if (c.next === "goes" && c.parked && !c.borrowsLine) return [t("Next in turn"), t("This goes out by itself once the post that has the line has ended.")];
  if (c.tip?.state === "sending") {
    return [t("Your tip is being posted"), t("One piece goes out in each round, and looks like any other packet. The newsroom can read it once it is whole.")];
  }
  if (c.tip?.state === "held") return [t("Your tip is held"), t("It comes from a backup. No more of it goes out until you confirm it.")];
  if (c.tip?.state === "posted" && c.state !== "active") { // a desk that has answered without confirming it may lack it
    return [t("Your tip is posted"), t("The newsroom can collect it until {time}. If it has not answered by then, knock again. An answer may take days, and comes while you are online. Keep to the hours that you chose, because stopping just after a tip would single you out.", { time: `${date(c.tip.keptUntil)}, ${clock(c.tip.keptUntil)}` })];
  }
  switch (c.state) {
    case "invited":
      return [t("Hand over this invitation"), t("In person is best: sending it by mail or chat shows that you two know each other. It works once, and you meet when you are both online.")];
    case "joining":
      if (answered(c) && c.last?.mine) break;
      if (c.accepted) return [t("You have accepted"), t("You can write now. The desk delivers it when the source is next online, which may be days from now.")];
      return [t("Waiting to meet"), t("You meet when you are both online. If they are and nothing happens, the invitation may have been used already: ask for a new one.")];
    case "knocking":
      return [t("Knocking…"), t("Your knock goes out in a coming round, and looks like any other packet. You can write your message now.")];
    case "waiting":
      if (c.problem && c.next !== "freeLine") return [t("Your knock may not have arrived"), t("If the desk does not answer, knock again.")];
      if (answered(c)) return [t("Your knock is out"), t("Someone at the desk has to accept it, which may take hours or days.")];
      return [t("Your knock is out"), t("Someone at the desk has to accept it, which may take hours or days. Leave deaddrop running. What you write now goes out once they answer.")];
    case "request":
      return [c.tip?.state === "whole" ? t("Answer this source?") : t("Someone has knocked"), hasRoom(listing) ? t("If you accept, you can answer them, and they can write back.") : accepting(status)];
  }
  return ["", ""];
}

const accepting = ({ freeLines }) => (freeLines
  ? t("Accepting gives them the last free line, so that you can answer.|Accepting gives them one of the {n} free lines, so that you can answer.", { n: freeLines })
  : t("Every line is taken. If you accept, this conversation starts parked, and nothing comes or goes until you give it a line."));

// waitsForLine is true if something has yet to go out, and gets no line unless the user acts.
export const waitsForLine = c => c.parked && c.next !== "goes" && (c.state === "knocking" || c.next === "freeLine");

export const unfinished = m => ["queued", "held", "sending", "published"].includes(m.state);

// lacksLine is true if something in the conversation is too large to go without a line.
export const lacksLine = (c, messages) => !c.present && (c.offline.needLine > 0 || messages.some(m => m.needsLine && unfinished(m)));

// advice says what holds up a conversation that needs no line.
function advice(c, messages) {
  if (!answered(c) || c.present) return "";
  const { reconnectDue, posting, confirmDue } = c.offline;
  if (reconnectDue) return t("This newsroom's answers can no longer be read, probably because one of you has restored a backup.");
  if (posting) return t("Posting, with about {time} left. Leave deaddrop running for your usual hours.", { time: span(seconds(posting.left)) });
  if (c.next === "later") return t("Another post is under way. You can post here once it has ended.");
  if (confirmDue) return t("Further answers wait until you post a message, or confirm what you have received.");
  if (messages.some(m => m.canPost)) return t("A message is waiting here. Press Post under it to send it now.");
  return lacksLine(c, messages) ? t("A file or a very long message is waiting. It moves only while the conversation has a line on both sides, and you are both online.") : "";
}

// claim warns a desk of a source that says it has written before.
function claim(c, contacts) {
  const earlier = c.state === "request" && contacts.find(({ id }) => id === c.continues);
  return earlier ? t("This request claims to continue your conversation with {name}. Anyone with an old copy of either side's store could claim that, so check it as you would a new source.", { name: isolate(earlier.name) }) : "";
}

// notice says why messages are not moving, if they are not.
export function notice(c, status, messages, contacts) {
  const urgent = [c.problem && fromProgram(c.problem), advice(c, messages), claim(c, contacts)].filter(Boolean).join(" ");
  if (urgent || c.state === "request" || c.state === "expired") return urgent;
  if (answered(c) && !c.present && !waitsForLine(c)) return "";
  const waiting = messages.some(unfinished);
  if (c.parked && !c.borrowsLine && c.next !== "goes") return t("This conversation is parked: it has no line, so nothing comes or goes.");
  if (!waiting) return "";
  if (lastRound(status) || c.state !== "active" || c.present || status.state !== "connected") return lastRound(status);
  if (status.desk) return t("They are not online now. The desk delivers your message when they are.");
  return t("They are not online now. Both of you must be, so your message waits here. Leave deaddrop running.");
}

const percent = (part, whole) => (Math.floor((100 * part) / (whole || 1)) / 100).toLocaleString(locale, { style: "percent" });

// progress is the line under a message. moving says that both ends are online.
export function progress(m, moving) {
  const share = percent(m.sent, m.total);
  const left = moving && m.left > 0 && t("about {time} left", { time: span(seconds(m.left)) });
  const lifetime = m.lifetime && t("kept for {time}", { time: span(seconds(m.lifetime)) });
  const expires = m.expires ? t("disappears {when}", { when: when(m.expires) }) : lifetime;
  const label = t(m.label).replace(/^./, first => first.toUpperCase());
  const parts = {
    queued: [label, left, expires],
    sending: [moving ? `${label} ${share}` : t("Waiting at {share}", { share }), left],
    received: [clock(m.at), expires],
  }[m.state] ?? [clock(m.at), expires, label];
  return parts.filter(Boolean).join(" · ");
}

// incoming describes a message that has begun to arrive.
export function incoming({ left }, moving) {
  if (!moving) return t("Part of a message has come. The rest follows when you are both online, unless they have cancelled it.");
  return [t("A message is on its way"), left > 0 && t("about {time} left", { time: span(seconds(left)) })].filter(Boolean).join(" · ");
}

export function incomingFile({ received, total, left }, moving) {
  const share = percent(received, total);
  if (!moving) return t("{share} has come. The rest follows when you are both online, unless they have cancelled it.", { share });
  return `${t("Receiving {share}", { share })} · ${t("about {time} left", { time: span(seconds(left)) })}`;
}

export const readers = c => (c.restricted ? t("Restricted to: {names}", { names: c.readers?.join(", ") || t("The desk's owner") }) : t("Every journalist can read it"));

// transcript is a conversation as plain text. It leaves out the times, because the times at which
// a source was online can identify them. The bars keep a message from passing for a heading.
// It may be passed on, so it names a journalist even to themselves.
export function transcript(c, messages, journalist = "") {
  const entries = messages.map(m => {
    const body = m.file ? `${t("Message {n}", { n: m.number })}. ${file(m.file)}` : `| ${m.text.split("\n").map(isolate).join("\n| ")}`;
    return `${new Date(m.at).toJSON()?.slice(0, 10)}, ${m.mine ? heading(m, m.by ? "" : journalist) : isolate(c.name)}\n${body}`;
  });
  return [`${t("Conversation with {name}", { name: isolate(c.name) })}\n${t("Dates are in UTC.")}`, ...entries].join("\n\n") + "\n";
}

// arrived reports whether a contact has a new request or message since it was last seen.
export function arrived(was, c) {
  if (!was) return c.state === "request";
  return !!c.last && !c.last.mine && c.last.number > (was.last?.number ?? 0) && c.unread > was.unread;
}

// news is what a screen reader should say of a change in one contact.
export function news(was, c, isOpen) {
  if (!was) return c.state === "request" ? t("Someone has knocked") : "";
  if (c.dismissible && !was.dismissible) return `${c.name}: ${fromProgram(c.problem)}`;
  if (arrived(was, c)) return isOpen && !unstarted(c.last) ? `${c.name}: ${summary(c.last)}` : t("New message from {name}.", c);
  if (c.last?.state === "delivered" && was.last?.number === c.last.number && was.last.state !== "delivered") {
    return t("Delivered to {name}.", c);
  }
  return was.state !== c.state ? `${c.name}: ${presence(c)}.` : "";
}

// rightToLeft matches the direction marks, and the blocks that Unicode reserves for right-to-left scripts.
const rightToLeft = /[\p{Bidi_Control}\u0590-\u08ff\ufb1d-\ufdff\ufe70-\ufefe\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;

// isolate keeps a line of somebody's text from reordering the words beside it.
const isolate = line => (rightToLeft.test(line) ? `\u2068${line}\u2069` : line);

export const stripped = n => (n ? t("Invisible characters removed: {n}. They can mark one person's copy of a document. So can its wording, so it is safer to use your own words.", { n }) : "");
