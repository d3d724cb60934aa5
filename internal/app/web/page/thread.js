// The open conversation: how far it has come, its messages, and the composer.

import { $, clone, complain, onSubmit, paintAvatar, put, reconcile } from "./dom.js";
import { current, model, tell } from "./model.js";
import * as words from "./words.js";

const composer = $("#composer");
const field = $("textarea", composer);
const drafts = new Map();
let shown = ""; // the conversation that the composer's text is for
let marking = false;

export function drawThread() {
  const c = current();
  const arrived = shown !== (c?.id ?? "");
  if (arrived) switchTo(c?.id ?? "");
  if (!c) return;
  const messages = model.loaded === c.id ? model.state.messages : [];
  const { status } = model.state;

  paintAvatar($("#face"), c);
  put($("#name"), c.name);
  put($("#presence"), [
    words.presence(c),
    c.verified && "Verified",
    c.expiry && `Disappears after ${words.span(words.seconds(c.expiry))}`,
  ].filter(Boolean).join(" · "));
  drawStage(c);
  const moving = c.present && !c.parked && !model.gone && ["connected", "slow"].includes(status.state);
  reconcile($("#messages"), messages, m => m.number, () => clone("#bubble"),
    (item, m, i) => drawBubble(item, m, messages[i - 1], c, moving));

  const notice = words.notice(c, status, messages.some(m => ["queued", "sending"].includes(m.state)));
  put($("#notice-text"), notice);
  $("#notice").hidden = !notice;
  $("#dismiss").hidden = !c.dismissible;
  const accepted = composer.hidden && c.state === "active";
  composer.hidden = c.state === "request" || c.state === "expired";
  $("#resume").hidden = !c.parked || composer.hidden;

  if (arrived || accepted) {
    fit();
    $("#scroll").scrollTop = c.last ? 0 : -$("#scroll").scrollHeight;
    (composer.hidden ? $("#name") : field).focus();
  }
  if (c.unread && messages.length && !document.hidden && !marking) {
    marking = true;
    tell(c.id, "read", { number: messages.at(-1).number }).catch(() => {}).finally(() => (marking = false));
  }
}

function switchTo(id) {
  drafts.set(shown, field.value);
  shown = id;
  field.value = drafts.get(id) ?? "";
  $("#messages").replaceChildren();
  $("#request").reset();
  complain($("#request"), "");
  complain(composer, "");
}

function drawStage(c) {
  const [title, text] = words.stage(c);
  $("#stage").hidden = !title;
  put($("#stage-title"), title);
  put($("#stage-text"), text);
  $("#request").hidden = c.state !== "request";
  $("#knock-again").hidden = c.state !== "waiting";
  $("#invitation").hidden = !c.invitation;
  put($("#invitation-text"), c.invitation ?? "");
  const picture = `api/contacts/${encodeURIComponent(c.id)}/qr`;
  if (!c.invitation) $("#qr").removeAttribute("src");
  else if ($("#qr").getAttribute("src") !== picture) $("#qr").src = picture;
}

function drawBubble(item, m, before, c, moving) {
  item.className = `${m.mine ? "mine" : "theirs"} ${m.state}`;
  put($(".day", item), before && words.day(before.at) === words.day(m.at) ? "" : words.day(m.at));
  put($(".who", item), m.mine ? "You:" : `${c.name}:`);
  put($(".text", item), m.text);
  put($(".meta span", item), words.progress(m, moving));
  $("use", item).setAttribute("href", { delivered: "#i-check", failed: "#i-close" }[m.state] ?? "#i-clock");
  Object.assign($("progress", item), { hidden: m.state !== "sending", max: m.total || 1, value: m.sent });
}

// fit grows the field with its text, and says what the text will cost.
function fit() {
  field.style.height = "auto";
  field.style.height = `${field.scrollHeight}px`;
  const { maxMessage, bytesPerRound } = model.setup;
  const size = new TextEncoder().encode(field.value).length;
  const time = words.span(Math.ceil(size / bytesPerRound) * words.seconds(model.state.period));
  const over = size - maxMessage;
  put($("#cost"), over > 0 ? `Too long by ${words.counted(over, "byte")}. Send it in parts.` : size ? `About ${time} to send` : "");
  $("#cost").classList.toggle("over", over > 0);
}

field.addEventListener("input", fit);

field.addEventListener("keydown", event => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
  event.preventDefault();
  composer.requestSubmit();
});

// The text leaves the field only once it is in the store.
onSubmit(composer, async () => {
  const [id, text] = [shown, field.value];
  if (!text.trim()) return;
  await tell(id, "send", { text });
  drafts.delete(id);
  if (id !== shown) return;
  if (field.value.startsWith(text)) field.value = field.value.slice(text.length);
  fit();
  $("#scroll").scrollTop = 0;
});

$("#dismiss").addEventListener("click", () => {
  tell(shown, "dismiss").catch(error => complain(composer, error.message));
  field.focus(); // the button is about to be hidden
});

onSubmit($("#request"), ({ name }) => tell(shown, "accept", { name }));
