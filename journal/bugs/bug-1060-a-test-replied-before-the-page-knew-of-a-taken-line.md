# Bug 1060: a test sent a reply before the page knew that the line was taken

**Fixed.** The fault was the test's.

**Found by** a whole run of CI on a busy machine. Other runs passed.

**How it showed.** `web.TestBrowserSaysWhatMovesATipOrAReplyNext` waited two minutes for a visible "Post…" button to take the focus. The page's text in the log shows why it could not: the modal dialog "Post this message?" was already open, which makes the rest of the page inert.

**Cause.** The test gave the source's only line to another conversation through the Go API, and then sent a reply from the page. After a send, the page opens that dialog by itself if its latest state says that a text can be posted. It learns of a change at least 200 ms later (`watchGap`), and the test did not wait for that: the warning that it awaited in between is shown whether or not the line is free. So if the typing beat the new state, the page offered the post.

The page itself kept up to date, and the message could be moved both by the dialog and by its button. A user can meet the same offer by taking the last line in another tab just before a send. `Post` then refuses with `ErrNoLine`, and the message stays queued.

**Fix.** The test waits until the page's state says that a text can be posted, takes the line, and waits until the state says that none can. It also checks now that the send opens no dialog. No other step or limit has changed.

**Tests.** To force the timing, `fetch` was wrapped so that each state reached the page 3 s late. In one run of each, the old test failed at the same step, with the same dialog open, and the new test passed. The delay is not part of the test.

**Cost.** None.
