# Bug 435: a picture was sent without the black box that had been typed

**Found by** an independent test of the web page in Chromium.

**How it showed.** Under *Without a mouse*, a user typed a box to black out and pressed *Send this* without *Apply*. The picture was queued with that part visible, and nothing warned.

**Cause.** Only *Apply* and the Enter key read the field.

**Fix.** The dialog refuses to send a picture while the field holds anything, opens its section and focuses it. It does not apply the box and send in one step, because the user must see what is sent.

**Tests.** `web.TestAPictureIsNotSentWithoutTheBoxThatWasTyped`.

**Cost.** None.
