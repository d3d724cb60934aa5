// Plain words for every state. These are pure functions of what the server says.

export const seconds = duration => duration / 1e9; // Go counts nanoseconds

export const counted = (n, unit) => `${n.toLocaleString("en")} ${unit}${n === 1 ? "" : "s"}`;

export function span(s) {
  for (const [unit, size] of [["week", 604800], ["day", 86400], ["hour", 3600], ["minute", 60]]) {
    if (s >= 1.5 * size || s === size) return counted(Math.round(s / size), unit);
  }
  return counted(Math.max(1, Math.round(s)), "second");
}

const times = new Intl.DateTimeFormat([], { hour: "numeric", minute: "2-digit" });
const dates = new Intl.DateTimeFormat([], { month: "short", day: "numeric" });
const sameDay = (a, b) => new Date(a).toDateString() === new Date(b).toDateString();
export const clock = at => times.format(new Date(at));
export const day = at => (sameDay(at, Date.now()) ? "Today" : dates.format(new Date(at)));
export const when = at => (sameDay(at, Date.now()) ? clock(at) : day(at));

export const parking =
  "What parking shows: the network sees no change, but the person you park sees you fall silent, and when. " +
  "If they compare notes with someone else you talk to, or watch the network, that moment may tell them who took their place. " +
  "So do not park in answer to someone coming or going.";

export const connection = {
  connecting: "Connecting…",
  connected: "Connected",
  slow: "A round is late",
  stalled: "Rounds have stopped",
  offline: "Offline",
};

export const transport = { datagrams: "over UDP", tls: "over TLS" };

const troubles = {
  offline: "You are offline: the network cannot be reached. Your messages wait here, and go out when it is back.",
  stalled: "Rounds have stopped, because some of the network's servers are down. It waits for them rather than run with less privacy. Nothing is lost.",
};

const lostRounds = {
  "aborted": "The last round was called off for everyone. Nothing is lost: your messages go in the next one.",
  "not included": "The last round went ahead without you. Nothing is lost: your messages go in the next one.",
  "missed": "You missed the last round. Nothing is lost: your messages go in the next one.",
  "expired": "The network did not say how the last round ended. Anything unconfirmed is sent again.",
  "garbled": "A server damaged the last round's reply. Anything unconfirmed is sent again.",
};

// hidesNothing is true of a toy network, whose cover would not last a day.
export const hidesNothing = (level, state) => level.rounds * seconds(state.period) < 86400;

export const stopped =
  "deaddrop has stopped, or this page has lost it. Close this tab, and do not reload it: another program may answer in its place. " +
  "Start deaddrop again if need be, and paste the address that it prints into a new tab.";

// banners lists what is wrong, the worst first.
export function banners({ gone, wiped, setup, state }) {
  if (wiped) return ["Everything has been wiped. Close this tab. To start afresh, paste the address that deaddrop printed into a new one."];
  if (gone) return [stopped];
  if (!state) return [];
  const { status } = state;
  return [
    status.clockWrong && "This computer's clock is wrong, so it misses rounds. Set the date and time, and messages will move again.",
    ...(status.warnings ?? []),
    troubles[status.state],
    hidesNothing(setup.level, state) && "This network hides nothing. Use it only to try things out.",
  ].filter(Boolean);
}

// lastRound is about a round that was lost, if the last one was.
export const lastRound = status => (status.state === "connected" && lostRounds[status.lastOutcome]) || "";

const states = {
  invited: "Invitation not used yet",
  joining: "Waiting to meet",
  knocking: "Knocking…",
  waiting: "Waiting for an answer",
  request: "Wants to talk",
  expired: "Expired",
};

export function presence(c) {
  if (c.state !== "active") return states[c.state];
  if (c.parked) return "Parked";
  if (c.present) return "Online";
  return c.lastHeard ? `Last heard ${day(c.lastHeard).replace("Today", "today")}, ${clock(c.lastHeard)}` : "Not heard from yet";
}

export function preview(c) {
  if (c.dismissible) return "Needs your attention";
  const last = c.last && (c.last.mine ? "You: " : "") + c.last.text.slice(0, 120);
  if (c.state !== "active" || !last) return presence(c);
  return c.parked ? "Parked · " + last : last;
}

// stages explain each state before a conversation is under way.
const stages = {
  invited: ["Hand over this invitation", "In person is best: sending it by mail or chat shows that you two know each other. It works once, and you meet when you are both online."],
  joining: ["Waiting to meet", "You meet when you are both online. If they are and nothing happens, the invitation may have been used already: ask for a new one."],
  knocking: ["Knocking…", "Your knock goes out in a coming round, and looks like any other packet. You can write your message now."],
  waiting: ["Your knock is out", "Someone at the desk has to accept it, which may take hours or days. Leave deaddrop running. What you write now goes out once they answer."],
  request: ["Someone has knocked", "You know nothing about them yet. If you accept, they get a free line, and what they wrote arrives once you are both online."],
};

export function stage(c) {
  if (c.state === "waiting" && c.problem) return ["Your knock may not have arrived", "If the desk does not answer, knock again."];
  return stages[c.state] ?? ["", ""];
}

// notice says why messages are not moving, if they are not.
export function notice(c, status, waiting) {
  if (c.problem) return c.problem;
  if (c.state === "request" || c.state === "expired") return "";
  if (c.parked) return "This conversation is parked: it has no line, so nothing comes or goes.";
  if (!waiting) return "";
  if (lastRound(status) || c.state !== "active" || c.present || status.state !== "connected") return lastRound(status);
  return "They are not online now. Both of you must be, so your message waits here. Leave deaddrop running.";
}

// progress is the line under a message. moving says that both ends are online.
export function progress(m, moving) {
  const share = `${Math.floor((100 * m.sent) / (m.total || 1))}%`;
  const left = m.left ? ` · about ${span(seconds(m.left))} left` : "";
  if (m.state === "sending") return moving ? `Sending ${share}${left}` : `Waiting at ${share}`;
  if (m.state === "queued") return moving ? `Queued${left}` : "Queued";
  const expires = m.expires ? ` · disappears ${when(m.expires)}` : "";
  if (m.state === "failed") return `${clock(m.at)}${expires} · Failed: it will not be delivered`;
  return clock(m.at) + expires + (m.mine ? " · Delivered" : "");
}

// news is what a screen reader should say of a change in one contact.
export function news(was, c, isOpen) {
  if (!was) return c.state === "request" ? "Someone has knocked." : "";
  if (c.dismissible && !was.dismissible) return `${c.name}: ${c.problem}`;
  if (c.last && !c.last.mine && c.last.number > (was.last?.number ?? 0)) {
    return isOpen ? `${c.name}: ${c.last.text}` : `New message from ${c.name}.`;
  }
  if (c.last?.state === "delivered" && was.last?.number === c.last.number && was.last.state !== "delivered") {
    return `Delivered to ${c.name}.`;
  }
  return was.state !== c.state ? `${c.name}: ${presence(c)}.` : "";
}
