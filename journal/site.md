# The readers' site

## The problem

A [reader](readers.md) and a [vault](vaults.md) existed as Go packages, but a source still needed a computer. The site puts both in a phone's browser. Its hard requirement is that
neither its host, nor an observer of the link, nor one copy of its storage can tell a source from a reader.

## Choices

| question | chosen | rejected |
|---|---|---|
| How many programs? | One, which both Workers run. Every visitor must download the vault's code anyway. | Two would share nothing: a bare line was 2.05 MB, and the messenger 3.25 MB. |
| When does the vault's Worker start? | On demand, from a compiled module and a Blob, so it makes no request. Locking ends it, which frees its keys and Argon2id's memory. A Blob also inherits the page's policy, which a static host may not send as a header. | A script's URL would be fetched again whenever the cache had lost it. Starting it for everybody would nearly double a reader's memory. |
| How is the program compiled? | From bytes. | Chromium documents that it stores a streamed module's optimised code on disk, and it optimises only hot functions, such as Argon2id. That leak was reasoned, and not tried. |
| Where is the storage? | One file for each record in the origin private file system (OPFS), overwritten in place. | IndexedDB keeps old values in a log. |
| What does a second tab do? | It waits for a Web Lock, says so, and takes over. | Stealing the lock would let a frozen tab wake up beside the thief. |
| Is there a service worker? | No. A folder named by its hash lets the HTTP cache keep the bundle, and Chromium calls the page installable without one. | It would be more code that outlives a visit, and its host could replace it all the same. |
| How does the command get the program? | It runs `go build` in the source. | Embedding needs a step before `go build`, or 17 MB in the repository for each change. |
| How is it compressed? | Brotli at level 11: 3.27 MB in 77 s. | Level 10 gave 3.41 MB in 34 s, which left no room under 3.5 MB, and level 9 gave 3.76 MB in 5 s. |
| How does `dev` get a browser past its own certificates? | Its server relays the WebSockets, and appends three lines to the Workers' script. It compiles at the first visit, so that its other users do not wait. | A setting for a relay would ship a way to join all three positions' links. |
| What drives the tests? | One small client for Chromium's and Firefox's protocols, in Go, beside the real desk and nodes. | chromedp cannot drive Firefox, and Puppeteer would put half of each test in Node.js. |

The site shares the messenger's Spanish catalogue and three of its scripts, so the program's errors are translated once.
