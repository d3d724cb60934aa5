# Bug 1250: A partner that went back to the fourth release heard nothing on the line

**Fixed.** Only the side that stays upgraded needs the fix. No release had this bug.

**Found by** an independent tester, a model, who tested the fix of [bug 1142](bug-1142-two-copies-use-one-key-twice.md).

**How it showed.** Two upgraded partners talked. One went back to the fourth release, and wrote a text before they next met. The texts of both stayed queued, and that side was told that its partner was not online. Cancelling did not help. Nothing was lost, and the line worked again after the upgrade.

**Cause.** Only a bare acknowledgement says which bodies its sender opens. A side that cannot open its partner's hears nothing, and so repeats its pieces for ever. A cancellation is a piece too.

**Fix.** A result now says whether the partner's body was wide. A side sends wide bodies while its partner's latest was wide, or said that it opens them. So the first frame of a partner that has gone back ends them.

We first tried going back to the old cipher after 32 repeated pieces. That passed too, but took 94 s at rounds of 2 s, and position 3 could have forced it by withholding one direction. It cannot forge the kind of a body.

**Tests.** `convo.TestAPartnerThatGoesBackToAnEarlierReleaseHearsUsAgain` fails without the fix, and `TestUpgradedPartnersStayWideThroughLongTextsAndATurn` is its control. `client.TestAResultSaysWhetherThePartnersMessageWasWide` checks the new field.

**Cost.** If only one side has begun to send wide bodies while both are sending pieces, they take turns at it until one has nothing to send.
