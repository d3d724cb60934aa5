// The settings, and the dialogs about the store as a whole. dialogs.js describes their form.

import { $, $$, clone, complain, put, reconcile, saveFile } from "./dom.js";
import { t } from "./language.js";
import { end, lock, model, post, prefer, send, sendOnce } from "./model.js";
import { requireSame } from "./start.js";
import * as words from "./words.js";

export const settingsDialogs = {
  settings: {
    fill(fields) {
      const { lines, freeLines, err } = model.state.status;
      const { journalist, preferences } = model.setup;
      put($("#signed-in"), journalist ? t("You are using this desk as {name}.", { name: journalist }) : "");
      put($("#why-offline"), err ? t("Why there is no connection: {reason}", { reason: err }) : "");
      for (const used of $$(".lines-used")) put(used, t("{used} of {lines} in use", { used: lines - freeLines, lines }));
      fields.notify.checked = preferences.notify;
      fields.language.value = document.documentElement.lang;
    },
  },

  lines: {
    fill(fields) {
      fields.lines.value = model.state.status.lines;
    },
    submit: ({ lines }) => post("lines", { lines: +lines }),
  },

  passphrase: {
    async submit({ passphrase, next, again }) {
      requireSame(next, again);
      await sendOnce("passphrase", { passphrase, next });
      return { next: "changed" };
    },
  },
  changed: {},

  backup: {
    async submit({ passphrase }) {
      const backup = await send("backup", { passphrase });
      saveFile(`${new Date().toISOString().slice(0, 10)}.backup`, backup);
      const n = Number(backup.headers.get("Left-Out"));
      if (!n || !model.state) return;
      put($("#left-out-title"), t("The backup leaves out {n} message|The backup leaves out {n} messages", { n }));
      return { next: "left-out" };
    },
  },
  "left-out": {},

  restore: {
    async submit({ passphrase, backup, direct }) {
      // An upload that fails stops the page, so check first that the file can be sent.
      if (backup.size > model.setup.maxBackup) throw new Error(t("This file is larger than any deaddrop backup."));
      await backup.slice(0, 1).arrayBuffer();
      await post("restore", new Blob([JSON.stringify({ passphrase, direct: !!direct }), backup]));
    },
  },

  journalists: {
    async submit({ name }) {
      const { token } = await post("journalists/add", { name });
      if (!model.state) return; // the page has been locked meanwhile, and this address would still open the desk
      put($("#access-title"), t("The address for {name}", { name }));
      put($("#access-text"), new URL(`../${token}/`, document.baseURI).href);
      return { next: "access" };
    },
  },
  access: {},

  revoke: {
    fill(fields) {
      put($("#revoke-title"), t("Revoke the access of {name}?", { name: fields.name.value }));
    },
    async submit({ name }) {
      await post("journalists/revoke", { name });
      return { next: "journalists" };
    },
  },

  wipe: {
    async submit() {
      await send("wipe");
      end("wiped");
    },
  },
};

export function drawJournalists() {
  const active = model.state.journalists.filter(j => !j.revoked);
  reconcile($("#journalist-list"), active, j => j.name, () => clone("#journalist"), (row, { name, added }) => {
    put($("b", row), name);
    put($("span", row), t("since {date}", { date: words.date(added) }));
    $("button", row).dataset.name = name;
  });
}

$("#access").addEventListener("close", () => put($("#access-text"), ""));

for (const button of $$("[data-lock]")) button.addEventListener("click", lock);

for (const choice of $$("select[name=language]")) {
  choice.append(...$("#languages").content.cloneNode(true).children);
  choice.addEventListener("change", () => {
    prefer({ language: choice.value }).catch(() => {});
    if (model.state) settingsDialogs.settings.fill($("#settings form").elements);
  });
}

$("#settings [name=notify]").addEventListener("change", async ({ target }) => {
  complain(target.form, "");
  if (target.checked && (await window.Notification?.requestPermission()) !== "granted") {
    target.checked = false;
    complain(target.form, t("The browser does not allow notifications from this page."));
  }
  prefer({ notify: target.checked }).catch(() => {});
});
