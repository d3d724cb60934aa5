# Bug 1212: a wrong card file's error was off the screen, and other small faults of the source's page

**Fixed.**

**Found by** an independent tester, a model, in Chromium at a width of 390 px.

| how it showed | cause | fix | test in package `web` |
|---|---|---|---|
| The error for a wrong card file was 270 px below the screen, and partly English in Spanish. An empty file gave "period 0s is not between 1s and 1h". | It was shown at the form's end, with the words of the configuration's parser. | It is shown under the file's field. An empty file and an unrelated one each get a sentence of their own. Only a damaged configuration gets the parser's reason, which stays in English. | `TestAWrongCardFileGetsAVisibleErrorThatNamesTheCause` |
| The header cut off a conversation's lifetime. | Its second line could not wrap. | It wraps. | `TestANarrowHeaderShowsAConversationsLifetime` |
| "An answer waits for you, from X to Y after it is written" read as if it then expired. | The wording. | It says how long an answer takes to be ready. | `TestThePageDoesNotSuggestThatAnAnswerExpires` |
| A tip that was declined and then accepted showed *Your tip is posted* beside *Queued*. | The heading ignored that the desk had answered without confirming the tip. | The heading goes then. The notice already says what to do. | `TestATipThatTheDeskMayLackIsNotCalledPosted` |

The last three tests give the page's own code a made-up state, and run no network.

**Cost.** None.

**Verdict.** An independent tester, a model, did not try these fixes. They changed no existing test.
