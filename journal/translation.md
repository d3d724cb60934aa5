# Translating the page

**Problem.** The page spoke English only, and about a third of what it can say comes from Go: errors, and notices about restores and damage. Those are the sentences that a source most needs to understand.

| option | against it |
|---|---|
| a key for each text, with an English catalogue | The HTML and the scripts stop being readable, and a text and its use drift apart. |
| codes in place of sentences in the Go API | `problem` and `error` are sentences by contract, for scripts and for programs that use the `messenger` package. |
| translate in Go | Each journalist has their own language, and a `Contact` is built without knowing who will read it. |
| **the English text is the key, as in gettext** | Changing an English sentence means changing its entry. |

These were weighed, and only the last was built. The page replaces its own texts by exact match. Go's sentences arrive joined, as in "this card cannot be used: it is for another network", so each known sentence is replaced
wherever it occurs, the longest first. Whatever is unknown, such as an error from the operating system or from the configuration parser, stays in English.

`TestCataloguesAreComplete` finds the texts in the HTML, the scripts and the Go source, and fails on a missing entry, an unused one, or different placeholders. It takes every Go string of four words or more for a sentence, so five shorter or assembled ones are listed by hand.

No native speaker has checked the Spanish, and the page says so beside the language menu. The command line is in English only.

## What looking found

`go test -tags cluster,full ./internal/app/web -shots DIR -axe axe.min.js` takes each screen wide and narrow, in both languages, and runs axe-core on each.

- A desk's name was cut off beside the new lock button. It now wraps.
- In Spanish at phone size, two banners took a fifth of the screen. They are smaller there.
- The composer's estimate stayed in English after a change of language, because it was drawn only on typing.
- axe-core found one fault, a role that a form may not have, on the desk's filter. After that it found none on 50 screens.
- At phone size a fingerprint left one group of digits alone on a second line.
- A suggested passphrase left the old error and the old second field in place.
