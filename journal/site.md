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

## What was run

`test/site` ran in Chromium 156 and Firefox 153, without a window, at 360 by 640 pixels. The browsers and 26 nodes shared three cores of a busy server, over loopback.
The tests press buttons and insert text by script. Nothing was run on a phone, in WebKit, in a WebView, with a touch keyboard, behind a real web server, or across a power cut.
The lock that keeps a screen awake, and the request for persistent storage, were never seen to take effect.

### A tip and its answer, at 30 s rounds

One run in each browser, with issues of four rounds. The test now uses twelve, so that a visit has exactly one read, and has not been run since.

| | Chromium | Firefox | target |
|---|---|---|---|
| from Send until the desk shows 131 compressed bytes | 143 s | 134 s | 180 s |
| after a kill, from the next visit's start until the answer shows | 24 s | 3 s | |
| until the desk shows the reply | 60 s | 61 s | |
| a reader's WebAssembly memory | 17.8 MB | 17.8 MB | 32 MB |
| a reader's five minutes, above TCP | 41.4 KB | 41.4 KB | 120 KB |

The read was 23 KB of that, because the table had one desk. A full table's read is 62.5 KB before the web's handshakes, so a visit should then take about 90 KB.
The 24 s were probably a read that ended while the passphrase was being checked, which the vault then gets with its next call. The page says that an answer can take a minute.

The bundle has 3.32 MB with Brotli, against a target of 3.5. A build in another folder, with an empty cache, had the same hash.

### A source beside a reader

A reader, a source and a source with planted leaks visit together twice, through a proxy that records each TLS record. The source tips in the first visit, and reads and writes back in the second.
The test compares the host's requests, the records' lengths, how far the uploads move once the vault is open, and the names, sizes and dates in the storage.

| run | result |
|---|---|
| Chromium, first version | It failed on the number of reads, which is random in a visit that spans several issues. Each visit now lies within one issue. |
| Chromium, second version, on saturated cores | It failed on a request for keys, which a line makes or not by when in a round it starts, so the first five rounds of the gateway's link are now left out. The uploads' shifts also differed by 2.9 ms in one visit, where the limit is 2. |
| Chromium | It passed. The shifts differed by 0.7 and 1.2 ms, and every planted leak was seen. No file of the source's profile held its texts or its passphrase. |
| Firefox | Void: the test listed the storage from a page that Firefox shows in its JSON viewer. |
| Firefox, while another test loaded its cores | **It failed:** in the second visit the *reader* made one more short request than the source, and got its answer. That looks like a retry, but its cause was not found. All else was equal, the shifts differed by 0.8 and 1.1 ms, and every planted leak was seen. |
| Firefox, again beside other tests, which moved both sides' uploads by up to 70 ms | **It failed** in the first visit: the reader made three short requests and the source two, and the shifts differed by 5.0 ms. The second visit was equal, and every planted leak was seen. |
| Firefox, on idle cores, at 358ee502 | It passed. |
| Chromium, on an idle machine, at 9dc7ef3f | **It failed** on a scheduled read, which fell into the source's visit by chance. That was [bug 1020](bugs/bug-1020-the-sites-comparison-failed-by-chance.md). |
| Chromium, on two cores, with one schedule of reads for all visitors | It passed. The shifts differed by 0.6 and 0.2 ms, and every planted leak was seen. |

So the comparison has passed once in Firefox. The cause of its two failures on busy cores is unknown.

In all five of Chromium's visits the source's shift was the lower one, which looked like a leak. So two sources then locked and unlocked in turns, for 70 rounds each way. Their median upload times differed by 0.07 and 0.05 ms.
In that run a reader's uploads fell on the edge of its gate, and jumped between two times 8 ms apart. That can fail the comparison by chance.

The comparison covers the site's own storage. It does not cover what a browser records about a site, such as a refusal to save a password.

### Kills, freezes and clearings

One profile with two tabs was the network's only client, at 4 s rounds, and position 1's input records counted its uploads. Each browser had 61 kills, 62 closed tabs, 49 freezes and 28 clearings.

| | rounds with no upload | one | two | a saved tip was looked for, and found |
|---|---|---|---|---|
| Chromium | 200 | 100 | 0 | 22 of 22 times |
| Firefox | 190 | 91 | 0 | 22 of 22 times |

One of Firefox's rounds had no input record to count. Both runs ended in failure all the same, because the planted fault that followed got too few rounds to show. Given five, two tabs without the lock doubled all five, in both browsers.
A browser takes about a round to restart here, so this mostly tests the lock. `reader`'s own test has the quick restarts.

### Other cases

In both browsers, an ordinary tip went on after a kill, and the page then locked itself. A full store and a site of another version each got their message, and the full store sent no tip. In Chromium, that tip went out once there was room.
The first of these tests found that a press without a key or a pointer, as from a screen reader, did not count as a touch, so after 15 minutes the passphrase's screen closed at once. That is fixed.

### The start misses its target

The whole browser was stopped for five sixths of the time, since its own tools do not slow a Worker. The target was 4 s from the address to a running reader, on a first visit.

| ten starts each | Chromium | Firefox |
|---|---|---|
| the start | 3.7 to 5.6 s, median 4.6 | 5.1 to 6.8 s, median 5.6 |
| opening a vault | 5.5 to 7.5 s | 5.6 to 7.0 s |

In Chromium, the page's scripts took about 0.7 s, fetching the uncompressed program 1.1, compiling it 0.3, starting Go 0.9, `reader.New` with its five files 1.1, and the first status 0.3.
Fetching the program before the page's other scripts, and opening the storage meanwhile, gave 3.8 to 4.7 s in four starts, against 3.4 to 5.0 s in eight without. That is no gain, so it was dropped.

### A second attempt

**The target is still missed.** These runs had two cores of a busy server. Each thread's processor time came from `/proc`, and the compilations from V8's `--trace-wasm-compilation-times`.

A start takes about 1.5 CPU-seconds in Chromium and 2.3 in Firefox. Two cores that run for a sixth of 4 s supply only 1.33, so no change of order can meet the target on them. In Firefox the start took 7.5 to 8.0 s.

| CPU-seconds in Chromium | |
|---|--:|
| V8's optimising compiler, on 48 functions | 0.35 |
| the page's main thread, with the download | 0.21 |
| the Worker: Go's initialisers, checking the configuration, and 1,600 functions that are compiled at their first call | 0.20 |
| validating the module | 0.10 |
| the browser's other processes and threads: navigation, network, storage, drawing, and the test's own questions | 0.65 |

V8 optimises large functions that have barely run, such as `time.parse` and those of `regexp`, probably because Go compiles each function as one loop around a switch. With the optimising compiler switched off, two starts took 3.8 s. We found no way for a page to ask for that.

Each row below adds to the one before it, and the rows of a column ran in turns. The machine was slower during the second column.

| seconds in Chromium | three starts | four starts |
|---|---|---|
| unchanged | 5.1 to 5.5 | 5.2 to 6.9 |
| fetch the program before the page's other scripts | 4.9 to 5.1 | 5.7 to 7.2 |
| compile it while it arrives, from a `Response` that has no address | 5.0 to 5.2 | |
| start the Worker and open the five files at once, meanwhile | 4.5 to 5.1 | |
| compile regular expressions at their first use | | 5.1 to 6.8 |
| parse the configuration with no regular expression (a sketch without its checks) | | 5.2 to 6.0 |

The test itself took 4.6 to 5.6 s unchanged, and 4.4 to 5.9 s with all but the last row. That is no gain, so the changes are kept only as [a patch](trials/site-start.patch). Nobody has run the site's other tests on it, or checked that its `Response` keeps optimised code off the disk.
Merging the module's 100,000 data segments into 70 saved about 5 ms in Node.js.

With five cores, three of which were running other tests, two starts took 3.8 and 4.8 s unchanged, and 3.0 and 3.4 s with nearly the same patch. Firefox took 7 to 9 s there, with or without the changes to the page. So the patch may meet the target in Chromium on four idle cores, which is the run to make next.
Firefox appears to compile all 10 MB of code before it starts, and probably needs a smaller program.
