# Bug 26: a deleted tip came back as a new message

**Found by** the independent review of the messenger at commit 4cd39cd.

**How it showed.** A desk was behind with the boards when the source heard its hello. The journalist then read the tip and deleted it, and it arrived again.

**Cause.** Only a hello could confirm a tip, so the source sent the text again. The desk recognised the repeat by comparing it with the stored message, which was gone.

**Fix.** Every frame now carries the confirmation ([bug 21](bug-21-tip-confirmation.md)). A desk shows a tip from the boards only before it has heard the source, so every tip that it shows is confirmed, and is not sent again. The comparison of texts remains only for a tip that an earlier version left unconfirmed.

**Tests.** `messenger.TestADeletedTipDoesNotComeBack` and `convo.TestATipIsConfirmedByTheFirstAcknowledgement`.

**Cost.** None beyond that of bug 21.
