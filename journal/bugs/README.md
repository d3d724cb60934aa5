# The numbered bugs

Independent reviews of commit 4cd39cd found bugs 1 to 67, and the later ones were found while those were being fixed. Each page says who found the bug, how it showed, its cause, the fix, its tests and its cost.
Several pages also say what the fix leaves. The manual lists the [open ones](../../docs/known-issues.md#open-bugs), and [limits](../limits.md) says why the remaining limits have no fix.

| | bug | state |
|---|---|---|
| 1 | [A stall that began at a commit destroyed that round's replies](bug-01-replies-lost-to-a-stall.md) | fixed |
| 2 | [A gateway threw away replies that took over 5 s to fetch](bug-02-slow-lookups.md) | fixed |
| 3 | [A client's own uploads and polls starved its Claims](bug-03-starved-claims.md) | fixed |
| 4 | [A gateway on the small side of a partition kept its clients](bug-04-stalled-gateway-keeps-clients.md) | fixed |
| 5 | [Invented Claims for a dead shard made other shards' replies expire](bug-05-claims-behind-a-dead-shard.md) | fixed |
| 6 | [One wrong replica clock had effects](bug-06-one-wrong-clock.md) | fixed |
| 7 | [Damaged configuration files were trusted](bug-07-configuration-files.md) | fixed |
| 7 | [A damaged file was served as right, and hid the good copy](bug-07-damaged-files.md) | fixed |
| 8 | [One damaged ledger database gave wrong answers, or stopped a position](bug-08-damaged-ledger.md) | fixed |
| 9 | [Two old disks committed a round without an accepted onion](bug-09-two-old-disks.md) | fixed |
| 10 | [Desks were told that a board had expired while three gateways had it](bug-10-board-called-expired.md) | fixed |
| 11 | [An edition that was released late made committed boards unreadable](bug-11-late-edition.md) | fixed |
| 12 | [One stolen gateway hid every board from a desk](bug-12-stolen-gateway-hides-boards.md) | fixed |
| 13 | [The page moved the focus under a user who was typing](bug-13-focus-moves-under-typing.md) | fixed |
| 14 | [`deaddrop passphrase` set a passphrase that the user did not have](bug-14-passphrase-encoding.md) | fixed |
| 15 | [A wrong clock erased disappearing messages early](bug-15-wrong-clock-erases-early.md) | **open in part** |
| 16 | [A tip that was written with the clock ahead was never sent](bug-16-tip-with-clock-ahead.md) | fixed |
| 17 | [`inbox --new` marked what it had not printed, and printed old messages again](bug-17-inbox-new.md) | fixed |
| 18 | [A page without the focus marked a disappearing message as read](bug-18-read-without-the-focus.md) | fixed |
| 19 | [One writer's failed sync dropped another writer's confirmed record](bug-19-shared-sync.md) | fixed |
| 20 | [A passing read error destroyed intact records](bug-20-read-errors.md) | fixed |
| 21 | [A tip was *delivered* although the desk lacked it](bug-21-tip-confirmation.md) | fixed |
| 22 | [A flood within the documented limit filled a desk's store](bug-22-flood-fills-store.md) | fixed |
| 23 | [The page could neither save nor restore a flooded desk's backup](bug-23-large-backups-in-the-page.md) | fixed |
| 24 | [A page that heard nothing went on saying "Connected"](bug-24-silent-server.md) | fixed |
| 25 | [A restored store called a delivered message cancelled, and omitted a warning](bug-25-restored-store.md) | fixed |
| 26 | [A deleted tip came back as a new message](bug-26-deleted-tip.md) | fixed |
| 27 | [A sent message came back as a draft](bug-27-sent-message-as-draft.md) | fixed |
| 28 | [A correct clock was called wrong after a pause](bug-28-right-clock-called-wrong.md) | fixed |
| 29 | [A wrong clock that stopped messages was not reported](bug-29-wrong-clock-not-reported.md) | fixed |
| 30 | [A round was reported as missed, and later as delivered](bug-30-missed-then-delivered.md) | fixed |
| 31 | [A line that started with a fast clock discarded a reply](bug-31-fast-clock-discards-reply.md) | fixed |
| 32 | [Two corrupt operators could make a client show more noise than its rounds had](bug-32-noise-shown.md) | fixed |
| 33 | [Gateways that fell behind collapsed, and stayed so](bug-33-overload.md) | **open in part** |
| 34 | [With a tenth of the datagrams lost, a reply could take 15 to 37 s](bug-34-late-replies-under-loss.md) | fixed |
| 35 | [The checker passed runs that had shown nothing, and raised two false alarms](bug-35-the-checker.md) | fixed |
| 36 | [Nodes opened many connections while a machine was silent](bug-36-dials-to-a-silent-peer.md) | fixed |
| 37 | [A stolen issuer that the backup did not know stayed valid](bug-37-issuer-unknown-to-backup.md) | fixed |
| 38 | [The thief of an issuer kept a node after the revocation](bug-38-thief-keeps-a-node.md) | fixed |
| 39 | [`--readmit` left the network stalled](bug-39-readmit.md) | fixed |
| 40 | [`wipe --yes` could destroy nothing](bug-40-wipe.md) | fixed |
| 41 | [A corrupt position 1 could make a desk keep its dated keys](bug-41-desk-keeps-dated-keys.md) | **open in part** |
| 42 | [A page that had stopped kept wiped and expired messages, and could not be locked](bug-42-stopped-page-keeps-messages.md) | fixed |
| 43 | [Disappearing messages stayed in the store while the clock was in doubt](bug-43-messages-kept-in-doubt.md) | **open in part** |
| 44 | [A new backup held messages that had disappeared](bug-44-backup-holds-expired-messages.md) | fixed |
| 44 | [The list showed a disappearing message without starting its lifetime](bug-44-list-shows-disappearing-messages.md) | fixed |
| 45 | [A corrupt position 1 could nearly triple the knocks of a tip](bug-45-uncounted-boxes.md) | fixed |
| 46 | [A tip was called hidden after the knock budget was spent](bug-46-tip-budget.md) | fixed |
| 47 | [A gateway that was cut off went on believing a revoked replica](bug-47-cut-off-gateway.md) | fixed |
| 48 | [A thief kept or got the newest ticket key after a revocation](bug-48-ticket-key-after-revocation.md) | fixed |
| 49 | [A stranger could write terminal escapes into the operator's commands](bug-49-terminal-escapes.md) | fixed |
| 50 | [A DNS answer, or a backlog of results, made a client send while it worked on secrets](bug-50-lookups-and-backlogs.md) | fixed |
| 51 | [A second reply, or a late timer, showed how long a client's work took](bug-51-second-reply-and-late-timers.md) | fixed |
| 52 | [A line used round keys under a signing key that had been replaced](bug-52-keys-under-a-replaced-signing-key.md) | fixed |
| 53 | [A Claim left one hold after its Outcome](bug-53-claim-a-hold-after-its-outcome.md) | fixed |
| 54 | [The documented upgrade of half of the workers aborted every round](bug-54-upgrade-half.md) | the procedure is corrected |
| 55 | [A former leader whose disk hangs kept restarted replicas out](bug-55-former-leader.md) | fixed |
| 56 | [One slow disk kept a healthy replica out, and its attempts stalled the ledger](bug-56-slow-disk-admission.md) | fixed |
| 57 | [A worker that answered pings but could not fetch pieces slowed every round](bug-57-half-working-workers.md) | fixed |
| 58 | [With three workers, one that lost its replicas aborted the round](bug-58-worker-without-replicas.md) | fixed |
| 59 | [A node with `routes` refused to start after an edition, or with an empty disk](bug-59-routes.md) | fixed |
| 60 | [A served desk stayed up and offline after a wipe and a restore](bug-60-served-desk-after-a-wipe.md) | fixed |
| 61 | [`doctor` crashed without a network configuration](bug-61-doctor-without-network.md) | fixed |
| 62 | [A killed `operator enrol` stopped the renewal of the whole position](bug-62-killed-enrol.md) | fixed |
| 63 | [A worker with an empty disk never joined once all its replicas had moved](bug-63-moved-replicas.md) | fixed |
| 64 | [A leader that could not send large packets stopped the ledger for 15 s](bug-64-leader-loses-large-packets.md) | fixed |
| 65 | [Two of three replicas run, and the position stalls](bug-65-two-of-three.md) | **open** |
| 66 | [Corrupt neighbours took a worker past its memory, and a hostile board could exhaust a desk's](bug-66-memory-under-attack.md) | fixed |
| 67 | [An export said "not delivered" of messages that may have arrived](bug-67-export-not-delivered.md) | fixed |
| 67 | [Usage errors, exports, and a sentence for sources](bug-67-messengers-small-ones.md) | fixed |
| 67 | [Two small mistakes that stopped operators](bug-67-operators-small-ones.md) | fixed |
| 68 | [Clients trusted a stolen issuer for up to a year after the recovery](bug-68-clients-trust-a-stolen-issuer.md) | fixed |
| 69 | [Replies expired while every gateway was down](bug-69-replies-lost-while-gateways-are-down.md) | fixed |
| 70 | [A worker that could not call the other positions slowed every round](bug-70-worker-cut-off-from-other-positions.md) | fixed |
| 71 | [A desk waited 20 s for each board that a gateway lacked, if the gateway's reset was lost](bug-71-reader-waits-for-a-lost-reset.md) | fixed |
| 72 | [One stolen replica could make another discard its ledger](bug-72-one-replica-names-a-later-ledger.md) | fixed |
| 73 | [In a flood, one of two gateways can keep a desk behind](bug-73-one-of-two-gateways-slows-a-desk.md) | fixed |
| 74 | [A line whose Report was slow dropped messages](bug-74-slow-report-drops-messages.md) | fixed |
| 75 | [A revocation of old issuers was confirmed before the nodes had stored it](bug-75-revocation-confirmed-before-it-was-stored.md) | fixed |
| 76 | [A replica with an old disk could lead one term twice, and a record changed](bug-76-a-term-led-twice.md) | fixed |
| 77 | [Removing workers as the guide said could destroy replies that were still kept](bug-77-removal-loses-replies.md) | fixed |
| 78 | [A gateway lost a board whose file it could not read](bug-78-unreadable-boards-on-gateways.md) | fixed |
| 79 | [`deaddrop-lab dev` kept a core busy, and its crowd did not start](bug-79-dev-spins-and-has-no-crowd.md) | fixed |
| 80 | [A stolen gateway could spoil every copy of a page that came slowly](bug-80-slow-page-spoiled.md) | fixed |
| 81 | [A send in one tab destroyed another tab's draft](bug-81-send-destroys-another-draft.md) | fixed |
| 82 | [Replies expired while both of their workers were down](bug-82-replies-lost-while-both-workers-are-down.md) | fixed |
| 83 | [One press of Enter could send a message twice](bug-83-browser-repeats-a-send.md) | fixed |
| 84 | [A journalist's page in a hidden tab marked a disappearing message as read](bug-84-hidden-tab-reads-a-message.md) | fixed |
| 85 | [Two `inbox --new` that overlapped both printed a message](bug-85-overlapping-inboxes.md) | fixed |
| 86 | [`send` silently changed an argument that was not UTF-8](bug-86-arguments-that-are-not-utf-8.md) | fixed |
| 87 | [`park` printed an unread disappearing message without starting its lifetime](bug-87-park-prints-a-disappearing-message.md) | fixed |
| 88 | [A node that was cut off while its replicas moved never came back](bug-88-running-node-misses-its-replicas-move.md) | fixed |
| 89 | ["Decline all" destroyed a request that the user had never seen](bug-89-decline-all-takes-a-later-request.md) | fixed |
| 90 | [A desk lost a tip because its retry waited behind evicted boards](bug-90-retry-waits-behind-evicted-boards.md) | fixed |
| 91 | [A backup silently left out messages if one file of the store had gone back](bug-91-backup-believes-an-old-file.md) | fixed |
| 92 | [A store whose files came from two copies dropped a queued message](bug-92-mixed-files-lose-a-message.md) | fixed |
| 93 | [An export still said "not delivered" of a message that the partner had](bug-93-export-denies-a-queued-message.md) | fixed |
| 94 | [Wiping a renamed store destroyed the one that had taken its place](bug-94-wipe-destroys-another-store.md) | fixed |
| 95 | [`wipe --store ""` destroyed the default store](bug-95-empty-flags.md) | fixed |
| 96 | [A restored store forgets that it needs a proxy](bug-96-restore-forgets-the-proxy.md) | fixed |
| 97 | [Replacing a ledger destroyed boards whose knocks were confirmed](bug-97-replaced-ledger-loses-boards.md) | **open in part** |
| 98 | [A restored operator folder put a replaced signing key back into force](bug-98-restored-folder-names-a-replaced-key.md) | fixed |
| 99 | [A removed worker's replies and boards kept only one copy](bug-99-removed-workers-data-has-one-copy.md) | fixed |
| 100 | [A partly upgraded position looked ready, and stopped at the next renewal](bug-100-mixed-releases-stop-at-a-renewal.md) | fixed |
| 101 | [After a restore, `revoke` reported success and left the stolen node in](bug-101-restored-folder-revokes-an-old-key.md) | fixed |
| 102 | [A message that a restored partner had read was called certainly cancelled](bug-102-cancelled-after-the-partners-restore.md) | fixed |
| 103 | [A tip that could not move was shown as being posted](bug-103-stuck-tip-shown-as-sending.md) | fixed |
| 104 | [Expired certificates cost a line its results, and a right clock is called wrong](bug-104-expired-certificates.md) | fixed |
| 105 | [Draining a removed worker's successor took its copies away](bug-105-drained-successor.md) | fixed |
| 106 | [A worker that had failed the tests of its links reported that it was ready](bug-106-ready-with-broken-links.md) | fixed |
| 107 | [The recovery from a theft never ended if most replicas were newer than the backup](bug-107-recovery-with-replicas-enrolled-again.md) | fixed |
| 108 | [A node that could not do its work reported that it was ready](bug-108-ready-without-disk-or-workers.md) | fixed |
| 109 | [`status` did not show that a gateway reached no worker, or stored no board](bug-109-status-misses-a-gateways-trouble.md) | fixed |
| 112 | [Many lost disks filled the list of ticket keys, and tickets were lost](bug-112-lost-disks-fill-the-ticket-keys.md) | fixed |
| 113 | [After `ledger replace`, uploads were refused as late before their deadline](bug-113-late-before-the-deadline.md) | fixed |
| 114 | [A worker took 4 s to find that it could not call, which cost a short round](bug-114-slow-self-test.md) | fixed |
| 115 | [A worker that is very slow holds back every round](bug-115-starved-worker.md) | fixed |
| 116 | [A running replica crashed if its database was emptied](bug-116-emptied-database-crashes-a-replica.md) | fixed |
| 117 | [Replacing a healthy gateway in the guide's order cost clients a round](bug-117-gateway-revoked-before-it-stops.md) | fixed |
| 118 | [A source was told that the desk could not read a tip that it had whole](bug-118-tip-without-its-spares.md) | fixed |
| 119 | [A restarted line waited for two workers that did not have its reply](bug-119-zero-claim-waits-for-other-workers.md) | fixed |
| 120 | [A node whose disk hung was ready, and a drained one stayed unready](bug-120-readiness-misses-a-hung-disk.md) | fixed |
| 121 | [`inbox "" --new` marked every contact's messages as read](bug-121-empty-contact.md) | fixed |
| 122 | [`send` reported a plain failure for a message that was then sent](bug-122-unanswered-command.md) | fixed |
| 123 | [After both stores were restored, lost messages were shown as plainly delivered](bug-123-unmarked-loss-after-two-restores.md) | fixed |
| 124 | [Two stores that went back to the same moment told nobody](bug-124-two-stores-restored-together.md) | **open in part** |
| 125 | [An export said "not delivered" of a failed message that may have arrived](bug-125-export-denies-a-failed-message.md) | fixed |
| 126 | [Losing a line's record refilled the budget of rounds](bug-126-lost-line-resets-the-rounds.md) | fixed |
| 127 | [A starved gateway went on pinging the workers](bug-127-starved-gateway-pings.md) | fixed |
| 128 | [A wait at the turnstile made an upload late](bug-128-turnstile-makes-uploads-late.md) | fixed |
| 129 | [A running replica can crash if its database is overwritten](bug-129-overwritten-database-crashes-a-replica.md) | fixed |
| 130 | [A path that lost only long datagrams kept a client out of every round](bug-130-long-datagrams.md) | fixed |
| 131 | [A tip that had no line was shown as being posted](bug-131-parked-tip.md) | fixed |
| 132 | [A desk that started on a full disk shut its owner out until it was restarted](bug-132-desk-started-on-a-full-disk.md) | fixed |
| 133 | [A desk silently dropped a knock that it had sent to itself](bug-133-own-card.md) | fixed |
| 134 | [`--wait 1h` gave up after a minute, and said that the hour had passed](bug-134-wait-gives-up-early.md) | fixed |
| 135 | [After a long outage in a flood, a desk lost tips whose boards were still kept](bug-135-long-outage-loses-tip.md) | fixed |
| 136 | [A late start of a new ledger deleted replies](bug-136-late-start-deletes-replies.md) | fixed |
| 137 | [Boards read as empty after the recovery from clocks that were ahead](bug-137-boards-empty-after-clocks-were-ahead.md) | fixed |
| 138 | [`ledger replace` ran beside a replica that was waiting](bug-138-replace-beside-a-waiting-replica.md) | fixed |
| 139 | [A day of empty commits dropped the replies of an earlier ledger](bug-139-empty-commits-end-an-inheritance.md) | fixed |
| 140 | [A restored issuer's revocation could end before the key that it revoked](bug-140-revocation-ends-before-the-key.md) | fixed |
| 141 | [A replaced ledger made tickets lapse early](bug-141-new-ledger-makes-tickets-lapse.md) | fixed |
| 142 | [A slow disk kept a half-cut leader in place, beside a healthy majority](bug-142-slow-disk-keeps-a-cut-leader.md) | fixed |
| 143 | [After a rekey, a replica with an empty disk derived a wrong ticket key](bug-143-ticket-key-from-a-replaced-signing-key.md) | fixed |
| 144 | [Adding many gateways at once got TLS clients refused as *full*](bug-144-many-new-gateways.md) | fixed |
| 145 | [A contact's record outgrew its padding, so a write depended on talking](bug-145-record-outgrows-its-padding.md) | fixed |
| 146 | [A change of passphrase failed with a plain error, although the new one was in force](bug-146-failed-change-of-passphrase.md) | fixed |
| 147 | [A messenger whose disk hung said that all was well](bug-147-hung-disk-says-connected.md) | fixed |
| 148 | [After an outage, a path that lost long datagrams kept a client out of every round](bug-148-narrow-path-after-an-outage.md) | fixed |
| 149 | [In a flood, a desk lost pieces of tips from boards that it had read ahead](bug-149-boards-read-ahead-lose-pieces.md) | fixed by the [spool](../spool.md) |
| 150 | [After a ledger was replaced, one dead replica stalled all clients](bug-150-no-round-closes-after-a-replacement.md) | fixed |
| 151 | [After an outage, a client could go two periods without asking for keys](bug-151-claims-starve-polls.md) | fixed |
| 152 | [A gateway that was stopped across a deadline made a TLS uploader hang up](bug-152-stop-across-a-deadline.md) | fixed |
| 153 | [The replies of a replaced ledger expired while a dead replica was awaited](bug-153-replies-expire-while-a-replica-is-awaited.md) | fixed |
| 154 | [A failed `revoke` of most replicas gave conflicting advice](bug-154-conflicting-advice-of-revoke.md) | fixed |
| 155 | [`ledger init` ran beside a replica that was waiting](bug-155-init-beside-a-waiting-replica.md) | fixed |
| 156 | [A removed line's record could be written while it was being deleted](bug-156-removed-line-written-again.md) | fixed |
| 157 | [A desk that could not read the boards gave no warning](bug-157-desk-behind-without-a-warning.md) | fixed |
| 158 | [Replies expired while their clients waited for a handshake](bug-158-replies-expire-without-a-handshake.md) | fixed |
| 159 | [Replies expired although a removed worker's successor had them](bug-159-lookups-ignored-a-successor.md) | fixed |
| 160 | [After a late edition, a removed worker got no successor](bug-160-late-edition-left-no-successor.md) | fixed |
| 161 | [Workers were ready before a lost worker's data had been copied](bug-161-ready-before-successors-had-copied.md) | fixed |
| 162 | [After a rolling restart, `status` called served rounds failed](bug-162-status-called-served-rounds-failed.md) | fixed |
| 163 | [A failed `remove` erased the conversation at the next start](bug-163-failed-remove-erased-later.md) | fixed |
| 164 | [A `send` or `knock --tip` failed with a plain error, and was sent all the same](bug-164-failed-send-was-sent.md) | fixed |
| 165 | [A chat whose files had left the disk confirmed messages into deleted files](bug-165-messages-into-deleted-files.md) | fixed |
| 166 | [`knock --tip --wait` gave up at the first failed write](bug-166-knock-wait-gave-up.md) | fixed |
| 167 | [A desk was told that a cancelled tip was being sent again](bug-167-cancelled-tip-promised.md) | fixed |
| 168 | [Two refusals that the guide promises did not happen](bug-168-two-refusals-did-not-happen.md) | one refusal is added, and the guide is corrected for the other |
| 169 | [The recovery from the loss of all replicas' disks left the network stalled](bug-169-recovery-left-out-the-renewal.md) | fixed |
| 170 | [With five replicas, one that died as a new ledger began kept a healthy fourth out](bug-170-new-ledger-keeps-a-fourth-out.md) | fixed |
| 171 | [A client that kept a silent connection sent no Claim by datagram](bug-171-silent-connection-stopped-claims-by-datagram.md) | fixed |
| 172 | [A replica whose clock was days wrong made its peers repeat handshakes until rounds were lost](bug-172-refused-handshakes-take-the-processors.md) | **open in part** |
| 173 | [A successor was ready before it had read the outcomes of earlier rounds](bug-173-successor-ready-before-reading-outcomes.md) | fixed |
| 174 | [After `ledger replace`, an emptied replica called a committed round gone](bug-174-emptied-replica-calls-a-board-gone.md) | fixed |
| 175 | [Two commands in one operator's folder could undo each other's writes](bug-175-operator-commands-overlap.md) | fixed |
| 176 | [A replica of an earlier release could begin a ledger without the exchange of commits](bug-176-earlier-release-begins-a-ledger.md) | fixed |
| 177 | [A kill during `deaddrop lines` left a contact parked](bug-177-kill-during-lines-parks-a-contact.md) | fixed |
| 178 | [`dismiss` cleared a notice that the user had not seen](bug-178-dismiss-clears-an-unseen-notice.md) | fixed |
| 179 | [The page exported a disappearing message without starting its lifetime](bug-179-export-starts-no-lifetime.md) | fixed |
| 180 | [`chat` and `serve` died if their output was a closed pipe](bug-180-closed-output-ends-a-chat.md) | fixed |
| 181 | [`doctor` passed a data folder on which the node would not start](bug-181-doctor-passes-old-files.md) | fixed |
| 182 | [A late edition with a new signing key took away a ticket key that was in use](bug-182-late-rekey-drops-a-ticket-key.md) | fixed |
| 183 | [After a partition healed, handshakes between the servers kept them overloaded](bug-183-overload-after-a-partition.md) | fixed |
| 184 | [Hung disks cost rounds on servers with little processor time to spare](bug-184-hung-disks-on-busy-processors.md) | fixed |
| 185 | [After a revocation had expired, an emptied replica did not copy the ticket key in use](bug-185-expired-revocation-and-ticket-keys.md) | fixed |
| 186 | [An error of `ledger replace` advised a deletion that lost replies](bug-186-advice-deletes-the-commits.md) | fixed |
| 187 | [With UDP blocked, a client dialled hung gateways again and again beside a healthy one](bug-187-lost-datagrams-chose-the-next-dial.md) | fixed |
| 188 | [A starved worker kept punctual uploads out of rounds](bug-188-starved-worker-gets-intake-logs.md) | fixed |
| 189 | [Replies expired on workers that had not heard of their commit](bug-189-workers-that-missed-a-commit.md) | fixed |
| 190 | [One worker's hung reads stopped another worker's repair loop](bug-190-a-hung-source-stops-repair.md) | fixed |
| 191 | [Replies expired on a restarted worker whose reads failed slowly](bug-191-failing-reads-after-a-restart.md) | fixed |
| 192 | [A cold start forgot a commit](bug-192-cold-start-forgets-a-commit.md) | fixed |
| 193 | [An edition that changed a zone lost replies and boards that a healthy worker had](bug-193-an-edition-loses-copies.md) | fixed |
| 194 | [A restart skipped a scrub, and a worker was ready with damage that it had not looked for](bug-194-a-restart-skips-a-scrub.md) | fixed |
| 195 | [After a shorter retention, `status` promised a zone whose loss destroyed replies](bug-195-status-forgets-old-placements.md) | fixed |
| 196 | [A node that had moved was counted in its old zone](bug-196-moved-node-counts-in-its-old-zone.md) | fixed |
| 197 | [`part` refused to remove a worker that "may be switched off"](bug-197-spare-worker-is-refused.md) | fixed |
| 198 | [Unlocking opened another conversation, and a message went to the wrong person](bug-198-the-page-opens-another-conversation.md) | fixed |
| 199 | [The desk's list moved under the pointer, and an answer went to the wrong source](bug-199-a-list-moves-under-the-pointer.md) | fixed |
| 200 | [A black box that was drawn while a preview was prepared was ignored](bug-200-a-black-box-is-ignored.md) | fixed |
| 201 | [A second tab destroyed a draft, or brought back one that had been sent](bug-201-tabs-share-one-draft.md) | fixed |
| 202 | [A note or a draft that was half typed vanished](bug-202-half-typed-notes-vanish.md) | fixed |
| 203 | [The time until which a source must stay online was lost](bug-203-the-time-to-stay-online-is-lost.md) | fixed |
| 204 | [An open dialog outlived a restriction, and a stale one lifted it](bug-204-dialogs-outlive-a-restriction.md) | fixed |
| 205 | [The page gave false advice about a source's name and about a new passphrase](bug-205-two-false-texts-on-the-page.md) | fixed |
| 206 | [Both copies of an upload or a reply could be in one zone after a worker had moved](bug-206-new-copies-in-a-moved-workers-old-zone.md) | fixed |
| 207 | [A damaged or missing Raft log passed for a sound one](bug-207-damaged-log-passes-for-sound.md) | fixed |
| 208 | [A replica served a commit whose copy it had failed to sync](bug-208-commit-served-after-a-failed-sync.md) | fixed |
| 209 | [Under a short retention, an aborted round was called expired](bug-209-abort-expires-with-the-retention.md) | fixed |
| 210 | [After a ledger was replaced, its aborted rounds were called expired](bug-210-aborts-lost-with-a-ledger.md) | **open in part** |
| 211 | [An expiry was signed by the present edition's retention](bug-211-expiry-signed-by-the-present-retention.md) | fixed |
| 212 | [A blacked-out cell was sent from a workbook without a theme](bug-212-blacked-out-cell-was-sent.md) | fixed |
| 213 | [A PDF's hidden text was sent if its font could not be drawn](bug-213-hidden-text-beyond-latin.md) | fixed |
| 214 | [A partly blacked-out word of a PDF was sent](bug-214-partly-blacked-out-word.md) | fixed |
| 215 | [Cells that a format or a tint hid were sent](bug-215-hidden-formula-was-sent.md) | fixed |
| 216 | [DOCX text that showed as a plain bar was sent](bug-216-text-in-a-bar-was-sent.md) | fixed |
| 217 | [Text under a merged cell of a DOCX or RTF was sent](bug-217-text-under-a-merged-cell.md) | fixed |
| 218 | [A PDF with a line before its header was sent as its source code](bug-218-pdf-sent-as-its-source.md) | fixed |
| 219 | [An office file's text was sent although a shape covered it](bug-219-text-under-a-shape.md) | **open in part** |
| 220 | [A cell that showed No was sent as Yes](bug-220-no-was-sent-as-yes.md) | fixed |
| 221 | [A PDF's minus signs were removed](bug-221-minus-sign-was-removed.md) | fixed |
| 222 | [A raised digit joined the number before it](bug-222-raised-digit-joined-a-number.md) | fixed |
| 223 | [Chinese characters vanished from a PDF](bug-223-chinese-characters-vanished.md) | fixed |
| 224 | [Micrograms became milligrams](bug-224-micrograms-became-milligrams.md) | fixed |
| 225 | [Struck-out words were sent as if they stood](bug-225-struck-out-words-stood.md) | fixed |
| 226 | [An amount moved to another column](bug-226-amount-changed-column.md) | fixed |
| 227 | [A right-to-left table had its rows of numbers reversed](bug-227-right-to-left-row-was-reversed.md) | fixed |
| 228 | [An equation became another number](bug-228-equation-became-a-number.md) | fixed |
| 229 | [Number formats gave wrong values](bug-229-number-formats-gave-wrong-values.md) | fixed |
| 230 | [Clauses and footnotes lost their numbers](bug-230-clauses-lost-their-numbers.md) | fixed |
| 231 | [A merged cell was dropped if its first column was thin](bug-231-merged-cell-was-dropped.md) | fixed |
| 232 | [A DOCX style without an ID replaced the default style](bug-232-style-without-an-id.md) | fixed |
| 233 | [The answers in a form were dropped](bug-233-form-answers-were-dropped.md) | fixed |
| 234 | [A scanned page with a stamp was left out silently](bug-234-stamped-scan-was-unmentioned.md) | fixed |
| 235 | [A sheet's text box was dropped silently](bug-235-sheets-text-box-was-dropped.md) | fixed |
| 236 | [An emoji was dropped from a DOCX](bug-236-emoji-was-dropped.md) | fixed |
| 237 | [With one working gateway left, one missed upload stopped a client](bug-237-one-gateway-left-stopped-a-client.md) | fixed |
| 238 | [A desk skipped boards on the word of revoked keys](bug-238-boards-skipped-on-the-word-of-revoked-keys.md) | fixed |
| 239 | [A line that started before a new signing key learned of no revocation](bug-239-no-revocations-after-a-new-signing-key.md) | fixed |
| 240 | [One table server that lagged made every answer unreadable](bug-240-a-lagging-table-server-stops-reads.md) | fixed |
| 241 | [An unsorted input that replaced a sorted one made a shard panic](bug-241-an-unsorted-input-panics-a-shard.md) | fixed |
| 242 | [`save`, and an export that failed, erased disappearing messages that were never shown](bug-242-save-erases-unseen-messages.md) | fixed |
| 243 | [A running messenger whose key file was lost went on confirming messages, and an old key file let the old passphrase in](bug-243-a-lost-key-file-destroys-a-running-store.md) | fixed |
| 244 | [Damage to a store was never reported if a command opened it first](bug-244-a-repair-is-never-reported.md) | fixed |
| 245 | [A revoked journalist's view in the Go package could change the desk](bug-245-a-revoked-view-writes.md) | fixed |
| 246 | [The sender of a disappearing file that failed was left with no word of it](bug-246-a-failed-file-vanishes.md) | fixed |
| 247 | [An answer that a source's restore had lost stayed *delivered*](bug-247-a-lost-answer-stays-delivered.md) | fixed |
| 248 | [A desk dropped posts and additions for lack of room](bug-248-a-desk-drops-posts-for-lack-of-room.md) | fixed |
| 249 | [A scrub read the page cache, and missed damage on the disk](bug-249-a-scrub-reads-the-page-cache.md) | fixed |
| 250 | [A worker whose reads hung was ready, and gathered threads](bug-250-hung-reads-go-unnoticed.md) | fixed |
| 251 | [`status` counted on nodes with a full disk, or without the signing key](bug-251-status-counts-on-unfit-nodes.md) | fixed |
| 252 | [A spare worker that was switched off made `status` list false risks](bug-252-a-spare-worker-counts-as-a-risk.md) | fixed |
| 253 | [A new signing key made one issue unreadable](bug-253-a-rekey-spoils-an-issue.md) | fixed |
| 254 | [A drained table server kept DeaddropTableDown from firing](bug-254-a-drained-table-server-hides-an-outage.md) | fixed |
| 255 | [A gateway overwrote a board's summary that it could not read](bug-255-an-unreadable-summary-is-overwritten.md) | fixed |
| 256 | [Commands said that a failed post or tip was posted, and that an erased message was saved](bug-256-waits-infer-success.md) | fixed |
| 257 | [A repeated knock never left if the conversation was parked, and sent no request during an addition](bug-257-knocking-again-goes-wrong.md) | fixed |
| 258 | [A renewal that was cancelled or given up blocked all others for two days](bug-258-a-cancelled-renewal-blocks-renewals.md) | fixed |
| 259 | [A source that erased its posts was told that someone may have a copy of the desk](bug-259-cancelled-posts-look-like-a-restore.md) | fixed |
| 260 | [Long answers were shown out of order, and a receipt was asked for twice](bug-260-long-answers-out-of-order.md) | fixed |
| 261 | [Posts and times were promised although there was no line for them](bug-261-offers-without-a-line.md) | fixed |
| 262 | [An intact card file was called damaged if the words before it looked like its marker](bug-262-a-card-after-its-own-words.md) | fixed |
| 263 | [A desk that was made while its clock was fast skipped tips without a word](bug-263-a-desk-made-under-a-fast-clock.md) | fixed |
| 264 | [Setting a desk's clock back made it read the day's boards again, and report lost tips](bug-264-a-clock-set-back-rereads-the-day.md) | fixed |
| 265 | [On a full disk, disappearing messages that had been read stayed](bug-265-a-full-disk-keeps-disappearing-messages.md) | fixed |
| 266 | [About 600 unpaid knocks hid a paid tip from every journalist](bug-266-unpaid-knocks-hide-a-paid-tip.md) | fixed |
| 267 | [`keptUntil` was a day too late if the retention was shortened while a tip went out](bug-267-kept-until-ignores-a-new-retention.md) | fixed |
| 268 | [A desk behind a slow proxy read no board](bug-268-a-slow-proxy-kept-a-desk-from-its-boards.md) | fixed |
| 269 | [A line dropped the results of aborted messages](bug-269-aborted-results-were-dropped.md) | fixed |
| 270 | [Rounds that passed during a slow Save got no result](bug-270-no-results-during-a-slow-save.md) | fixed |
| 271 | [One failed Save made a line repeat a result](bug-271-a-result-repeated-after-a-failed-save.md) | **open in part** |
| 272 | [Clients did not find a moved gateway or table server](bug-272-clients-did-not-find-a-moved-node.md) | fixed |
| 273 | [An edition changed a desk's listing before it began](bug-273-a-later-edition-changed-a-listing-early.md) | fixed |
| 274 | [Clients kept a silent gateway's old IP address](bug-274-a-silent-name-was-not-looked-up-again.md) | fixed |
| 275 | [A line sent over 16 long requests in a period](bug-275-too-many-long-requests.md) | fixed |
| 276 | [One lost answer could make a wary client wait a period for its reply](bug-276-a-wary-client-claimed-a-late-onion-late.md) | fixed |
| 277 | [A new FileStore's folder was not synced](bug-277-a-new-file-store-folder-was-not-synced.md) | fixed |
| 278 | [One worker's hung disk aborted a round that had a single shard](bug-278-a-hung-disk-aborts-a-round-of-one-shard.md) | fixed |
| 279 | [`status` promised a zone that rounds did not yet go by](bug-279-status-promises-zones-not-in-force.md) | fixed |
| 280 | [A desk that was restored ahead of time published answers that its sources could not open](bug-280-a-spare-desk-seals-for-erased-keys.md) | fixed |
| 281 | [A `reconnect` that was refused parked the conversation](bug-281-a-refused-reconnect-parks.md) | fixed |
| 282 | [An expired post stayed in a desk's store, and entered its backups](bug-282-an-expired-post-stays-in-the-log.md) | fixed |
| 283 | [A seized desk can find a source that only reads](bug-283-a-reading-source-visits-its-mailbox.md) | fixed |
| 284 | [An invitation that a revoked journalist left open still works](bug-284-an-invitation-outlives-its-journalist.md) | fixed |
| 285 | [A file of pages that is deleted while the messenger runs is not made again](bug-285-a-deleted-file-of-pages.md) | fixed |
| 286 | [A tip that is written under a clock over two days slow fails without sending a piece](bug-286-a-slow-clock-fails-a-tip.md) | fixed |
| 287 | [A lifetime that was chosen under a fast clock undoes the partner's later choice](bug-287-a-fast-clock-wins-the-lifetime.md) | **open in part** |
| 288 | [A cancelled tip stays on its way, and a cancelled post may always have arrived](bug-288-cancellations-are-reported-vaguely.md) | **open in part** |
| 289 | [One replica's hung disk kept four others from starting](bug-289-hung-disk-blocks-a-cold-start.md) | fixed |
| 290 | [`ledger replace` dropped true commits on a replica with a slow clock](bug-290-slow-clock-drops-commits.md) | fixed |
| 291 | [Text that its place on the page hid was sent](bug-291-text-hidden-by-its-place.md) | fixed |
| 292 | [A list's ticks and crosses became dots](bug-292-ticked-bullet-became-a-dot.md) | fixed |
| 293 | [A lossy WebP lost contrast](bug-293-webp-lost-contrast.md) | fixed |
| 294 | [A sound JPEG was called damaged](bug-294-sound-jpeg-was-called-damaged.md) | fixed |
| 295 | [A node that started with a fast clock stayed unready after that was corrected](bug-295-a-fast-clock-at-the-start-keeps-a-node-unready.md) | fixed |
| 296 | [Claims wait while the last copy of their replies gives read errors](bug-296-claims-wait-for-an-unreadable-copy.md) | **open in part** |
| 297 | [A coloured cover made white text on other pages count as visible](bug-297-cover-page-colour.md) | fixed |
| 298 | [A shape covered text that it was not thought to reach](bug-298-shape-covered-more.md) | fixed |
| 299 | [Lines that a fixed height cut off were sent](bug-299-cut-off-lines-were-sent.md) | fixed |
| 300 | [A sheet's conditional formats were misread](bug-300-conditions-were-misread.md) | fixed |
| 301 | [White labels, frames in hidden text and shrunken cells were sent](bug-301-hidden-label-was-sent.md) | fixed |
| 302 | [A PDF's lone cells, drop capitals and slashes were misread](bug-302-pdf-lines-were-misread.md) | fixed |
| 303 | [The format of a cell's first word spread over the cell](bug-303-first-run-spread.md) | fixed |
| 304 | [Number formats gained or lost a minus sign](bug-304-format-gained-a-minus.md) | fixed |
| 305 | [A nested table became one line](bug-305-nested-table-became-a-line.md) | fixed |
| 306 | [Clause letters of other alphabets became digits](bug-306-clause-letters-became-digits.md) | fixed |
| 307 | [The bench counted a `slow` fault that did nothing](bug-307-a-slow-fault-that-did-nothing.md) | fixed |
| 308 | [A power cut brought back an operator's lock file](bug-308-a-lock-file-came-back.md) | fixed |
| 309 | [Full disks make gateways refuse uploads as *full*](bug-309-full-disks-refuse-as-full.md) | fixed |
| 310 | [Digits above each other in a PDF were joined](bug-310-stacked-digits-were-joined.md) | fixed |
| 311 | [Narrow links made position 1 collapse](bug-311-narrow-links-collapse-position-1.md) | **open in part** |
| 312 | [Many shards for each worker made rounds abort](bug-312-many-shards-block-their-workers.md) | fixed |
| 313 | [Uploads are refused as *full* without a flood](bug-313-full-without-a-flood.md) | **open in part** |
| 314 | [A replica that has lost both its log and its database passed for a new member](bug-314-a-lost-member-folder-passes-for-new.md) | fixed |
| 315 | [Clients believed some denials without proof, and missed some revocations](bug-315-what-clients-still-believe.md) | fixed |
| 316 | [Silent gateways in a row cost TLS clients rounds](bug-316-silent-gateways-in-a-row.md) | fixed |
| 317 | [Spare answers kept a round's secret and its cells](bug-317-spare-answers-are-not-erased.md) | fixed |
| 318 | [Nodes dialled a revoked peer without a pause](bug-318-revoked-peers-are-dialled-without-pause.md) | fixed |
| 319 | [An issuer's thief can displace revocations](bug-319-a-thief-fills-the-revocations.md) | fixed |
| 320 | [An operator cannot withdraw a stolen signing key alone](bug-320-a-signing-key-cannot-be-withdrawn.md) | **open in part** |
| 321 | [One stolen gateway has every gateway's ticket key](bug-321-gateways-share-a-ticket-key.md) | **open** |
| 322 | [A small flood can displace a failed gateway's clients](bug-322-a-flood-can-name-a-shard.md) | **open** |
| 323 | [One address can keep four of a gateway's cores busy](bug-323-a-flood-of-hellos.md) | **open in part** |
| 325 | [A stale leader's log hid that another log had lost its end](bug-325-stale-leader-hides-a-shortened-log.md) | fixed |
| 326 | [A new passphrase did not change the spool's key](bug-326-spool-key-outlives-passphrase.md) | fixed |
| 327 | [A restricted source that reconnected was shown to every journalist](bug-327-reconnection-lifts-a-restriction.md) | fixed |
| 328 | [A desk that was taken off the list kept its last keys for renewals](bug-328-delisted-desk-keeps-offers.md) | fixed |
| 329 | [A reload could undo the padlock, and five smaller faults of the page](bug-329-small-faults-of-the-page.md) | fixed |
| 330 | [One hung disk kept 45% of the uploads out of a round](bug-330-one-hung-disk-spends-the-repeat-budget.md) | **open in part** |
| 331 | [A slow disk passed for congestion](bug-331-a-slow-disk-passes-for-congestion.md) | **open in part** |
| 332 | [A parked source was not told that a restored desk had lost its texts](bug-332-parked-source-not-told.md) | fixed |
| 333 | [`save` misled when the running messenger was of the other release](bug-333-save-across-releases.md) | fixed |
| 334 | [1,000 unpaid knocks kept a paid request out of the inbox](bug-334-unpaid-knocks-fill-the-inbox.md) | fixed |
| 335 | [With a cut link, `status` promised to survive any machine](bug-335-a-cut-link-is-not-counted.md) | **open in part** |
| 336 | [With every gateway dead, nothing paged](bug-336-no-gateway-and-no-page.md) | fixed |
| 337 | [After `ledger replace`, a dead gateway holds up readers of boards](bug-337-a-dead-gateway-holds-up-boards.md) | **open in part** |
| 338 | [DeaddropTableDown missed table servers that were cut off](bug-338-wrong-alerts-of-the-table.md) | fixed |
| 339 | [`ledger replace` as root left replicas that could not start](bug-339-a-ledger-that-belongs-to-root.md) | fixed |
| 340 | [A replica with a damaged key file was ready](bug-340-ready-with-a-damaged-key-file.md) | fixed |
| 341 | [An edition with fewer rows dropped a desk's published answers](bug-341-fewer-rows-drop-answers.md) | fixed |
| 343 | [Two tests of floods failed whenever a socket overflowed](bug-343-flood-tests-never-repeat.md) | fixed |
| 344 | [One aborted round failed the test of a client's costs](bug-344-cost-test-and-aborted-round.md) | fixed |
| 345 | [A pause of the load generator failed the test of hostile clients](bug-345-generators-pause-blamed-on-product.md) | fixed |
| 346 | [A late answer drew clients back to a drained gateway](bug-346-late-answer-from-a-drained-gateway.md) | fixed |
| 347 | [A first `go test ./...` took over five minutes](bug-347-first-test-run-too-slow.md) | **open in part** |
| 348 | [A source erased a renewal that a restored desk could still take](bug-348-lapsed-renewal-is-erased-too-soon.md) | fixed |
| 349 | [A late result made the partners change places in their first turn](bug-349-partners-swap-epochs.md) | fixed |
| 350 | [A knock was not counted if a post began before its result came](bug-350-knock-overtaken-by-a-post.md) | fixed |
| 351 | [A store that failed to double kept all the free room](bug-351-failed-growth-fills-the-disk.md) | fixed |
| 352 | [The page said "Connected" while every round was missed](bug-352-connected-while-rounds-are-missed.md) | fixed |
| 353 | [A sheet's text was sent although a neighbour's fill or its row's height hid it](bug-353-cell-beyond-its-room.md) | fixed |
| 354 | [A condition's number format was ignored, and simple conditions marked visible cells](bug-354-condition-changes-format.md) | fixed |
| 355 | [Text under a shape that is anchored in a header was sent](bug-355-shape-in-a-header.md) | fixed |
| 356 | [White text was sent although its inherited fill was set to none](bug-356-fill-set-to-none.md) | fixed |
| 357 | [A PDF's words, cells and amounts left their places](bug-357-pdf-order-of-painting.md) | **open in part** |
| 358 | [A PDF's drawn check boxes and pale strikes vanished](bug-358-pdf-boxes-and-pale-lines.md) | fixed |
| 359 | [Two lines of a cell became one number](bug-359-lines-of-a-cell-join.md) | fixed |
| 360 | [Clauses, list labels and footnotes got other numbers](bug-360-labels-and-notes-change.md) | fixed |
| 361 | [A letter with a logo at the foot of its page was refused](bug-361-logo-at-the-foot.md) | fixed |
| 362 | [Shedding never ended in a network whose rounds are slow](bug-362-shedding-outlasts-congestion.md) | fixed |
| 363 | [A test of the ledger sometimes staged two lost disks](bug-363-a-test-cut-a-log-that-had-voted.md) | fixed |
| 364 | [A source can be advised to reconnect although one more post would do](bug-364-needless-advice-to-reconnect.md) | fixed |
| 365 | [After reconnecting, messages no longer disappeared](bug-365-reconnecting-drops-the-lifetime.md) | fixed |
| 366 | [A crash after a change of passphrase kept the spool's old key](bug-366-a-crash-keeps-the-spools-key.md) | fixed |
| 367 | [A desk relied on one table server](bug-367-a-block-confirmed-on-one-disk.md) | **open in part** |
| 368 | [The end of a cell was sent although its column cut it off](bug-368-cell-cut-short.md) | **open in part** |
| 369 | [A PDF's box that was ticked by a solid fill vanished](bug-369-solid-check-box.md) | fixed |
| 370 | [A PDF's second column gained a leading tab](bug-370-second-column-gains-a-tab.md) | **open** |
| 371 | [A PDF's stacked fraction was broken up](bug-371-stacked-fraction.md) | **open** |
| 372 | [A listing that had not begun kept answers from a source](bug-372-an-announced-listing-blocks-answers.md) | fixed |
| 373 | [A parked source was not told that its desk had left the list](bug-373-a-delisted-desk-goes-unnoticed.md) | fixed |
| 374 | [A lifetime that was chosen after a tip never reached the desk](bug-374-a-lifetime-never-left-a-parked-source.md) | fixed |
| 375 | [A restored source was promised a recovery that needed a line](bug-375-a-restored-source-stays-parked.md) | fixed |
| 376 | [The changelog let clients upgrade before the gateways](bug-376-clients-upgrade-after-position-1.md) | **open in part** |
| 377 | [`status` counted on a table server that reached no other position](bug-377-status-counts-on-an-isolated-table-server.md) | fixed |
| 378 | [A gateway that served nobody silenced DeaddropGatewaysFull](bug-378-an-idle-gateway-hides-full-ones.md) | fixed |
| 379 | [A test of the page ended with its own request under way](bug-379-a-test-left-a-request-under-way.md) | fixed |
| 380 | [After a stall, requests for keys kept a narrow link full](bug-380-requests-for-keys-keep-a-link-full.md) | fixed |
| 381 | [A loss was proved for the wrong shard](bug-381-a-loss-proved-for-the-wrong-shard.md) | fixed |
| 382 | [Lapsed files were reported as lost](bug-382-lapsed-files-reported-as-lost.md) | fixed |
| 383 | [A spare worker that was switched off hid a loss](bug-383-a-spare-worker-hides-a-loss.md) | fixed |
| 384 | [A worker with a hung disk leaked threads](bug-384-a-hung-disk-leaks-threads.md) | fixed |
| 385 | [A failed sync left a hole in a replica's log, and a commit was later called aborted](bug-385-a-failed-sync-leaves-a-hole-in-the-log.md) | fixed |
| 386 | [A desk said that a source which read its answers had not come back](bug-386-a-desk-misses-a-source-that-reads.md) | fixed |
| 387 | [Guesses in the converter changed values and removed visible text](bug-387-guesses-in-conversion.md) | fixed |
| 388 | [A restricted source whose reconnecting tip failed was shown to every journalist](bug-388-a-failed-reconnection-is-unrestricted.md) | **open in part** |
| 389 | [`status` named no risk for a drained worker with the last copy of replies](bug-389-no-risk-for-a-drained-worker.md) | fixed |
| 390 | [After a failed change, the passphrase that worked changed back at a power cut](bug-390-a-new-key-only-in-the-cache.md) | fixed |
| 391 | [A post that a desk has lost can stay delivered](bug-391-a-lost-post-leaves-the-checked-deliveries.md) | **open in part** |
| 392 | [A restored source could erase the keys of a renewal that its desk had taken](bug-392-a-restore-erases-a-finished-renewal.md) | fixed |
| 393 | [A gateway could send one more denial than it was asked for](bug-393-an-extra-denial-after-a-stall.md) | fixed |
| 394 | [A scheduled read could fall between two steps of a test](bug-394-a-scheduled-read-inside-a-test.md) | fixed |
| 395 | [A reconnection that the desk had confirmed was called failed](bug-395-a-reconnection-is-judged-by-its-own-pieces.md) | fixed |
| 396 | [A restored reconnection talked before its tip, and every journalist could read it](bug-396-a-restored-reconnection-talks-first.md) | fixed |
| 397 | [A request to continue a restricted conversation could be open to every journalist](bug-397-a-request-loses-its-restriction.md) | fixed |
| 398 | [Reconnecting a conversation that was parked by hand brought the source to its mailbox](bug-398-a-reconnection-leaves-its-parking.md) | fixed |
| 399 | [A desk tried only once to finish changing its spool's key](bug-399-the-spools-key-is-tried-once.md) | fixed |
| 400 | [A folder that was put back could erase the keys of a renewal that its desk had taken](bug-400-a-cancelled-renewal-in-a-folder-put-back.md) | fixed |
| 401 | [Some narrow links abort every round, and nobody is shed](bug-401-narrow-links-that-shed-nobody.md) | **open in part** |
| 402 | [A zone's failure could make boards unreadable](bug-402-both-homes-in-one-zone.md) | fixed |
| 403 | [A source was advised to post a receipt that ended its conversation](bug-403-a-receipt-ends-a-recovery.md) | fixed |
| 404 | [The test of a closing tab failed on a starved machine](bug-404-a-closing-tab-is-killed.md) | fixed |
| 405 | [A desk that was listed again called answers *published* that were in no block](bug-405-a-new-listing-revives-published.md) | fixed |
| 406 | [A replica with a full disk was ready, and `status` counted on it](bug-406-a-full-replica-is-ready.md) | fixed |
| 407 | [`status` called a position stalled if its own machine's clock was wrong](bug-407-status-trusts-its-own-clock.md) | fixed |
| 408 | [Over a slow link, `status` invented faults of the gateways](bug-408-status-over-a-slow-link.md) | fixed |
| 409 | [`table_rounds` could be changed under a running table](bug-409-table-rounds-under-a-running-table.md) | fixed |
| 410 | [Nothing paged while the gateways were cut off from the workers](bug-410-no-page-for-gateways-without-workers.md) | fixed |
| 411 | [A replica's start could fill its disk](bug-411-a-start-fills-the-disk.md) | fixed |
| 413 | [A node whose name has an IPv4 and an IPv6 address listened only on IPv4](bug-413-a-name-with-two-addresses.md) | fixed |
| 414 | [One worker with a slow link can abort every round](bug-414-one-slow-link-aborts-rounds.md) | fixed |
| 415 | [One valid card in 113,000 was refused](bug-415-a-valid-card-is-refused.md) | fixed |
| 416 | [Two nodes could run in one data folder](bug-416-two-nodes-in-one-folder.md) | fixed |
| 417 | [An inventory took addresses that nobody can dial](bug-417-addresses-that-nobody-can-dial.md) | fixed |
| 418 | [A gateway did not scrub its boards' summaries](bug-418-summaries-were-not-scrubbed.md) | fixed |
| 419 | [After `ledger replace`, workers reported lapsed files as lost](bug-419-an-old-disk-brings-back-lapsed-rounds.md) | fixed |
| 425 | [A proxy in the environment was ignored in silence](bug-425-a-proxy-in-the-environment.md) | fixed |
| 426 | [Behind a proxy that forgets idle streams, a line missed every round](bug-426-a-proxy-forgets-idle-streams.md) | fixed |
| 427 | [The only way to check on a desk erased unread messages](bug-427-a-health-check-erases-messages.md) | fixed |
| 428 | [After a restart, a knock had to be paid for twice](bug-428-a-knock-is-paid-for-twice.md) | fixed |
| 429 | [A journalist could destroy or hide a colleague's conversation](bug-429-a-colleague-removes-a-source.md) | fixed |
| 430 | [A full store refused a new passphrase, a restriction and a removal](bug-430-a-full-store-refuses-protection.md) | fixed |
| 431 | [A line that lost every round was called connected](bug-431-connected-while-missing-rounds.md) | fixed |
| 435 | [A picture was sent without the black box that had been typed](bug-435-a-typed-box-is-not-applied.md) | fixed |
| 436 | [A second tab brought back a draft that had been sent](bug-436-sent-drafts-return.md) | fixed |
| 437 | [A restricted conversation stayed in the dialog that frees a line](bug-437-a-restricted-name-in-the-line-dialog.md) | fixed |
| 438 | [*Private notes* opened with the focus on *Delete…*](bug-438-notes-open-on-delete.md) | fixed |
| 439 | [Unlocking did not return to the open conversation](bug-439-unlocking-closes-the-conversation.md) | fixed |
| 440 | [`dev` did not print its messengers' passphrase](bug-440-dev-hides-its-passphrase.md) | fixed |
| 441 | [A declined source was offered no knock for a day](bug-441-no-knock-after-a-decline.md) | fixed |
| 442 | [*Clear it now* only hid a rescued draft](bug-442-a-cleared-draft-returns.md) | fixed |
| 443 | [After a reload, nothing showed that a tip was half written](bug-443-a-begun-tip-does-not-show.md) | fixed |
| 444 | [*Send the tip* needed a second press after the last keystroke](bug-444-a-tip-needs-two-presses.md) | fixed |
| 445 | [A scanned page was sent illegible, with no warning](bug-445-a-scan-is-illegible.md) | fixed |
| 446 | [The desk's systemd unit made long PDFs fail](bug-446-the-desks-unit-slows-pdfs.md) | fixed |
| 447 | [Kubernetes would not replace a stalled replica](bug-447-kubernetes-keeps-a-stalled-replica.md) | fixed |
| 448 | [`ledger replace` could not be run on Kubernetes](bug-448-no-ledger-replace-on-kubernetes.md) | fixed |
| 450 | [After a restore during a turn, messages could wait for a day](bug-450-a-lost-offer-stalls-the-line.md) | fixed |
| 451 | [A restore could be reported again long after its notice was dismissed](bug-451-a-restore-is-reported-twice.md) | fixed |
| 452 | [Opening a conversation could lift the restriction of a request to continue it](bug-452-a-restriction-by-hand-is-lifted.md) | fixed |
| 465 | [An outage made position 1 shed clients](bug-465-an-outage-sheds-clients.md) | fixed |
| 466 | [Under overload, a client's claims kept meeting the same busy moment](bug-466-claims-keep-their-phase.md) | fixed |
| 475 | [A slow machine of position 1 keeps its gateway's clients](bug-475-a-slow-gateway-keeps-its-clients.md) | **open in part** |
| 490 | [After a lost zone, a client that loses one datagram waits for up to a period](bug-490-a-lost-zone-on-a-lossy-link.md) | fixed |
| 495 | [The test bed's share left out the clients that could not send](bug-495-share-leaves-out-silent-clients.md) | fixed |
| 500 | [A replica left every worker that was upgraded before it off the roster](bug-500-upgraded-workers-miss-the-roster.md) | fixed |
| 501 | [A new board could wait for two old boards that stall](bug-501-a-new-board-waits-for-two-old-ones.md) | fixed |
| 502 | [An older file of a store can be taken for another copy's](bug-502-an-old-file-is-taken-for-another-copys.md) | fixed |
| 503 | [A gateway could keep a client dialling without a pause](bug-503-a-welcome-that-says-accepted.md) | fixed |
| 504 | [A stop just after a knock was composed spent the budget for it](bug-504-a-discarded-knock-is-counted.md) | fixed |
| 520 | [A starved gateway sent denials without proofs before it had found its overload](bug-520-denials-before-an-overload-is-found.md) | fixed |
| 530 | [A gateway dropped most claims that came for one shard at once](bug-530-claims-for-one-shard-are-dropped.md) | fixed |
| 540 | [A skipped probe could show when a step of the last position ended](bug-540-a-skipped-probe-times-a-secret-step.md) | fixed |
| 541 | [The probe took work from healthy machines, and gave it back to slow ones](bug-541-the-probe-misjudges-busy-machines.md) | fixed |
| 570 | [Two limits missed the WebSocket port](bug-570-two-limits-missed-the-websocket-port.md) | fixed |
| 600 | [A connection with a call under way counted as silent](bug-600-a-busy-connection-counts-as-silent.md) | fixed |
| 620 | [Gateways that shared a tunnel left it half idle](bug-620-gateways-that-share-a-tunnel.md) | fixed |
| 635 | [When all workers were starved at once, the first to notice was ejected](bug-635-the-first-of-many-starved-workers-is-ejected.md) | fixed |
| 636 | [A machine with a full link was sometimes not called slow](bug-636-a-choked-machine-keeps-its-clients.md) | fixed |
| 650 | [Links that could carry every upload collapsed](bug-650-hedged-claims-and-silence-collapse-a-narrow-link.md) | fixed |
| 665 | [A claim from just before the commit was left out as a second copy](bug-665-claims-before-the-commit-are-left-out.md) | fixed |
| 666 | [A client ignored a busy gateway's key, and dialled](bug-666-late-keys-are-ignored.md) | fixed |
| 680 | [A stolen gateway could silence other gateways' clients](bug-680-a-stolen-backup-silences-clients.md) | fixed |
| 681 | [A flood of claims stopped all second copies](bug-681-claims-stop-second-copies.md) | fixed |
| 682 | [A jam that a flood caused refused honest clients](bug-682-a-jam-favours-a-flood.md) | fixed |
| 780 | [After a jam, too many clients were shed, and then all came back into another](bug-780-a-second-collapse.md) | fixed in part |
| 781 | [A noisy probe sent a healthy gateway's clients away](bug-781-noise-sends-clients-away.md) | fixed |
| 790 | [Under overload, a lost reply had only three claims in two periods](bug-790-too-few-claims-in-two-periods.md) | fixed |
| 791 | [After a burst of drops, a gateway's pace stayed low for seconds](bug-791-a-cut-rate-recovers-slowly.md) | fixed |
| 792 | [A client that had moved could send its first claim to the zone that had failed](bug-792-a-stale-backup-is-claimed-first.md) | fixed |
| 793 | [While a crowd jams a machine's tunnel, a lost reply cannot be claimed](bug-793-replies-wait-for-a-jammed-tunnel.md) | **open** |
| 810 | [During an upgrade, `status` called a working position stalled](bug-810-status-calls-an-upgrade-a-stall.md) | fixed |
| 820 | [The page redrew a whole desk for each key](bug-820-the-page-redraws-a-whole-desk.md) | fixed |
| 830 | [With a long period, nothing kept a TLS connection open behind a NAT](bug-830-no-keep-alive-in-a-long-period.md) | fixed |
| 831 | [A stolen gateway could keep a new client asking it for key halves](bug-831-false-halves-hold-a-newcomer.md) | fixed |
| 832 | [A desk took two sources for one if their short IDs collided](bug-832-two-sources-with-one-short-id.md) | fixed |
| 833 | [The table servers' fault test read a block that was never confirmed](bug-833-the-table-test-reads-an-unconfirmed-block.md) | fixed |
| 834 | [A client that had lost its first claims waited half a period for the next](bug-834-a-long-wait-after-lost-claims.md) | fixed |
| 835 | [A small network took seven rounds to let everybody back after an overload](bug-835-a-starved-small-gateway-remembers-a-jam.md) | fixed |
| 836 | [The audit's paused nodes died when its shell ended](bug-836-the-audit-dies-with-its-shell.md) | fixed |
| 837 | [Tests with short rounds failed while the disk stalled for minutes](bug-837-the-disk-stalls-for-minutes.md) | **open in part** |
| 838 | [A message is not shown if it draws the ID of an earlier one](bug-838-a-records-id-collides.md) | **open in part** |
| 839 | [Under torsocks, deaddrop connected directly](bug-839-torsocks-is-bypassed.md) | fixed |
| 840 | [The manual's nginx block logged clients' addresses](bug-840-the-proxys-error-log-names-clients.md) | fixed |
| 841 | [`position install --new-network` started no ledger on a freshly formatted disk](bug-841-no-ledger-on-a-fresh-disk.md) | fixed |
| 842 | [An outage of most of another position's workers shed clients](bug-842-an-outage-of-most-workers-sheds-clients.md) | fixed |
| 843 | [A gateway with a fast clock told its clients no crowd](bug-843-a-fast-clock-hides-the-crowd.md) | fixed |
| 844 | [Two workers on one machine counted as two zones](bug-844-two-workers-on-one-machine.md) | fixed |
| 845 | [A replaced gateway was ready, and had no WebSocket](bug-845-a-ready-gateway-without-its-websocket.md) | fixed |
| 846 | [Nobody was paged when the gateways' ports were closed to clients](bug-846-closed-ports-page-nobody.md) | **open in part** |
| 847 | [`doctor` passes a disk that has too little room for all of its nodes](bug-847-doctor-passes-a-shared-disk.md) | fixed |
| 848 | [The runbook's firewall dropped every upload by datagram](bug-848-the-runbooks-firewall-drops-uploads.md) | fixed |
| 849 | [A test of forgotten editions no longer forgot any](bug-849-a-test-outlived-too-few-editions.md) | fixed |
| 850 | [Text that followed a renewal by post went under the old keys](bug-850-text-after-a-renewal-used-the-old-keys.md) | fixed |
| 851 | [Two sources could have one name](bug-851-two-sources-had-one-name.md) | fixed |
| 852 | [A tip without a line never left, and was shown as sending](bug-852-a-tip-without-a-line-never-left.md) | fixed |
| 853 | [Knocking again posted none of the tip](bug-853-knocking-again-posted-no-tip.md) | fixed |
| 854 | [A desk showed a tip, and said that none of it could be read](bug-854-a-desk-called-a-tip-that-it-showed-unreadable.md) | fixed |
| 855 | [A refused text was promised a line, and a delivered one was offered a post](bug-855-refusals-and-offers-that-were-false.md) | fixed |
| 856 | [A repeated tip left although its user had parked it](bug-856-a-parked-repeat-of-a-tip-still-left.md) | fixed |
| 857 | [After a knock on a borrowed line, nothing said that the answer needs a line](bug-857-a-borrowed-knock-never-heard-its-answer.md) | fixed |
| 870 | [A desk that was off for a weekend lost its tips](bug-870-a-weekend-loses-tips.md) | **open in part** |
| 871 | [A source that paid after a brief tip stayed hidden among the junk](bug-871-a-later-payment-did-not-count.md) | fixed |
| 872 | [A desk that was upgraded after the gateways lost the brief tips of that time](bug-872-an-upgraded-desk-lost-brief-tips.md) | fixed |
| 873 | [A published answer was lost with the two servers that took it](bug-873-an-answer-was-lost-with-two-servers.md) | fixed |
| 874 | [A short pause of one position's table servers spoiled a whole issue](bug-874-a-pause-spoiled-an-issue.md) | fixed |
| 875 | [A short restart of a desk skipped an issue, and nothing said so](bug-875-a-restart-skipped-an-issue.md) | fixed |
| 876 | [`status` called a working desk broken for hours after an outage](bug-876-status-failed-long-after-an-outage.md) | fixed |
| 877 | [Boards that were gone kept a returning desk from its tips for hours](bug-877-gone-boards-starved-a-returning-desk.md) | fixed |
| 878 | [A large network could draft no edition for up to a week](bug-878-a-week-of-editions-was-too-large.md) | fixed |
| 879 | [Gateways that an edition added made readers skip boards](bug-879-added-gateways-hid-boards.md) | fixed |
| 880 | [Gateways that lose their disks in turn lose the boards that the workers no longer have](bug-880-old-boards-are-not-repaired.md) | fixed |
| 881 | [A gateway's old boards could make the worker beside it refuse uploads](bug-881-old-boards-could-fill-a-workers-disk.md) | fixed |
| 890 | [A block's pilots showed which locators had rows](bug-890-pilots-show-a-source.md) | fixed |
| 891 | [Whoever has a conversation with a desk can test a seized locator](bug-891-another-source-can-test-a-locator.md) | **open** |
| 892 | [A visit that began offline stored nothing, and could not lock](bug-892-an-offline-visit-stores-nothing.md) | fixed |
| 893 | [A vault with two conversations could fail to read one's answers, visit after visit](bug-893-a-vault-never-reads-one-conversation.md) | fixed |
| 894 | [One failed write dropped a read's answer, and left a false warning](bug-894-a-failed-write-drops-a-read.md) | fixed |
| 895 | [An erased vault left its conversation's locator in the storage](bug-895-an-erased-vault-leaves-its-locator.md) | fixed |
| 896 | [A damaged vault was silently replaced](bug-896-a-damaged-vault-is-silently-replaced.md) | fixed |
| 897 | [A watcher could tell `cover` from a messenger](bug-897-a-watcher-tells-cover-from-a-messenger.md) | fixed |
| 898 | [A line whose store hung stayed *connected*](bug-898-a-hung-store-stays-connected.md) | fixed |
| 899 | [Removing a conversation crashed a vault's program](bug-899-removing-crashed-a-vault.md) | fixed |
| 900 | [An emptied vault was silently replaced, and neighbouring losses were not mended](bug-900-two-kinds-of-damage-to-a-vault.md) | fixed |
| 910 | [A double click sent an unfinished tip to another newsroom](bug-910-a-double-click-sent-a-tip-to-another-newsroom.md) | fixed |
| 911 | [After a lock, Undo brought back the passphrase and the tip](bug-911-undo-brought-back-what-a-lock-had-hidden.md) | fixed |
| 912 | [A tip that could not leave kept the site unlocked](bug-912-a-stuck-tip-kept-the-site-unlocked.md) | fixed |
| 913 | [After the browser's data was cleared, the open site saved into deleted files](bug-913-a-cleared-site-saved-into-deleted-files.md) | fixed |
| 914 | [Browsers named the newsroom's site to every position, and kept their cookies](bug-914-browsers-named-the-site-to-every-position.md) | **open in part** |
| 915 | [The site lost unsent text at a reload or a lock](bug-915-the-site-lost-unsent-text.md) | fixed |
| 916 | [The site misjudged phones in four ways](bug-916-the-site-misjudged-phones.md) | fixed |
| 917 | [Closing the tab before it said Locked left the page unlocked](bug-917-closing-a-tab-undid-the-padlock.md) | fixed |
| 918 | [A browser's own records can show a source](bug-918-a-browser-offers-to-save-the-passphrase.md) | **open** |
| 919 | [Smaller faults of the readers' site](bug-919-smaller-faults-of-the-site.md) | **open in part** |
| 920 | [The tap that uncovered a blank page sent the tip](bug-920-a-tap-on-a-blank-page.md) | fixed |
| 921 | [The site never connected again once its frame had died](bug-921-the-site-outlived-its-frame.md) | fixed |
| 922 | [The padlock ignored hurried clicks](bug-922-the-padlock-ignored-clicks.md) | fixed |
| 923 | [Beside a draft that did not fit, a sent reply came back](bug-923-a-sent-draft-came-back.md) | fixed |
| 930 | [A highlighted or shaded line of a scan was sent as a black bar](bug-930-highlight-turns-black.md) | fixed |
| 931 | [A pale stamp or a pencil line vanished from a scan](bug-931-stamp-vanishes.md) | fixed |
| 932 | [A scan on coloured paper, or one that was half blacked out, was sent illegible](bug-932-coloured-or-half-black-scan.md) | fixed |
| 933 | [The size of a scan ignored the size of its print](bug-933-scan-size-ignores-print.md) | fixed |
| 934 | [The preview of a scan was too small to check for a name](bug-934-scan-preview-too-small.md) | fixed |
| 935 | [A scanned page in an office file left no mark](bug-935-scan-in-an-office-file.md) | fixed |
| 936 | [In doubt, the office readers sent text that may be hidden](bug-936-doubt-sent-hidden-text.md) | fixed |
| 937 | [A name under a navy, red or grey marker was legible in a scan](bug-937-print-under-a-coloured-marker.md) | fixed |
| 938 | [A printer's tracking dots arrived from a JPEG or a cropped scan](bug-938-tracking-dots-in-a-jpeg.md) | fixed |
| 939 | [A dark photograph in a scanned page was sent as a black rectangle](bug-939-dark-photograph-turns-black.md) | fixed |
| 940 | [Print that shows through correction tape or a light marker is sent](bug-940-print-under-correction-tape.md) | fixed |
| 950 | [A restricted source that came back after a removal was shown to every journalist](bug-950-a-restriction-ends-with-its-conversation.md) | fixed |
| 951 | [A journalist could hide or remove what was in a colleague's care](bug-951-an-assignment-is-bypassed.md) | fixed |
| 952 | [The desk's page lifted a restriction, or gave a conversation away, unasked](bug-952-the-page-changes-who-has-a-conversation.md) | fixed |
| 953 | [The activity log counted saves and backups that never happened](bug-953-the-activity-log-counts-what-nobody-did.md) | fixed |
| 954 | [`deaddrop status` changed a store's folder after a crash](bug-954-status-tidies-the-folder.md) | fixed |
| 955 | [A thread left out a message without saying so, and a journalist could pass for the owner](bug-955-a-desk-misleads-its-journalists.md) | fixed |
| 956 | [A restricted source that reconnected twice was shown to every journalist](bug-956-a-reconnection-skips-a-link.md) | fixed |
| 957 | [A declined reconnection came back, and kept a reader who was then taken off](bug-957-a-declined-reconnection-stops-following.md) | fixed |
| 958 | [A restriction on a reconnection does not cover the next one from the same conversation](bug-958-a-second-reconnection-is-unrestricted.md) | fixed |
| 970 | [A desk skipped a post that followed a renewal, and the source was not told](bug-970-a-post-after-a-late-renewal-was-skipped.md) | fixed |
| 971 | [A desk that started with an old date never read a board again](bug-971-an-old-date-stopped-a-desk-for-years.md) | fixed |
| 972 | [A desk's answers stopped for as long as its clock had been ahead](bug-972-a-corrected-clock-stopped-a-desks-answers.md) | fixed |
| 973 | [A store that could not be read was called repaired, and had no backup](bug-973-an-unreadable-store-was-called-repaired.md) | fixed |
| 974 | [A tip paid the price of an old edition, and arrived unpaid](bug-974-a-tip-paid-an-old-price.md) | fixed |
| 975 | [A knock that was written under a clock a month slow never left](bug-975-a-knock-from-a-slow-clock-never-left.md) | fixed |
| 1010 | [A power loss in a large scale model ran out of open files](bug-1010-power-loss-in-a-large-model-ran-out-of-files.md) | fixed |
| 1020 | [The site's comparison of a reader and a source failed by chance](bug-1020-the-sites-comparison-failed-by-chance.md) | fixed |
| 1021 | [A vault kept the ID of a removed conversation](bug-1021-a-vault-kept-a-removed-conversations-id.md) | fixed |
| 1022 | [A restore loses a restriction that was set after the backup](bug-1022-a-restore-loses-a-later-restriction.md) | **open** |
| 1050 | [A cut between two machines aborts a round](bug-1050-a-cut-between-two-machines-aborts-a-round.md) | fixed |
| 1051 | [Lookups wait in turn behind a hung disk](bug-1051-lookups-wait-in-turn-behind-a-hung-disk.md) | fixed |
| 1052 | [A standing queue slows the outcomes](bug-1052-a-standing-queue-slows-the-outcomes.md) | fixed |
| 1060 | [A test replied before the page knew of a taken line](bug-1060-a-test-replied-before-the-page-knew-of-a-taken-line.md) | fixed |
| 1070 | [A few briefly slow machines collapse a wide network](bug-1070-briefly-slow-machines-collapse-a-wide-network.md) | **open in part** |
| 1080 | [One slow worker inflated the crowd](bug-1080-a-slow-worker-inflates-the-crowd.md) | fixed |
| 1100 | [With many shards, waiting calls kept uploads from being confirmed](bug-1100-waiting-calls-fill-a-connection.md) | fixed |
| 1101 | [In a surge, accepted onions' claims waited behind the crowd's](bug-1101-accepted-claims-wait-behind-a-crowd.md) | fixed |
| 1102 | [One lost datagram kept a shed client out for six more rounds](bug-1102-a-lost-request-keeps-a-client-out.md) | fixed |
| 1120 | [A damaged copy and a lost zone lose replies](bug-1120-a-damaged-copy-and-a-lost-zone.md) | **open in part** |
| 1121 | [A lost zone and one old disk lose commits](bug-1121-a-lost-zone-and-an-old-disk.md) | **open in part** |
| 1140 | [A listed desk that was put back by hand published cancelled answers, and told nobody](bug-1140-a-listed-desk-that-is-put-back.md) | **open in part** |
| 1141 | [A short message overtakes a long one or a file](bug-1141-a-short-message-overtakes.md) | **open** |
| 1142 | [Two running copies of a store used a one-time key twice](bug-1142-two-copies-use-one-key-twice.md) | **open in part** |
| 1160 | [An observer can find a ticket's serial, and link a client's addresses](bug-1160-a-serial-can-be-found.md) | **open in part** |
| 1180 | [`status` and `/readyz` missed a cut from another position](bug-1180-a-cut-from-another-position.md) | fixed |
| 1181 | [`doctor` and `operator size` promised too much](bug-1181-disks-sized-without-spares.md) | fixed |
| 1182 | [An operator could not sign an edition that left its part unchanged](bug-1182-an-unchanged-part-is-refused.md) | fixed |
| 1183 | [The WebSocket port refused some proxies' and browsers' requests](bug-1183-proxies-and-cookies-at-the-websocket-port.md) | fixed |
| 1184 | [A short flood during the probe takes a machine out of the rounds](bug-1184-a-short-flood-removes-a-machine.md) | **open** |
| 1185 | [Any web page can flood the WebSocket port through its visitors](bug-1185-a-web-page-can-flood-the-websocket-port.md) | **open** |
| 1186 | [`status` does not name a worker that stalls for under half a second at a time](bug-1186-a-stalling-worker-is-not-named.md) | **open** |
| 1187 | [An edition that an old program had drafted made the week's boards unreadable](bug-1187-an-old-drafter-hides-the-weeks-boards.md) | fixed |
| 1188 | [Overloaded table servers served almost nobody, and raised no alert](bug-1188-overloaded-table-servers-serve-nobody.md) | fixed |
| 1189 | [A position on two hosts could sign no edition after the upgrade](bug-1189-a-zone-could-not-be-named.md) | fixed |
| 1190 | [`status` exited with 0 while every gateway's disk was full](bug-1190-full-gateways-look-well.md) | fixed |
| 1191 | [After an abort on hidden links, everybody was let back in](bug-1191-everybody-returns-after-an-abort.md) | **open in part** |
| 1192 | [Two faults that leases have brought](bug-1192-small-faults-of-leases.md) | **open** |
| 1200 | [Behind a slow proxy a desk hung up on healthy uploads](bug-1200-slow-proxy-upload-cut-off.md) | fixed |
| 1201 | [A full store could not be backed up](bug-1201-full-store-has-no-backup.md) | fixed |
| 1202 | [Ordinary scans were refused as faint writing, and the advice could be false](bug-1202-ordinary-scans-refused.md) | **open in part** |
| 1203 | [A shadow on the sheet let faint print through without a refusal](bug-1203-shadow-sends-faint-print.md) | fixed |
| 1210 | [A reload showed another tab's draft, and a sent or deleted draft came back](bug-1210-tabs-swap-and-revive-drafts.md) | fixed |
| 1211 | [A draft over 256 KiB was silently not saved, and an error outlasted its text](bug-1211-a-refused-draft-was-silently-unsaved.md) | fixed |
| 1212 | [A wrong card file's error was off the screen, and other small faults of the source's page](bug-1212-small-faults-on-a-phone.md) | fixed |
| 1213 | [Another user of the computer could take the desk's ports](bug-1213-the-desks-ports-can-be-taken.md) | **open in part** |
| 1225 | [Hung disks in one zone aborted two rounds](bug-1225-a-hung-zone-aborts-rounds.md) | fixed |
| 1226 | [Lines stayed with a dead gateway that had last said *congested*](bug-1226-a-congested-gateway-dies.md) | **open in part** |
| 1240 | [After fast clocks were set, a new ledger called committed rounds aborted](bug-1240-aborted-after-the-clocks-are-set-back.md) | fixed |
| 1241 | [Late rounds kept a restarted gateway unready](bug-1241-late-rounds-keep-a-gateway-unready.md) | fixed |
| 1250 | [A partner that went back to the fourth release heard nothing on the line](bug-1250-a-partner-that-goes-back-hears-nothing.md) | fixed |
| 1260 | [A missing lease stopped all messages, and raised no alert](bug-1260-a-missing-lease-warned-no-operator.md) | fixed |
| 1270 | [Clients' new rules leave more without an outcome while a jam lasts](bug-1270-new-clients-prolong-a-jam.md) | **open** |
| 1280 | [Pencil on the front was left out as the back of the sheet, and sent at once](bug-1280-pencil-taken-for-the-back.md) | fixed |
| 1290 | [A starved gateway stayed starved after it had got its cores back](bug-1290-a-starved-gateway-never-recovers.md) | fixed |
