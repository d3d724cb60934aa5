# The readers' site and the vault under attack

**The problem.** [The site](site.md) and [the vault](vaults.md) must not let a source be told from a reader, lose a tip that was confirmed, or run a desk's text. A model that wrote neither read both before they were merged.
It ran no browser, so the only experiments are their own tests.

## What it found

| finding | result |
|---|---|
| **One copy of the storage cleared most readers.** A vault names the desk whose block it reads. A reader's was drawn from all listed desks, and a source's was always one of the site's. With ten desks and one card, nine readers in ten could not be sources. | Fixed: both choose among the site's desks. With several cards, a copy still shows which one its owner could have written to. |
| **A message could be shown as saved when it was not.** Unlocking marked all messages as saved, also after *Lock now* or while the storage failed. | Fixed. |
| **The browser keeps records of its own.** It offers to save a passphrase, remembers a refusal, and Chromium scores typing on each site. | Not fixed. [The guide](../docs/readers.md#sending-a-tip-from-it) says so. |
| A browser may evict the storage. Asking it not to could show a source. | The page warns before a vault is made. |

## What held

| question | why |
|---|---|
| Does the link show a source? | No packet waits for the vault. Its knock takes an idle onion's place, no row causes traffic, and unlocking fetches nothing. The reader's thread does copy a handover and each answer outside the traffic gate. We did not measure whether a gateway can time that. |
| Does one copy of the storage? | Its names, sizes and dates are the same, and its bytes look random, with [the listed exceptions](../docs/privacy.md#readers-brief-tips-and-short-visits). |
| Can a confirmed tip be lost? | A state counts as saved only once both copies have it, and no knock leaves before that. A storage that cannot be read stops the reader, and a wrong passphrase replaces nothing. If both copies are damaged, an unused vault silently takes their place, which a source sees as a wrong passphrase. |
| Can a desk's answer run as a script? | Text enters the page only through `textContent`. The policy demands Trusted Types and allows no inline script. |
