// Sending and saving files. The server converts a file and answers with the result; this page shows those
// bytes, and sends the same bytes back. A received file is never shown: it is only handed to the browser
// as a download, under a name that the server chose.

import { $, $$, clone, complain, put, reconcile, saveFile } from "./dom.js";
import { fromProgram, t } from "./language.js";
import { model, send, tell } from "./model.js";
import * as words from "./words.js";

const dialog = $("dialog#files");
const form = $("form", dialog);
const fields = form.elements;
const canvas = $("canvas", dialog);
const whole = [0, 0, 100, 100]; // a box is its left, top, right and bottom edges, in per cent of the whole picture

let conversation = "";
let source = null; // the chosen file's name and content
let edits = []; // each is a tool and its box
let scale = ""; // the user's choice, which may not be on offer after an edit
let converted = null; // the server's answer for exactly the present choices, or null while there is none
let requests = 0; // counts the changes of choice, so that a late answer is dropped
let bitmap = null; // of the picture on show
let frame = whole; // the part of the whole picture that is on show, which lags behind a new crop
let dragFrom = null;
let dragEnded = null; // a promise
let saving = null; // the file of the dialog "save"

const decode = base64 => Uint8Array.from(atob(base64), character => character.charCodeAt(0));
const path = (id, verb) => `contacts/${encodeURIComponent(id)}/${verb}`;
const crop = () => edits.findLast(edit => edit.tool === "crop")?.box ?? whole;
const chosen = () => converted?.files.find(f => !f.scale || f.scale === scale) ?? converted?.files.find(f => f.scale === converted.scale);
/** @returns {string} why the picture on show, which can still be cropped, is not sent unless the user chooses its size */
const refusal = () => (chosen()?.scale === scale ? "" : converted.refusal ?? "");

export async function fetchFile(id, number) {
  const { name, warning = "", data } = await send(path(id, "peek"), { number });
  return { id, number, name, warning, bytes: decode(data) };
}

/**
 * keepFile hands a file from fetchFile to the browser, and only then has it counted as saved.
 * @param {{id: string, number: number, name: string, bytes: Uint8Array}} file
 */
export async function keepFile({ id, number, name, bytes }) {
  saveFile(name, bytes);
  await tell(id, "saved", { number });
}

export const fileDialogs = {
  files: {
    fill(_, c) {
      forget();
      conversation = c.id;
    },
    async submit(_, c) {
      const file = chosen();
      if (!file?.data || $("#send-file").disabled) throw new Error(t("Wait until the preview is ready."));
      if (file.scale && fields.box.value.trim()) {
        fields.box.closest("details").open = true;
        fields.box.focus();
        throw new Error(t("The box that you typed is not applied yet. Press Apply, or empty its field."));
      }
      await tell(c.id, "sendfile", { name: file.name, type: file.type, data: file.data });
      $("#scroll").scrollTop = 0;
    },
  },

  save: {
    async fill({ number }, c) {
      saving = null;
      put($("#save-name"), "");
      put($("#save-warning"), "");
      const file = await fetchFile(c.id, +number.value);
      if (!model.state) return;
      saving = file;
      put($("#save-name"), t("It is saved as {name}, whatever its sender called it.", file));
      put($("#save-warning"), fromProgram(file.warning));
    },
    async submit() {
      if (saving) await keepFile(saving);
    },
  },

  refuse: { submit: (_, c) => tell(c.id, "refuse") },
};

// withdraw makes sure that nothing can be sent until there is a preview of the present choices.
function withdraw() {
  converted = null;
  $("#send-file").disabled = true;
  put($("#file-state"), "");
  return ++requests;
}

function forget() {
  withdraw();
  source = null;
  edits = [];
  scale = "";
  hidePreview();
  $("#original-field").hidden = true;
  $("#original-caution").hidden = true;
}

function hidePreview() {
  bitmap = null;
  dragEnded = null;
  canvas.width = 0;
  put($("#file-text"), "");
  $("#file-text").hidden = true;
  $("#file-picture").hidden = true;
  $("#file-notes").replaceChildren();
}

async function choose() {
  forget();
  const request = requests;
  const [file] = fields.file.files;
  fields.original.checked = false;
  fields.grey.checked = false;
  complain(form, "");
  if (!file) return;
  if (file.size > model.setup.maxInput) return complain(form, t("The file is larger than {n} MiB, which is the limit.", { n: model.setup.maxInput / 2 ** 20 }));

  // A request fails if its file changes on the disk, and the page would take that for the end of deaddrop.
  const content = await file.arrayBuffer().catch(() => null);
  if (request !== requests) return;
  if (!content) return complain(form, t("The browser could not read the file."));
  source = { name: file.name, content };
  $("#original-field").hidden = false;
  await convert();
}

async function convert() {
  if (!source) return;
  const request = withdraw();
  const original = fields.original.checked;
  const blackOut = edits.filter(edit => edit.tool === "blackOut").map(edit => edit.box.join());
  const options = original ? { original } : { grey: fields.grey.checked, crop: crop() === whole ? undefined : crop().join(), blackOut };
  $("#original-caution").hidden = !original;
  if (original) hidePreview();
  complain(form, "");
  put($("#file-state"), t("Preparing what will be sent…"));

  try {
    const answer = await send(path(conversation, "convert"), new Blob([JSON.stringify({ name: source.name, ...options }), source.content]));
    if (request !== requests) return;
    converted = answer;
    await show();
  } catch (error) {
    if (request !== requests) return;
    withdraw();
    complain(form, error.message);
  }
}

async function show() {
  const file = chosen();
  if (!file) return;
  $("#send-file").disabled = true;
  const picture = file.scale && file.data ? await createImageBitmap(new Blob([decode(file.data)])) : null;
  await dragEnded; // a box is drawn on one picture, and makes this one outdated
  if (file !== chosen()) return;

  bitmap = picture;
  frame = crop();
  paint();
  $("#file-picture").hidden = !file.scale;
  $("#undo").disabled = !edits.length;
  const isText = file.type.startsWith("text/") && !!file.data;
  $("#file-text").hidden = !isText;
  put($("#file-text"), isText ? new TextDecoder("utf-8", { ignoreBOM: true }).decode(decode(file.data)) : "");
  complain(form, fromProgram(file.refusal ?? refusal()));
  $("#send-file").disabled = !file.data || !!refusal();
  drawFileDialog();
}

// drawFileDialog draws the parts that depend on the language.
export function drawFileDialog() {
  const file = chosen();
  if (!file) return;
  drawScales();
  const notes = fields.original.checked ? [] : converted.notes ?? [];
  reconcile($("#file-notes"), notes, note => note, () => document.createElement("p"), (line, note) => put(line, fromProgram(note)));
  put($("#file-state"), file.data && !refusal() ? t("This is sent as {name}: {cost}, while you are both online.", { name: file.name, cost: cost(file) }) : "");
}

const cost = f => t("{size}, about {time}", { size: words.size(0.75 * f.data.length), time: words.span(words.seconds(f.time)) });

function drawScales() {
  const names = { small: t("Small"), medium: t("Medium"), large: t("Large"), page: t("Page, mostly black and white") };
  reconcile($("#scales"), converted.files.filter(f => f.scale), f => f.scale, () => clone("#choice"), (row, f) => {
    Object.assign($("input", row), { type: "radio", name: "scale", value: f.scale, checked: f === chosen() && !refusal() });
    put($("b", row), names[f.scale]);
    put($("span", row), `${f.width} × ${f.height} · ${f.data ? cost(f) : t("too large")}`);
  });
}

// paint draws the picture, and a box in per cent of it if one is being dragged.
function paint(box) {
  Object.assign(canvas, { width: bitmap?.width ?? 0, height: bitmap?.height ?? 0 });
  if (!bitmap) return;
  const pen = canvas.getContext("2d");
  pen.drawImage(bitmap, 0, 0);
  if (!box) return;
  const [left, top, right, bottom] = box.map((edge, i) => (edge / 100) * (i % 2 ? canvas.height : canvas.width));
  Object.assign(pen, { fillStyle: fields.tool.value === "crop" ? "#fff4" : "#000a", strokeStyle: "#fff", lineWidth: canvas.width / 300 });
  pen.fillRect(left, top, right - left, bottom - top);
  pen.strokeRect(left, top, right - left, bottom - top);
}

// edit applies the chosen tool to a box in per cent of the picture on show, which may be cropped already.
function edit(box) {
  const inWhole = box.map((edge, i) => Math.min(100, frame[i % 2] + (edge / 100) * (frame[2 + (i % 2)] - frame[i % 2])));
  edits.push({ tool: fields.tool.value, box: inWhole });
  convert();
}

function pointOf(event) {
  const { left, top, width, height } = canvas.getBoundingClientRect();
  return [(event.clientX - left) / width, (event.clientY - top) / height].map(share => 100 * Math.min(1, Math.max(0, share)));
}

function dragged(event) {
  const [[x0, y0], [x1, y1]] = [dragFrom, pointOf(event)];
  return [Math.min(x0, x1), Math.min(y0, y1), Math.max(x0, x1), Math.max(y0, y1)];
}

const isBox = box => box.length === 4 && box.every(edge => edge >= 0 && edge <= 100) && box[0] < box[2] && box[1] < box[3];

canvas.addEventListener("pointerdown", event => {
  dragFrom = pointOf(event);
  canvas.setPointerCapture(event.pointerId);
  dragEnded = new Promise(resume => canvas.addEventListener("lostpointercapture", resume, { once: true }));
});
canvas.addEventListener("pointermove", event => dragFrom && paint(dragged(event)));
for (const type of ["pointerup", "pointercancel"]) {
  canvas.addEventListener(type, event => {
    const box = dragFrom && type === "pointerup" && dragged(event);
    dragFrom = null;
    if (box && isBox(box)) edit(box);
    else paint();
  });
}

function applyTypedBox() {
  const box = fields.box.value.trim().split(/[\s,;]+/).map(Number);
  if (!isBox(box)) return complain(form, t("Give four numbers from 0 to 100, such as 10, 20, 60, 45."));
  fields.box.value = "";
  edit(box);
}

$("#apply-box").addEventListener("click", applyTypedBox);
// Enter in a field would otherwise send the picture before the box is applied.
for (const field of $$("input:not([type=file])", form)) {
  field.addEventListener("keydown", event => {
    if (event.key !== "Enter") return;
    event.preventDefault();
    if (field === fields.box) applyTypedBox();
  });
}
$("#undo").addEventListener("click", () => {
  edits.pop();
  convert();
});
$("#scales").addEventListener("change", event => {
  scale = event.target.value;
  show();
});
fields.file.addEventListener("change", choose);
fields.grey.addEventListener("change", convert);
fields.original.addEventListener("change", convert);
dialog.addEventListener("close", () => dialog.open || forget());
$("dialog#save").addEventListener("close", event => event.target.open || (saving = null));
