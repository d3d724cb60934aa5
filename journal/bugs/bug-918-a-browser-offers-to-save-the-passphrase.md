# Bug 918: a browser's own records can show a source

**Open.**

**Found by** an independent tester, a model, in [the attack on the site](../site-attacked.md).

**How it shows.** A browser offers to save the passphrase, and remembers a refusal too. Only a source types one.

**What was tried.** A small page with the site's kind of form was submitted in headless Chromium, whose password manager logs what it does. That browser never showed the offer itself, so the log is all the evidence.

| the field | the log |
|---|---|
| `type=password`, with `autocomplete` set to `off`, `one-time-code` or `cc-csc` | takes it for a password, and keeps it provisionally |
| `type=text`, masked by `-webkit-text-security` | "DROP the password" |

**Why it stays open.** The second would probably end the offer. But a password field is also what tells a phone's keyboard not to learn or upload what is typed, and a screen reader not to speak it. So that change could trade a mark for the passphrase itself, and nobody could check it on a phone. A page cannot change Chromium's score of how much was typed.

**Test.** None, since the offer is outside the page.
