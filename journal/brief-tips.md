# Brief tips

## The problem

The shortest tip takes 26 rounds, of which 22 carry the ML-KEM ciphertext, and a proof of work comes first. A reader of a news site stays for about five minutes, so a tip would take several visits.
Its key shows the desk in which rounds it was posted. By calculation, three visits narrow two million readers to about two. A browser also needs about ten minutes for the proof of work.

## The options

| way | knocks | ε at δ = 10⁻⁴ | why not |
|---|--:|--:|---|
| an ordinary tip | 27 | 0.091 | It takes several visits. |
| seven lines for every reader | 27, in 4 rounds | 0.475 | It multiplies the network's load, and the privacy loss. |
| no ML-KEM whenever the text is short | 6 | 0.042 | A prototype did this in 30 lines. It takes a promise from senders who have not asked. |
| **no ML-KEM when the sender chooses** | 6 | 0.042 | |

## Decisions

- **The number of pieces tells the kinds apart.** An ordinary tip needs at least 23, and a brief one at most 5. So no box, note or stored record has a new field. An earlier desk rejects such pieces and calls the tip incomplete, and it comes again once the source is accepted.
- **A brief tip has no trailer.** Trailer `01` would turn its text key into the conversation's first post-quantum secret, which it is not. The desk ignores such a secret even if a sender adds one. The keys are then those of a bare knock, so the existing rule renews them with the first post or the first turn.
- **Only the knock that announces it is unpaid.** A flooded desk drops unpaid requests, and nothing can tell the source. Its tip stays *posted*, and is never *delivered*. Knocking again pays, so that request is kept, and the text then comes as the first message.
- **The spare pieces stay.** They are a third of a short tip's cost, but they come last, so the desk does not wait for them.

## A trap

A tip cannot be cancelled once the desk may have it, and that rule allowed for three boxes in flight. A brief tip can need fewer, so it could not have been cancelled before anything had left. The rule now also needs the first knock to have been counted.

An independent check found two more. An addition pays, but a desk discards one whose request it has dropped, so it too stayed *posted* for ever. After a brief tip, the source must now knock again before it adds to it.
And knocking again while the pieces were still going out was unpaid, and so was dropped again. Every knock after the first that reaches a board now pays.

## Measured

On the tests' fake clock, with rounds of 30 s, a text of 131 packed bytes takes 6 knocks, and the desk shows it within three minutes (`messenger.TestABriefTipFitsOneVisitAndItsKeysAreRenewedAtTheFirstPost`). It has not run in a browser.
