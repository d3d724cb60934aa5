# Bug 919: smaller faults of the readers' site

**Open in part.** *Too long* still does not say by how much.

**Found by** an independent tester, a model.

| how it showed | fix |
|---|---|
| After a change of language, an open conversation's buttons and errors kept the old one. | The conversations are made again, with their drafts, and errors are cleared. |
| A reload forgot the language. | It is kept in the tab's history entry, so the storage gains nothing. |
| "About 400 characters" was 323 of Spanish, and 305 of Russian. | The page says 300. |
| *Too long* stayed after the text was shortened. | Typing clears a form's error. |
| Invisible characters were removed with no notice. | The message says how many, as in the messenger. |
| The buttons of a site that was turned off were disabled with no reason. | A line gives it. |
| *Lock now, and lose them* could keep the changes, and send a tip later. | The page says that either can happen. |
| A conversation whose turn to be read had not come advised knocking again. | It says that its turn has not come. |

The banner about the answers' servers can still stand beside *Connected*. Both are then true, since gateways and table servers are different machines.

**Tests.** `site.TestSmallThingsAreSaidAndTakenBack`, and `TestWhatIsBeingWrittenIsKeptInTheVault` for the buttons. `TestAVisitWithoutANetworkSavesAndLocks` and `TestAConversationThatAwaitsItsTurnSaysSo` show bugs 892 and 893 in a browser.

**Cost.** None.
