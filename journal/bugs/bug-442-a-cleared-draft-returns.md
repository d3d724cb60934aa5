# Bug 442: *Clear it now* only hid a rescued draft

**Found by** an independent test of the web page in Chromium.

**How it showed.** A journalist lost the right to read a conversation, and cleared the draft that the page had rescued. The draft returned when the restriction was lifted.

**Cause.** The button emptied only the panel. The server also refused any save for a conversation that the user could not read.

**Fix.** The button deletes those drafts in the page and at the server, which now lets users delete their own drafts without that right. The panel's own expiry after five minutes still deletes nothing.

**Tests.** `web.TestClearingARescuedDraftDeletesIt`.

**Cost.** None.
