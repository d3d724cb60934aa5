// Translation, in the manner of gettext: the English text is the key into each language's message
// catalogue. Text comes from three places: index.html, calls of t, and the Go program.
//
// To add a language, copy es.js, list it below, and add an option to the "languages" template in
// index.html. TestCataloguesAreComplete names whatever a catalogue lacks.

import es from "./es.js";

const catalogues = { en: { caveat: "", page: {}, program: {} }, es };
const translatedAttributes = ["placeholder", "title", "alt", "aria-label"];

export let language = ""; // a key of catalogues, once useLanguage has run
export let locale = []; // for Intl: the browser's own variant of the language, if it has one
let catalogue = catalogues.en;
let plurals = new Intl.PluralRules("en");
let patterns = [];
let fixedTexts; // the text nodes and attributes of index.html, with their English

export const caveat = () => catalogue.caveat;

// t translates a text, and fills in its {placeholders}. A text with a bar has a singular and a
// plural form, and values.n chooses between them.
export function t(english, values = {}) {
  const forms = (catalogue.page[english] ?? english).split("|");
  const form = plurals.select(values.n ?? 1) === "one" ? forms[0] : forms.at(-1);
  return form.replace(/\{(\w+)\}/g, (_, name) => values[name].toLocaleString(locale));
}

export const amount = (n, unit) => n.toLocaleString(locale, { style: "unit", unit, unitDisplay: "long" });

// fromProgram translates an error or a notice from the Go program. Those are joined from several
// sentences and causes, so each known one is replaced wherever it occurs. The rest stays English.
export function fromProgram(text) {
  if (language === "en") return text;
  for (const [pattern, translation] of patterns) text = text.replace(pattern, translation);
  return text.replace(/(\d+(?:,\d{3})*) (year|day|hour|minute|second)s?\b|\d+(?:,\d{3})+/g, (whole, n = whole, unit) => {
    const value = +n.replaceAll(",", ""); // in many languages a comma would begin a fraction
    return unit ? amount(value, unit) : value.toLocaleString(locale);
  });
}

// compile turns each %s of the program's texts into a group. The longest texts come first,
// because a short one may be part of a long one.
function compile(program) {
  return Object.entries(program).sort(([a], [b]) => b.length - a.length).map(([english, translation]) => {
    const pattern = english.replace(/[.*+?^${}()|[\]\\]/g, "\\$&").replace(/^%s/, "(\\S+)").replaceAll("%s", "(.+?)");
    let group = 0;
    return [new RegExp(pattern, "g"), translation.replaceAll("%s", () => `$${++group}`)];
  });
}

function findFixedTexts(root) {
  const nodes = [];
  for (const element of root.querySelectorAll("*")) {
    if (element.content instanceof DocumentFragment) nodes.push(...findFixedTexts(element.content));
    nodes.push(...[...element.childNodes].filter(node => node.nodeType === Node.TEXT_NODE));
    nodes.push(...translatedAttributes.map(name => element.getAttributeNode(name)).filter(Boolean));
  }
  return nodes;
}

// useLanguage switches to the wanted language, or else to the first of the browser's that has a
// catalogue, and reports whether that is a change. The first call must come before the document
// holds any message, so that no message is taken for the page's own text.
export function useLanguage(wanted) {
  const base = tag => tag.split("-")[0];
  const chosen = [wanted, ...navigator.languages].map(base).find(tag => Object.hasOwn(catalogues, tag)) ?? "en";
  if (chosen === language) return false;

  language = chosen;
  locale = navigator.languages.find(tag => /^[a-z]+(-[A-Z]{2})?$/.test(tag) && base(tag) === chosen) ?? chosen;
  catalogue = catalogues[chosen];
  plurals = new Intl.PluralRules(chosen);
  patterns = compile(catalogue.program);

  document.documentElement.lang = chosen;
  fixedTexts ??= findFixedTexts(document.body).map(node => [node, node.nodeValue]).filter(([, english]) => english.trim());
  for (const [node, english] of fixedTexts) {
    node.nodeValue = english.replace(english.trim(), key => catalogue.page[key] ?? key);
  }
  return true;
}
