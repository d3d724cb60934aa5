# Bug 15: a wrong clock erased disappearing messages early

**Found by** the independent reviews of the messenger and of the recorded defects at commit 4cd39cd.

**How it showed.** With a clock more than a week ahead, the messenger said only *offline*, and erased messages within minutes. With a clock some hours behind, a message that was read went as soon as the clock was set.

**Cause.** Several places each had their own idea of the time. A failed handshake was no reason for doubt, signed keys were not used as evidence, and a doubt was forgotten at a restart, so the next command erased by the wrong clock.

**Fix.** `messenger/clock.go` now owns the question, for bugs 29, 41 and 43 too; [messenger.md](../../docs/messenger.md#what-time-has-certainly-passed) has the rules. It keeps a lower bound on the true time, the total running time and the doubt in a new record, `clock`.
A certificate outside its dates disputes the clock, but only if its chain is genuine, its key is not revoked, and the server has finished the handshake with that key. Verifying the chain is not enough, because anyone can replay an old one.
No timer starts from a clock that is behind, and timers that began since the clock was last seen to be right start again.

**Tests.** In `messenger`: `TestAClockAheadOfTheCertificatesErasesNoMessageEarly`, `TestAClockThatIsDaysAheadIsReportedAndErasesNothing`, `TestReadingWhileTheGatewaysDisputeTheClockErasesNoMessageEarly`,
`TestADisputedClockErasesNothingAfterARestart` and `TestReadingBeforeTheClockIsFoundBehindErasesNoMessageEarly`. Also `session.TestOnlyAGatewayCanDisputeTheClockWithItsCertificate`.

**A review found** three faults in how a certificate that begins in the future was used (`messenger/clock_certificate_test.go`).

- It was forgotten when the messenger stopped. The next command started the timers from the slow clock, and the messages went as soon as that was set. The date is now saved, until the clock passes it or a new round's keys agree with the clock.
- A corrupt position 1 can issue such a certificate, and so brought back messages that had disappeared. A timer that has run out now stays so.
- It could also restart a timer in every other run, by serving keys and no outcomes in the rest. New signed keys now show that the clock is right, as an outcome does.

**Cost.** One more synced page in each round, whoever talks. After a start or a jump, the clock is believed after three periods instead of one. `client.Status` has a new field, `Signed`. Existing stores open unchanged, and start with an empty `clock`.

**Left.** A messenger that no gateway has reached since its clock went wrong has only that clock (expected failure: `TestBugAnOfflineClockThatIsAheadErasesNoMessageEarly`).
No fix is possible. A store that is opened after a week offline, and one that is opened after a minute with the clock a week ahead, have the same inputs. The first must erase a message and the second must not.
Waiting for a gateway only moves the fault: an offline store, or one whose gateways are blocked, would keep its messages for ever. A slow clock that is set before any gateway is reached looks the same as time spent off, too.

The system's uptime seems to tell the two cases apart if the machine has not restarted, but it gives only a lower bound on the time that has passed, and keeping a message needs an upper one. A virtual machine that is paused for a week, as when
its host sleeps, can resume with the same boot ID and the same uptime, even one that counts sleep, and then have its clock stepped to the true time. That is exactly what a wrong step looks like. Disbelieving such steps would keep, and show, expired messages
on the systems that careful sources use.

A second review found that saving a certificate's date could crash the messenger: with a time zone, it can lie in the year 10000, which JSON cannot hold. That needs a root that position 1 made for the purpose. The date is now limited to a century ahead (`messenger.TestACertificatesDateCannotCrashTheMessenger`).

The slow clock's case is listed as an open bug (`messenger.TestBugAClockThatIsSetWhileOfflineErasesNoMessageEarly`). It was proposed to let a timer from an unchecked clock only hide its message, and to erase that
one lifetime after the clock is next found right. We rejected that by reasoning. The user would see the message vanish just as early, and every message that was read offline would stay on the disk for longer.

The stopwatch that dates a choice of lifetime ([bug 287](bug-287-a-fast-clock-wins-the-lifetime.md)) does not help here. That needs a lower bound on the time that has passed, and this needs an upper one.
