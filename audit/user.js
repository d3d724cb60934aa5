// One step of a visitor of the readers' site, who returns what the page shows. A source sends a brief tip,
// writes back once to each answer, and does as the page advises. It begins nothing new without a text.
async ({ source, hasVault, passphrase, text }) => {
  const all = selector => [...document.querySelectorAll(selector)];
  const shown = selector => all(selector).find(e => e.checkVisibility() && !e.disabled && !e.closest("[aria-busy]"));
  const press = selector => shown(selector)?.click();
  const fill = (selector, value) => {
    const field = shown(selector);
    field.value = value;
    field.dispatchEvent(new Event("input", { bubbles: true }));
  };
  const texts = items => items.map(item => item.querySelector(".text").textContent);
  const fate = item => item.querySelector(".meta").textContent;

  const sight = { running: !!document.querySelector("#switch")?.textContent && !document.querySelector("#begin").disabled };
  if (!sight.running) return sight;
  sight.everything = document.body.innerText;
  const files = [];
  for await (const [name, handle] of await navigator.storage.getDirectory()) files.push(`${name}: ${(await handle.getFile()).size}`);
  sight.storage = files.sort().join(", ");
  if (!source) return sight;

  sight.unlocked = !!shown("#tip, #conversations");
  sight.mine = texts(all(".mine"));
  sight.saved = texts(all(".mine").filter(item => !fate(item).startsWith("Not saved")));
  sight.delivered = texts(all(".mine").filter(item => fate(item).startsWith("Delivered")));
  sight.theirs = texts(all(".theirs"));

  if (shown("#home")) {
    press(hasVault ? "#return" : "#begin");
  } else if (shown("#open .error")?.textContent) {
    sight.refused = true;
    press("#open [data-show=home]");
  } else if (shown("#open input")) {
    fill("#open input", passphrase);
    press("#open .primary");
  } else if (shown("#create input")) {
    fill("#create [name=passphrase]", passphrase);
    fill("#create [name=again]", passphrase);
    shown("#create [name=replace]").checked = true;
    press("#create .primary");
  } else if (shown("#tip textarea") && text) {
    fill("#tip textarea", text);
    press("#tip [value=brief]");
    press("#tip .primary");
    sight.wrote = true;
  } else if (shown("#confirm")) {
    press("#agree");
  } else if (shown(".problem")?.textContent && shown("[value=again]")) {
    press("[value=again]");
  } else if (shown("li button")) {
    press("li button");
  } else if (shown("[value=post]") && text && all(".theirs").length >= all(".mine").length && !shown(".stage")?.textContent.includes("Keep this page open")) {
    fill("article textarea", text);
    press("[value=post]");
    sight.wrote = true;
  }
  return sight;
}
