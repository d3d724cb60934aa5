# The chat page

A browser gives emoji, screen readers and narrow screens for nothing. It also keeps history, shares state between
local servers, sends text away to check it, and runs every site that the user visits next to ours.

## Where the secret goes

These were weighed, and only the last was built.

| place | against it |
|---|---|
| a cookie | It goes to every port of 127.0.0.1, so another local server would be handed it. |
| the fragment, then a header | The page's own files stay open, so a probe can tell that deaddrop is running. |
| **the path** | It stays in the browser's history. But it is new at each start, and the title is only "Chat". |

Without the secret, with a foreign Host or Origin, or on a link from another site, the answer is the same bare 404.
Tried once by hand in Chromium: a page on another port that *knew* the secret could neither read the state nor make an
invitation, and got no cookie or Referer. Inside our page, `innerHTML` threw and a call to the other port was blocked.

## One request for everything

The page asks for the whole state, and the server holds the request until its digest differs from the one last seen.
There are no events to miss or order, and scripts use the same route. The price is a whole redraw at each change: with
600 made-up contacts that took 58 ms, and 11 ms once the two date formatters were kept. So the list is not virtual.

## What looking found

`go test ./internal/chat -shots DIR` takes each screen in light, dark and narrow.

- The offline banner quoted the dial error, which changed with each retry, so a screen reader would have read it again
  and again. It is now in the settings.
- A banner or a resize pushed the newest message out of view. A reversed column keeps it there with no script.
- On a narrow screen, the warning about a toy network was out of sight in a conversation. It is now a banner.

docs/chat.png is a real desk on `deaddrop dev --period 30s --noise 300000`. Its "Hidden for 24 years" follows from the
description alone: the page cannot know that one machine held all three positions. *Later:* the picture was replaced by one from `TestBrowserTipWhileTheDeskIsOff`.

## The test

It works the page by keyboard alone, which checks that this can be done and leaves no click to land on a moving layout.
It waits for what is shown, never for a time, and fails on any console message but a refused call or a debug hint.
On 2 cores `TestBrowserConversation` took 38 s; 38 to 43 s under `-race` beside 4 busy loops (3 runs), and 65 s beside 16 (2 runs).

Not tried: Firefox, Tor Browser, Safari, or a real screen reader. The words for aborted, stalled and a wrong clock were
seen only with made-up states. The page cannot stop extensions, or a browser's offer to save the passphrase.

## Later: asking a source how long they will stay

When a client is online is not hidden, so a source who leaves when the tip is posted stands out. The page asks for a stay before it shows the box for the text, and does not ask again until that time has passed.

A fixed stay, such as two hours, was the first plan. But the desk knows when the tip began, which is minutes after the choice, so leaving exactly two hours later would point to its author almost as well. The page therefore draws the time
from a range of one to two times the choice. It only shows a reminder. Stopping the lines at that time was rejected: only tip writers would stop by timer, and someone who would have stayed longer would be cut short.

This narrows the leak and does not close it. A source who is online only for the tip still differs from one who runs the messenger every day, and the guide says to do the latter.
