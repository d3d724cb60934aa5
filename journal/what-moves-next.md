# What moves each message next

**The problem.** Testers found tips and replies that were called *sending* or *queued*, and would never move (bugs [852](bugs/bug-852-a-tip-without-a-line-never-left.md) and [853](bugs/bug-853-knocking-again-posted-no-tip.md)). Each status said what was meant. The page took a tip for stuck if it had any problem, the site had another rule, and `knock --wait` had a third. [Bug 261](bugs/bug-261-offers-without-a-line.md) had corrected only the page.

**The decision.** `internal/device/contact/next.go` gives each knock, tip, post and message one step. Three steps need nothing of the user, and the others name one action. The function asks the same `PlanPost` that the action will call, so an action that it names is not refused, except for the knock budget, which is too slow to compute for a list.

| for a tip that finds no line | why not, or why |
|---|---|
| Refuse it | The source would have to keep the text elsewhere, and come back. |
| Only warn | The second of two tips would need the user some minutes after they were told how long to stay. |
| Take the line from a conversation that has it | That partner would see the gap, and could match it with the tip. |
| **Borrow the first free line** | Only the user and public outcomes free a line, so no partner can time it. |

A reply never posts by itself, because a post spends the budget at a cost that the user has not seen.

**What failed.** At first `Messenger.KnockAgain` itself repeated the tip. Eight existing tests failed, most because they post just after one knock, and the call would have spent up to 84 knocks where its callers expect three. So the repeat has a call of its own, with a cost to show first.

**The test.** `TestWhatIsShownAsNextMovesEachMessage` draws histories of tips, replies, parking, changes of lines, aborted rounds and restarts, at a listed and an unlisted desk. The user then does nothing until all that *goes* has arrived, and afterwards only what each step names. Every text must arrive, once. One of its first 60 histories found a mistake in the function: a failed tip was said to go while only a renewal did.
