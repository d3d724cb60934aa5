// A source's dialogs for reaching a desk that has given it no line. Each shows what it costs before
// anything is sent. dialogs.js describes their form.

import { $, put, readFile } from "./dom.js";
import { t } from "./language.js";
import { model, send, tell } from "./model.js";
import { describeCost } from "./tip.js";

let offer = null; // the request whose cost is on show

async function price(wish, c) {
  offer = null;
  put($("#post-cost"), "");
  $("#post-button").disabled = true;
  const cost = await send(`contacts/${encodeURIComponent(c.id)}/postcost`, wish);
  if (!model.state) return;

  offer = { ...wish, knocks: cost.mostKnocks };
  $("#post-button").disabled = false;
  put($("#post-cost"), [
    describeCost(cost),
    cost.renews && !wish.renew && t("That includes renewing this conversation's keys, which is due."),
    cost.addition && t("Once the newsroom has answered, a message costs far less."),
  ].filter(Boolean).join(" "));
}

function purpose({ number, renew }) {
  if (renew) return [t("Renew the keys?"), t("That shuts out anyone who only listens with an old copy of your store, or of the newsroom's. Earlier backups cannot continue the conversation afterwards.")];
  if (!number) return [t("Confirm what you have received?"), t("This tells the newsroom which answers you have, so that it can send the next ones. Any message that you post does that too.")];
  return [t("Post this message?"), t("The newsroom is not online for you now. A posted message reaches it anyway, and uses some of your privacy budget. If you do not post it, it waits here until the newsroom comes online for you, which may never happen.")];
}

// withdrawStaleOffer closes the dialog of a post once its message goes, or has gone, by another way.
export function withdrawStaleOffer(c, messages) {
  const offered = $("#post").open && messages.find(m => m.number === offer?.number);
  if (offered && (c.present || offered.state !== "queued")) $("#post").close();
}

export const postDialogs = {
  reknock: {
    async fill(_, c) {
      put($("#reknock-cost"), "");
      if (!c.tip) return;
      const cost = await send(`contacts/${encodeURIComponent(c.id)}/knockcost`);
      if (model.state && cost.tip) put($("#reknock-cost"), `${t("This posts your tip once more. The newsroom is shown it only once.")} ${describeCost(cost)}`);
    },
    submit: (_, c) => tell(c.id, "knock"),
  },

  post: {
    fill(fields, c) {
      const wish = { number: +fields.number.value, renew: !!fields.renew.value };
      const [title, text] = purpose(wish);
      put($("#post h2"), title);
      put($("#post-purpose"), text);
      $("#post-caution").hidden = !c.offline?.blockMissing;
      return price(wish, c);
    },
    async submit({ number, renew }, c) {
      try {
        await tell(c.id, "post", offer);
      } catch (error) {
        await price({ number: +number, renew: !!renew }, c); // the cost may have changed
        throw error;
      }
    },
  },

  reconnect: {
    async fill() {
      put($("#reconnect-cost"), "");
      const cost = await send("reconnectcost");
      if (model.state) put($("#reconnect-cost"), describeCost(cost));
    },
    async submit({ file }, c) {
      const { id } = await tell(c.id, "reconnect", { card: await readFile(file) });
      return { conversation: id };
    },
  },
};
