# Every bug, the worst kinds first

Oldest first within each topic. An entry is fixed unless it says otherwise.
`scripts/journal-index` writes this page from the entries, so do not edit it.

## Saved data is lost, or a node is stuck

- [An abandoned command removed a later add](abandoned-command.md): a node now looks at the connection between a request's read and its write.
- [Paying for a large row stopped the repair of other keys](arrears-stop-repair.md): a sync steps aside while it waits, and hints are paid by instalments too.
- [A backup lacked rows that a voter had yet to sync](backup-before-sync.md): a node now syncs what it has before it makes its copy.
- [A backup counted an empty node as a copy](backup-counts-empty-nodes.md): it now counts the voters of each partition.
- [A backup missed rows that were being handed off](backup-misses-moving-rows.md) (fixed, and the fix since replaced by one cut): nodes keep them until the copies are made.
- [A log with no readable record passed as whole](blank-log.md): each file now keeps a record that no commit writes over.
- [A close behind a full socket is not seen](close-behind-a-full-socket.md): after a stall, a connection now reads ahead to find it.
- [Concurrent decrements count as one](concurrent-decrements.md).
- [A deadline from before a delete took later adds](deadline-from-before-a-delete.md) (fixed, and superseded by stamps): a write that empties a cart now says when.
- [An emptied cart or a plain `SET` took another write's deadline](deadline-of-another-write.md): a deadline counts only while something that was seen under it is left.
- [An export left out saved carts, and said that all matched](export-omits-carts.md): it now waits until no member can hold a write that reads would miss.
- [Failing reads made a node erase a healthy disk](failing-reads.md): a failed read is no longer damage, and a sector is given up only if the other owners are sound.
- [A handoff left fewer than W copies](handoff-below-w.md): stand-ins keep rows while the owners are too few.
- [An import dropped live sessions on the word of its own clock](import-believes-its-clock.md): deadlines are now judged by the cluster's clocks.
- [An import forgot the carts that it could not copy](import-forgets-a-refusal.md): a refusal that came just before 'Ready to switch' was wiped.
- [An import missed a failover, `SWAPDB` and the deadlines of fields](import-misses-changes.md): it exited with 0 in each case, and now fails and says what to do.
- [An import brought back carts that had been checked out](import-revives-carts.md): its own degraded writes surfaced after its deletes.
- [One large cart stopped a node from ever catching up](large-row-never-travels.md): a row of any size now travels, and goes last.
- [A late clear hid that a cart had been emptied in time](late-clear-hides-an-emptying.md) (fixed, and superseded by stamps): a row keeps every time of emptying, or a stretch that has it.
- [A lifetime that was counted late took later adds](late-lifetime-takes-later-adds.md): it now takes only what its writer saw, or what surely came in time.
- [One machine's wrong clock expired carts](one-machines-clock.md): clocks and notes count by machine.
- [A removal undid a decrement that it had not seen](removal-undoes-a-decrement.md) (fixed, in the end by tickets that carry their views).
- [Expiry destroyed carts whose renewal was saved](renewals-were-lost.md): a cart is now hidden at its deadline, and destroyed only when no renewal can turn up.
- [A restore checked no file](restore-checks-nothing.md): backup and restore now read every checksum.
- [A memory snapshot can lose a saved write](revert-loses-a-write.md) (fixed, unless the node's witness is put back too).
- [A restart hid the holes that a salvage had left](salvage-mark.md): a flush with no commit cleared the flag of a salvage.
- [The cluster was "Settled" while a saved write had one copy](settled-with-one-copy.md): owners now compare after a disk is lost, and after any start.
- [A stand-in kept a row to itself](stand-in-misses-a-row.md): its handoff began before the row was on its disk.
- [A wrong clock and a slow owner left a lifetime without a time](third-clock-is-late.md): another machine is now asked.
- [Wrong bytes for a while cost a node its rows for good](wrong-bytes-for-a-while.md): what a salvage cannot read is kept, and taken back when it can be.
- [A backup lost the rows of nodes that left meanwhile](backup-across-a-leave.md) (fixed, and the fix since replaced by one cut): so do leaves, and a removal fails the backup.
- [A backup lost the lines of guests who logged in meanwhile](backup-loses-a-merge.md) (fixed, and the fix since replaced by one cut): merges wait until every copy is made.
- [The retry of a deadline deleted a later add](deadline-ignores-its-key.md): its idempotency key was ignored, and is now refused.
- [A full cart could be exported and not imported](full-cart-cannot-be-imported.md): its quantities are now added if they do not fit as values.
- [An import deleted a key because of a change in another Redis database](import-follows-another-database.md): it deletes only keys that it has seen in its own.
- [An import took its own pause for quiet in Redis](import-takes-a-pause-for-quiet.md): quiet counts only up to when it last asked.
- [A copy that its backup had given up on lost merged lines](late-copy-is-restored.md) (fixed, and the fix since replaced by one cut): `restore` refuses it.
- [After a revert, a saved decrement is undone where its units have moved](moved-units-come-back.md) (fixed by tickets that carry their views).
- [An edit with an old context brought back a deadline that had been dropped](old-context-revives-a-deadline.md) (fixed, and superseded by stamps).
- [After a revert, a pile with many issuers loses even its last put](pile-of-many-lanes-loses-a-put.md) (fixed, and its last case at level 13): they share 64 hashes.
- [After a revert, a removal raised a quantity](removal-mistakes-another-write-for-its-units.md): it took another line's write for the units that a decrement had seen.
- [A planned restart made stock clients add twice](restart-doubles-adds.md): a node closes between pipelines, and opens its ports once it has its name.
- [A TLS close was not seen](tls-close-is-not-seen.md): the node now asks the TLS session as well as the kernel.
- [An add just ahead of a removal loses its line's details](add-beside-a-removal-loses-its-details.md) (superseded by turns).
- [Clearing a guest took a nameless item from the shopper](clear-takes-a-nameless-line.md): the empty name was taken for an object's.
- [A closed client's `DEL` wiped a later add, behind a slow link](close-behind-a-slow-backlog.md).
- [`RENAME` and watched transactions raced with other commands](commands-on-several-keys-race.md) (fixed while commands take turns).
- [Two empty volumes had a renewed cart destroyed](empty-volumes-destroy-a-renewal.md): the sweep waits for disks that go together.
- [An export lacked a value that was renamed onto another key](export-misses-a-rename.md): its second pass now takes changed values too.
- [The feed lost changes, or its cursor, when nodes left](feed-lost-changes-with-nodes.md).
- [A grown cluster confirmed a write on one disk](grown-cluster-saves-on-one-disk.md) (fixed where the note exists).
- [An import made its Redis evict keys](import-evicts-its-source.md): it now measures a key before it reads it, and fails if Redis evicts.
- [A machine started nodes of the old cluster beside a restore](machine-passes-over-a-restore.md): it now refuses, and new nodes that their seeds reject take no writes.
- [A transaction moved a line into a full key, and it was in neither](move-into-a-full-key.md).
- [A move could leave a line in neither cart](move-leaves-a-line-in-neither-cart.md): a line now leaves its cart only if the other has it.
- [`MOVED` reordered a pipeline, and reached the program](moved-reorders-a-pipeline.md).
- [An import that was refused wrecked the live cart](refused-import-wrecks-a-cart.md): it cleared the cart before a later write was refused.
- [`RENAME` splits an add from its `expires_in`](rename-splits-expires-in.md) (fixed since, by saving both as one write).
- [Two renames onto one list gave one's head and the other's tail](renamed-lists-hide-elements.md).
- [A damaged backup id, or a reused name, restored a stray cluster](restore-makes-a-stray-cluster.md): both are now refused.
- [A retried checkout left a line in no order and no cart](retried-checkout-loses-a-line.md): what only some attempts took is put back.
- [A retry with `expires_in` gave its lifetime to the shopper's next cart](retry-renews-the-next-cart.md) (fixed, and at level 13 superseded by saving both as one write): it now gives only what its first attempt may owe.
- [A retry with `expires_in` through a lagging owner made later adds expire](retry-through-a-lagging-owner-expires-adds.md) (fixed, and at level 13 superseded by saving both as one write): only its home was asked whether it was a retry.
- [The scrub checked the page cache, and not the disk](scrub-reads-the-cache.md): it now reads the device.
- [Adds expired although they came after the deadline, on a machine that started with a slow clock](slow-clock-at-a-start.md): they get a birth that no earlier deadline is for.
- [Tidying a guest's cart took the shopper's line](tidying-takes-a-line.md) (superseded, since a merge takes nothing back): a removal saved its time, and now nothing is taken back.
- [A replaced twin's trace passed for a line](trace-passes-for-a-line.md): a store now ends it.
- [An import or export went on in another cluster](transfer-strays-into-another-cluster.md): each request now names its cluster.
- [A unit that a removal could not see loses its line's details](unseen-unit-loses-its-details.md) (superseded by turns): the removal's date tells it from a new line. [So did an add just ahead of one](add-beside-a-removal-loses-its-details.md) (fixed).
- [`ZADD NX` undid a saved score](zadd-nx-undoes-a-score.md).
- [An add that raced a removal in another data center lost its price](add-in-another-data-center-loses-its-price.md) (fixed, but for a unit beyond a split, or a clear of over 1,000 priced lines): the removal's replicas knew of the add, and nobody asked them.
- [`APPEND` deleted a key's other types](append-deletes-other-types.md).
- [A backup deleted itself](backup-deletes-itself.md): a copy is sent from its cut, and never lies in the backup directory.
- [A new backup rested on archived or damaged chunks](backup-rests-on-unreadable-chunks.md): every chunk is read, and sent again if it cannot be.
- [A removal in a stall took the price of the units that stayed](blind-removal-strips-a-price.md) (fixed, unless no owner is in reach at all): its look found no owner, and it went on without.
- [A close behind a burst went unseen for half a second](close-behind-a-slow-burst.md).
- [A deadline in seconds deleted the cart](deadline-in-seconds-deletes-the-cart.md): a time that looks like seconds is refused.
- [Two overlapping logins with `plain` stripped a line's details](double-login-hides-details.md): the second attempt took the first one's copy for the shopper's line.
- [Two empty volumes in turn had a renewed cart destroyed](empty-volumes-in-turn.md): an absence stays open until its renewals have been copied again.
- [An export lacked a line that moved twice](export-lacks-a-line-that-moves-twice.md) (partly fixed): the third pass is always made. An export is still no snapshot.
- [Finishing a stopped merge took the price of a line that stayed](finished-merge-strips-a-price.md): all that was left of its claim was the details.
- [One flipped bit made a refilled node lose a table, unnoticed](flipped-bit-hides-a-refilled-table.md): the inventory has a hash of RocksDB's manifest.
- [A guest's 0 took the place of the shopper's 7](guests-zero-hides-a-copied-number.md): a copied value yielded to any later one.
- [A half closed connection's removal ran when the node had no memory to find the close](half-close-beyond-the-memory.md) (fixed before it was released): a look with no memory or time let the removal run.
- [A late listing had a backup delete its own chunks](late-listing-prunes-a-backup.md): each node records its backups' names, and prunes before it sends.
- [A login with `expires_in` lost the guest's lines](login-loses-its-lines-at-a-deadline.md): the lines were saved before the deadline, and the renewal after it.
- [One timeout from S3 cost a node its copy](one-error-costs-a-copy.md): every request to a bucket is repeated.
- [A line that only one side merged as `plain` lost its details](plain-copy-loses-its-details.md): the copy had a dot of its own, and its details did not.
- [Putting a cart back from a backup deleted it](putting-a-cart-back-deletes-it.md): a passed deadline is left out, and an import spares a renewed cart.
- [A read of a long cart deleted a line's price](read-strips-a-price.md): tidying made dead the units that its reprieve waited for.
- [A checkout that "wrote nothing" emptied the cart](refused-checkout-empties-the-cart.md): the error of its last step was given for the whole command.
- [A repeated `PUT …/deadline` deleted later adds](repeated-deadline-deletes-later-adds.md): it was a read and a write, and took no idempotency key.
- [A repeated name spoilt a backup in a slow bucket](repeated-name-spoils-a-backup.md): a backup claims its name in the bucket.
- [A restore could draw in a new node of the original](restore-draws-in-new-nodes.md) (partly fixed): a new node stays if most of its seeds are silent.
- [A resumed export left out saved carts](resumed-export-omits-carts.md): it waits for the cluster to settle each time that it starts.
- [`restore --salvage` kept nothing of a copy in a bucket](salvage-keeps-nothing-of-a-bucket.md): a damaged chunk is taken as it is, and a missing one padded.
- [A stopped checkout left a line without its details](stopped-checkout-leaves-no-price.md): a merge passed over the units, and moved their details.
- [Two lists that were saved at once over HTTP hid each other's elements](two-lists-hid-each-other.md): every writer of a position wrote one field.

## Security

- [A deleted cart can keep a hash of an item's name](burial-outlasts-erasure.md) (open): a burial waits for dots that were lost. Keying the hash by the cart's name failed.
- [A removed machine's last message was believed](last-word-of-a-removed-machine.md): a removed member's word dismisses nobody.
- [A flood of `/metrics` slowed every other token](metrics-flood.md): requests that wait together share one page.
- [One token can slow the others, and a readable credential is accepted](one-token-stalls-others.md) (fixed, but for floods of handshakes).
- [A removal left a credential valid](removal-leaves-a-credential.md) (fixed, but for two removals of one name that are dated by wrong clocks): a removal closes the name, and only its number opens it again.
- [Recorded packets can be replayed just after a revert](replay-after-a-revert.md) (open): the node has forgotten that it took them.
- [A revoked machine stopped the cluster through a joiner](revoked-machine-through-a-joiner.md) (fixed for nodes that join, restart, wake or are cut off): a node asks what is revoked before it believes callers, and before it takes one peer's word for a removal.
- [Expired carts outstayed `--erase-within`](sweep-outlasts-erasure.md): a sweep that is late leaves its pace behind.
- [A salvage kept deleted objects for good](values-without-rows.md): values whose rows were lost are now deleted.
- [A flood pushed out a client in its handshake](flood-pushes-out-a-client.md): the address with the most strangers now loses one.
- [A leave revokes no credential](leave-revokes-nothing.md) (open): the name must be removed as well.
- [A restored node undid a rotation of its secret](restored-node-undoes-a-rotation.md): its own cluster file now counts once it is changed.
- [A salvage took a client's value for rows](salvage-believes-a-value.md): a block is now believed only for its place in the table.
- [One token's scripts kept all others waiting](scripts-hold-every-slot.md): no token gets every slot, and time is checked between instructions.
- [`--addr http://` with `--tls-ca` sent the token in the clear](token-in-the-clear.md): it is now an error.
- [A deleted token went on working while its file's disk hung](tokens-file-hangs.md): the file now counts as unreadable after 30 s.
- [A backup in a folder was open to every user](backup-in-a-folder-is-open.md): a node's chunks are in a private folder.
- [A crash in an upload left the copy on the node](crash-in-an-upload-leaves-the-copy.md): the copy is the cut, which each start deletes.
- [`lost+found` kept deleted backups for good](lost-and-found-stops-pruning.md): folders that are no backup are passed over, and a failure is reported.

## Wrong answers

- [An add to text can be saved and never show](add-to-text-in-a-cut.md) (fixed for slow owners).
- [A degraded write was answered before its mark had arrived](answered-before-its-mark.md): its replicas relay the mark, and it waits for that.
- [One Redis connection can lose its own order](connection-loses-its-order.md): it now remembers its writes, and merges them into its reads.
- [A degraded read showed half of a request](degraded-read-shows-half.md): a later edit's context brought the removal without the add.
- [An edit shows before the request that it built on](edit-shows-before-its-cause.md) (fixed on 2027-01-09 for a request that removed a line, as "Saying so" explains, and then for any request): a read knows that it lacks one, and says so.
- [An `EXPIRE` that answers 0 can still give a deadline](expire-answers-zero.md): after a degraded read it now says `-UNCONFIRMED`.
- [Reads missed a write that a node held while it took its name](held-write-is-missed.md): what a node stored under a false ring is now marked.
- [`HINCRBY` can give a wrong answer](hincrby-answers-wrongly.md): it is now refused on text, answered in turn, and nil when the quantity is not known.
- [A read showed a retry before its aliases had come](leased-read-before-the-aliases.md): they now come with the word that its record is safe.
- [Local reads can be stale without saying so](leases-read-stale.md): a holder asks a second machine the time, and a grantor checks that its holders have each write.
- [A line can outlive its cart's deadline](line-outlives-its-cart.md) (fixed, and superseded by stamps).
- [A lone node shows carts as empty while their rows read wrong](lone-node-shows-lost-rows-as-empty.md): it refuses reads until the rows are back, or are given up.
- [A merge can miss a removal, or be refused for good](merge-misses-or-blocks.md) (the refusal is fixed): attempts now agree on a winner. A missed removal was thought to have no cure.
- [Merging a guest's cart revived, doubled and dropped lines](merge-of-a-guests-cart.md): a merge now reads every owner, and claims the lines first.
- [A strict read missed a removal, when two tokens had been merged](merged-tokens-lose-a-removal.md): the merge dropped a burial, for want of the dot's field.
- [One dot stands for a whole record](one-dot-stands-for-a-record.md): after an edit of one of a retried request's lines, a strict read could count the others twice.
- [`HINCRBY` answered with one owner's quantity](one-owners-quantity.md) (fixed, if an owner that has the earlier add confirms this one): it answers nil if an owner that is catching up has more.
- [Replaced, removed or reverted owners give stale reads that are not flagged](ousted-owners-read-stale.md) (fixed, but for two cases that cannot be, and a slow witness to some reverts): the small side of a cut flags its reads, and a node that wakes waits or catches up.
- [Two owners on old or empty disks answer before they have caught up](owners-answer-before-catching-up.md): only an owner that votes can vouch for another.
- [`HINCRBY` answered with the previous owners' quantity](previous-owners-give-a-quantity.md): only owners report, and while all are new the add reads its line.
- [A read gives up on slow owners](read-gives-up-on-slow-owners.md).
- [A read kept the votes of owners that had been replaced](read-keeps-ousted-votes.md): it now begins again when it hears of that.
- [A read can miss a degraded write](reads-miss-degraded-writes.md).
- [A degraded Redis read could not say so, and answered anyway](redis-reads-were-stale-in-silence.md): it now waits, and then fails with `-TRYAGAIN`.
- [A `DEL` left what an owner that was catching up held](removal-passes-over-an-owner.md): the read before it now takes such copies in.
- [A request was seen in part](request-seen-in-part.md): an edit repeats removals only in the lines that it replaces.
- [A retry counted twice, or brought a removed item back](retry-counts-twice.md) (fixed in part): dots no longer travel ahead of their records, and an owner catches up on records. Two narrow cases with lost disks are left.
- [A retry counted twice just after replaced owners were back](retry-twice-beside-a-replaced-node.md) (fixed in part): the small side of a cut settles no record, and those that it had settled are woken to go with their rows.
- [Expired sessions came back, and overwritten strings showed again](sessions-came-back.md): a Redis write now carries the time of two clocks.
- [A degraded read counts a retry twice just after a heal](settled-twin-travels-alone.md) (fixed in part): rows wait for the records that a cut has stranded, and bring those that were settled in the last two minutes.
- [With six owners, the default quorums did not overlap](six-owners-read-stale.md): `init` now chooses R + W > N.
- [A link that has just become slow is taken for a cut](slow-link-taken-for-a-cut.md) (fixed, from when anything has crossed the link).
- [A write that was stored again travelled without its record](stored-again-without-its-record.md): a third attempt could count too.
- [A machine that was suspended with its clocks read stale data](suspended-machine-reads-stale.md): quorum reads are now the default.
- [A failing Redis read made clients repeat the adds beside it](tryagain-repeats-adds.md): it gets `-TRYAGAIN` only where a resend is harmless, and fails before the client times out.
- [A retried put showed on two pages](twins-on-two-pages.md): a cursor carries the dots that its pages showed.
- [`DBSIZE` estimated far below its limit](dbsize-estimates-too-soon.md): its ranges now share their budget.
- [A degraded read compared too few records](degraded-read-compares-few-records.md): it now asks for those that a page had no room for, and waits for slow replicas.
- [A read misses a holder that reaches no owner](holder-reaches-no-owner.md): a relay for marks helped, and holders that tell every member ended it.
- [A lone node hid its holes after a lost table, and in a backup](lone-node-hides-its-holes.md): a missing table counts as unread, and the backup fails.
- [A lone node still hid its holes](lone-node-misses-lost-tables.md) (replaced by a rule for every N): a salvage knows which tables there should be, and a new owner does not catch up from holes.
- [A merge ignored a huge negative number, and drops a line that was lowered to zero](merge-of-odd-numbers.md) (fixed, the second by tickets that carry their views).
- [Four wrong answers about odd names and very large numbers](odd-names-and-largest-numbers.md): in `cart get`, `HSCAN` and `EXPIRETIME`.
- [A power cut and a lost disk left half of a request](power-cut-leaves-half-a-request.md) (fixed, since burials have no cap): burials overflow sooner than was thought, and a quorum read is no shield.
- [A power cut undid a read's sharing of a record](power-cut-undoes-a-reads-sharing.md) (fixed in part): with a lost disk as well, a retry brought a removed item back. Any read's context now carries about sixteen records.
- [A removal just after the deadline brought the cart back](removal-revives-an-expired-cart.md): the answer to its look was thrown away.
- ["Add a pen, remove the mug" dropped the deadline](swap-drops-the-deadline.md): the order of a request's changes now counts.
- [A lessee that was put back by 26 ms read stale](lessee-put-back-reads-stale.md): questions to the timekeeper go on the channel.
- [An add was told of units that had been removed](add-counts-removed-units.md): an edit says which removals it only repeats.
- [An add can expire with a deadline that a checkout beyond a cut should have dropped](add-expires-after-a-checkout-beyond-a-cut.md): it lent its time to another.
- [An add expired with a guest's cart that a login had emptied](add-expires-after-a-login.md): a merge left the deadline live.
- [An add expired with a cart that had been emptied](add-expires-with-an-emptied-cart.md): its deadline could not tell that it had missed a removal.
- [Adds to text or to another type were saved, and told numbers](add-misses-a-type.md) (partly fixed): reports have the type, and such an add answers nil. Taking it back made the error untrue.
- [Adds were told the sums of other turns](adds-are-told-other-sums.md): the home takes out the new units, and one tally puts them back.
- [An add turned another type into a hash](adds-change-a-keys-type.md): a read now decides whenever the home has another type.
- [Adds were told other sums as their key's owners changed](adds-in-a-move-get-other-sums.md): seven causes, of which the first was a handover that did not wait for answers.
- [An owner showed both attempts of a retry after fetching from a stand-in](backfill-without-receipts.md): no row travels without its receipts.
- [A renewal that saw no cart cost the cart its deadline](blind-renewal-shakes-a-deadline.md).
- [A line that two sides had merged came back, or counted twice](bought-line-comes-back.md): a correction now knows which copy is the double.
- [`can-stop` let the only copies of saved writes go](can-stop-lets-holders-go.md).
- [`can-stop` relied on full disks](can-stop-relies-on-full-disks.md).
- [`can-stop` took silence for yes, and a new disk for the old one](can-stop-takes-silence-for-yes.md).
- [A checkout across the upgrade kept its deadline](checkout-across-the-upgrade.md): an old context's time passed for a deadline that was over.
- [A checkout got lines that a merge was moving](checkout-gets-moving-lines.md) (fixed, since a checkout reads back): waiting was not enough, and taking sold lines back lost some.
- [`cjson` changed arrays and numbers](cjson-changes-shapes.md): it now follows Redis's rules.
- [A checkout undid a renewal, and an add expired](clear-undoes-a-renewal.md): a shorter deadline from beyond a split was all that was left.
- [A closed client's `EXPIRE` can take a later add](closed-expire-takes-a-later-add.md): the node looks for the close again as the write's dots come.
- [A cart lost its deadline, and expired lines came back](deadline-lost-with-a-node-down.md): footings took silence for a checkout.
- [Lines expired from a cart that showed no deadline](deadline-that-no-read-shows.md): reads went by the latest birth.
- [A checkout in a split undid a renewal](degraded-read-spares-a-void-deadline.md): old drops could not be told from new.
- [A login that was sent twice brought a retried add twice](double-login-doubles-an-add.md): an attempt now claims anew when a twin turns up.
- [Edits during a merge were miscounted, or got the wrong deadline](edits-during-a-merge.md) (fixed while requests take turns, now however busy the guest is): it moved only what its first read had shown.
- [A cut-off side saved every edit twice](edits-saved-twice-in-a-cut.md) (fixed for carts with no deadline).
- [`expires_in` missed its own add](expires-in-misses-its-add.md): the deadline came from a read that lacked the add.
- [An export held carts that had never existed](export-mixes-two-reads.md): it laid one read over another.
- [With over 48 members the feed said `caught_up` too soon, and forgot gaps](feed-caught-up-too-soon.md).
- [The feed's expiry lacked its deadline](feed-expiry-lacks-its-deadline.md).
- [The feed guessed how a cart had ended](feed-guessed-how-a-cart-ended.md) (fixed, except for one order of ends across a split).
- [The feed missed what leavers had passed on to an earlier build](feed-misses-old-inherited-changes.md).
- [The feed's last word on a cart was a wrong or an earlier end](feed-told-an-old-end.md).
- [A gap in the change log let an old disk vote](gap-in-the-change-log.md): a dropped range now takes the batch's own entries.
- [A hung disk passed for a healthy one](hung-disk-passes-for-healthy.md): `status` and `can-stop` now count it as failed.
- [A retried add outlived its cart](late-attempt-outlives-its-cart.md) (one cause is fixed): a stalled attempt amended its stamp.
- [Five bugs that were given tests, and no fix](left-in-the-doors.md) (partly open).
- [A line that was saved for later and moved back expired](line-moved-back-expires.md): the deadline of the emptied cart was only idle.
- [A login after a checkout expired with the old cart](login-after-a-checkout-expires.md): a graft never knew which cart it joined.
- [With an owner down, a login leaves lines with the guest](login-leaves-lines-with-the-guest.md) (fixed from level 13, where a merge sends every line): its answers now say so. Dropping them at the next login lost lines.
- [A retry brought back an item that a read had shown among many](many-attempts-shown-from-memory.md) (fixed for reads that are not degraded): such a read waits for the disk.
- [A merge with `max` or `plain` lost units as the shopper's cart expired](max-at-the-shoppers-deadline.md): it now sends the rest to her next cart.
- [A merge with `max` kept units that the guest had removed](max-is-not-corrected.md) (superseded, since a merge takes nothing back): a move now records what was not sent.
- [A merge with `max` left details that outlived their line](max-leaves-details.md) (superseded from level 13, where details come with their units): it now sends them only with a unit.
- [A merge was refused while its connection wrote to the guest](merge-refused-on-a-shared-connection.md): it now looks only for writes from before it began.
- [A merge's retry took the next guest's line](merge-retry-takes-a-later-line.md) (no store can avoid it): to give it back did more harm.
- [A merged line expired with a deadline that no read showed](merged-line-beside-an-expired-cart.md): an earlier cart's lines passed for that deadline's.
- [No node gives turns beside a full disk, or in a data center with no partitions](no-node-gives-turns.md) (fixed, from level 13): the first owner elsewhere that has room gives them.
- [The feed called an expiry from before the upgrade a delete](old-expiry-passes-for-a-delete.md): an old row gets the lowest epitaph, and its entries' order decides.
- [Two checkouts can get one line under two ids](one-line-has-two-ids.md) (fixed for a resent add, and no store can avoid the rest): one id for a line cannot show every overlap.
- [An add that overflowed showed until it was taken back](overflow-shows.md): its home holds it back, or else it stays and answers nil.
- [A strict checkout got a retried add twice](overtaken-edit-gets-twins.md): an overtaken edit compares receipts.
- [Racing first adds lost the deadline](racing-first-adds.md): two writes in one delta passed for one.
- [A read left out an owner that was in reach](read-leaves-out-an-owner-in-reach.md): it compares receipts in pages.
- [A read beside an unawaited `CART.ADD` showed it too early](read-shows-own-add-too-early.md): such a read is made again.
- [Two shortcuts let a read pass over a holder in reach](reads-pass-over-a-holder.md): both are deleted.
- [A bought item came back after an outage of a night](receipts-age-in-a-long-outage.md) (fixed, within a bound).
- [A `DEL` of several keys said that it wrote nothing, and had removed some](refused-del-removes-keys.md).
- [An add that is removed at once can answer nil](removed-add-answers-nil.md) (open): the read of its line comes too late.
- [A renewal that raced with an edit left its cart no deadline](renewal-races-a-swap.md).
- [An add beside a login expired, and a checkout beside one sold a line twice](requests-race-with-a-merge.md): a merge took no turn.
- [Retiring a data center let an old disk vote](retiring-lets-an-old-disk-vote.md).
- [A retried put shows beside what replaced it](retried-put-shows-beside-its-successor.md) (fixed, for the last sixteen puts): an object's context has the receipts of its last sixteen puts.
- [Two retries beyond a split take the next cart's deadline](retries-drop-the-next-deadline.md): a blank deadline leaves no sign on another.
- [A retry with `expires_in` took the deadline from its cart](retry-drops-a-deadline.md) (fixed, and never released): saving it again made it look late.
- [A retry that began a new cart expired with its first attempt](retry-expires-with-its-first-attempt.md) (fixed, at the cost of a line that can be late): the later attempt now counts, so a line can be late.
- [A retry left its cart a short deadline that had never seen it](retry-leaves-a-short-deadline.md) (fixed, and at level 13 superseded by saving both as one write).
- [A retry can shorten a renewal that a checkout has voided](retry-shortens-a-void-renewal.md) (fixed since, by saving both as one write).
- [A retry with `expires_in` made later adds expire](retry-with-expires-in.md) (fixed, and at level 13 superseded by saving both as one write): it replaced whatever deadline the key had by then.
- [A merge with a reused key got 200 and moved nothing](reused-key-skips-a-merge.md): it now gets 422.
- [A rolling change of R and W read stale](rolling-change-of-quorums.md) (fixed, from level 12): members tell each other their quorums.
- [The decoder took a row that no merge makes](row-with-two-forms.md): it expected the end of a dot that had ended.
- [A line that was saved for later missed its removal](saved-for-later-keeps-a-removed-line.md) (superseded, since a merge takes nothing back): a move of some items no longer takes that for an emptying.
- [A script lost confirmed updates, and no metric said so](script-goes-out-of-turn.md): an edit that depends on its read is never merged out of turn.
- [A chain of merges kept a removed line](second-merge-outruns-a-correction.md) (superseded, since a merge takes nothing back): a move from a split now stays open for 20 s longer.
- [A removal behind a slow link lost its `expires_in`](slow-removal-drops-its-lifetime.md) (fixed, and at level 13 superseded by saving both as one write): a slow read passed for a repeat.
- [A slow write can split a watched move](slow-write-splits-a-move.md) (fixed, by finishing transactions): the second key is held for less time than the first may take to save.
- [A large checkout's token could not be sent back](token-of-a-large-checkout.md): it named every line.
- [The token of a write with `expires_in` lacked its deadline](token-omits-the-deadline.md): it was that of the changes alone.
- [A trim or a pop could be undone after its retry was answered](trim-is-undone.md) (fixed where the retry's read is not degraded): it repeats the removals that it has read.
- [At a heal, two strict checkouts both got the cart](turn-ends-before-its-merge.md): a turn lasts until its delta is merged.
- [Two checkouts both got the cart as its owner changed](two-keepers-in-a-move.md) (fixed, from level 12): the former keeper hands its turns over.
- [Two leaves at once can leave fewer than W members](two-leaves-go-below-w.md) (open).
- [The systemd unit hid the device that tells of snapshots](unit-hides-vmclock.md).
- [A write at the deadline left its key with none](write-at-the-deadline.md): it rested on the old key, and began a new one.
- [An add came between an edit and the word of its first round](an-add-came-between-an-edit-and-word-of-it.md) (fixed, but a rarer case is left): a new keeper forgot that an edit had had its turn elsewhere, if an add came between that word and the edit. The add was told a later sum.
- [Attestations showed half of a request after a three-way cut](attestations-showed-half-a-request.md) (fixed before it was released).
- [A cache in front showed a cart that had been sold](cache-shows-a-sold-cart.md).
- [A checkout dropped the deadline of a later add](checkout-drops-a-later-adds-deadline.md): its last write ended whatever deadline its last read showed.
- [`take` ignored a `Cartwheel-Context` header](checkout-ignores-a-context-header.md): objects take their context in that header.
- [A `clear` with an old context dropped the deadline of the lines that stayed](clear-drops-the-deadline-of-what-stays.md) (fixed, unless its look fails or misses the line): it ended every deadline that its context had seen.
- [`CLIENT KILL` left a transaction half done](client-kill-splits-a-transaction.md).
- [A connection showed the lines that it had sold](connection-forgets-its-checkout.md): a checkout's write was not among its connection's own.
- [An add with a lifetime never expired after a cut](deadline-never-ends-after-a-dropped-renewal.md) (fixed for deadlines that are not degraded): nothing said how long the dropped deadline was to last.
- [A `plain` login at the deadline showed the guest's line without its details](expiry-hides-a-guests-details.md): a read shows expired units as superseded, like those that a set has replaced.
- [The feed missed a cart that one pipeline filled and emptied](feed-misses-a-pipelines-cart.md): an add and its removal made one write, which changed nothing.
- [The feed was wrong about checkouts](feed-was-wrong-about-checkouts.md) (fixed, from level 14): each copy said whether its own step had a sale, and not what had emptied the cart last.
- [A fresh context could not buy a lowered line](fresh-context-cannot-buy-a-lowered-line.md): units that a checkout hides passed for dots that were issued twice.
- [`HGETALL` showed an edit without the request that it built on](hgetall-shows-an-edit-before-its-cause.md).
- [A holder forgot fenced writes whose owners differed only in their order](holder-forgets-other-orders.md) (fixed before any release): fences and stowed writes now both go by the owners' digest.
- [A merge's late first attempt dropped the deadline of a cart that was never empty](late-graft-drops-a-deadline.md): it was reviewed as if its lines were new.
- [A merge showed −1 for −3](lowered-zero-hid-a-negative-number.md): a merge brought a zero that its line did not show.
- [A merge with `max` missed a very low quantity](max-missed-a-very-low-quantity.md).
- [A merge with `EX` moved its lines, and said that nothing was written](merge-says-nothing-was-written.md): the deadline's write was refused after the lines had moved.
- [Three ways in which a merge left too many units](merges-count-twice.md) (one fixed, two open): three leftovers of earlier designs, each now with a test.
- [One oversize command made a pipeline add eleven times](oversize-command-multiplies-adds.md).
- [A large cluster's panel could take a small side for the large one, and the reverse](panel-is-no-fair-sample.md) (fixed, except under strain): a node in doubt now asks every member, and seats only those that answer.
- [A short pause refused `CART.ADD … EX`, and go-redis then added twice](pause-refuses-a-lifetime.md).
- [Reads pass over holders whose disks have failed](reads-pass-over-failed-holders.md): a holder names who else got its writes.
- [A read passes over holders behind a full link](reads-pass-over-far-holders.md): one slow answer earns a wait.
- [A merge that "moved nothing" moved the lines](refused-merge-moves-the-lines.md): its claim stood, and a checkout finished it.
- [`remove` returned before anything had moved](remove-returned-before-the-move.md): a node that did not answer counted as having nothing to move.
- [A line that one write removed and added again kept its deleted details](replaced-line-keeps-its-deleted-details.md): the removal took its own new unit for another's.
- [A planned restart behind HAProxy doubled adds, and failed requests](restart-behind-haproxy.md).
- [A `set` brought out the details of a guest who had lost](set-shows-a-losing-guests-details.md): they waited only while her units were live.
- [A flag and a drop that cover a gap stop a cart from expiring](signs-cover-a-gap.md): no deadline can list them, so each later one is void.
- [A stand-in shows half of a request beside an owner that took its removal for dead](stand-in-shows-half-a-request.md) (open): open. Attesting nothing beside a silent holder mends one of its two triggers.
- [`status` counted owners, and not votes](status-counted-owners-and-not-votes.md): an owner that is up may have no vote, and a cover has two.
- [A stopping node left pipelined transactions unanswered](stopping-node-leaves-transactions-unanswered.md).
- [A strained node's requests went by silences that were many seconds old](strain-slows-the-probes-of-requests.md): a first read, and a write that lacks nodes, now probe the silent whatever the strain.
- [A strict checkout was degraded with no fault](strict-checkout-is-degraded-beside-a-removal.md): a removed line is now ceded, and causes no doubt.
- [A strict checkout sold a line twice as a cut began](strict-checkout-sells-twice.md): only its first read was strict.
- [A merged line was sold under two ids](thinning-renamed-a-line.md): two functions had different ideas of a line's oldest write.
- [Ending one attempt's deadline ended the other's renewal](twin-deadlines-end-a-renewal.md): a cart that was renewed in time was lost, after one keyed write went through both sides of a split.
- [Two checkouts in one data center both get the cart as a cut begins](two-checkouts-as-a-cut-begins.md).
- [Merges of two guests shared one idempotency key](two-guests-share-an-idempotency-key.md): the guest's key and the id were run together.
- [`unheard` forgot a cut](unheard-forgot-a-cut.md): one member's message ended the silence of its whole data center.
- [A checkout with an updated context bought nothing](updated-context-buys-nothing.md): a caveat outlived the line that it described.
- [Details that `plain` had left out showed on the shopper's later units](waiting-details-pass-to-later-units.md): they were spared like details that show.

## Hangs, crashes and refusals

- [A blip of one second left requests waiting for minutes](a-blip-left-requests-waiting.md): the retry budget now refunds a resend that made up for a loss.
- [A bad sector and a restart stop two owners until an operator acts](bad-sector-and-restart.md) (open): each waits for the other to vote.
- [300 nodes with a hot cart stop answering](collapse-at-300-nodes.md) (open): four causes are mended, but traffic between 300 real nodes still grows after a heal.
- [Ctrl-C could fail an import that it was meant to finish](ctrl-c-fails-an-import.md): the signal interrupted a read from Redis.
- [One dead member keeps new owners from voting](dead-member-stops-new-owners.md) (fixed, unless the ring changes again while all who take part in a move restart): the last voters go on guiding.
- [Reads are degraded just after an owner's clock has jumped](degraded-after-a-clock-jump.md) (open for reads of every owner, which are all that it affects): they were reads of all three owners, of which one was catching up.
- [Founding 600 nodes under load ran away](founding-runs-away.md): marks went round while rings differed, and reads asked the previous owners of each.
- [A full cart refused wrongly](full-cart-refuses-wrongly.md): a degraded read holds a cart only to four times the limit.
- [A hot cart's writes took ten seconds with healthy nodes in reach](hot-write-waits-for-its-first-fallbacks.md): they now leave its first fallbacks in time.
- [A write to a hot cart waited for a witness that was behind a queue](hot-write-waits-for-its-witness.md).
- [`cartwheel join` failed if its node started at the same moment](join-fails-as-its-node-starts.md): it now goes on to watch.
- [A transaction of 40 KB took gigabytes](keepttl-takes-gigabytes.md): each `SET` with `KEEPTTL` removed every field of the cart again.
- [A large row on a slow link holds up the repair of other keys](large-row-holds-its-stream.md) (open): they share one ordered stream.
- [Large writes hung when TCP failed and UDP worked](large-writes-hang-without-tcp.md).
- [A node that was cut off refused late](late-refusal.md) (fixed in part): a node that hears nobody asks everybody, but waits longer after a slow pong. A fix for that refused writes on slow links, and was undone.
- [A write can be late after its coordinator's clock has jumped](late-write-after-a-clock-jump.md) (not fixed): the node catches up, for which a starved one has no time.
- [Membership got stuck](membership-gets-stuck.md) (fixed, except that the member list never shrinks).
- [`HINCRBY` answers nil with healthy owners in reach](nil-with-owners-in-reach.md): it reads its line for as long as its 2 s allow.
- [A node went on answering itself](node-answers-itself.md): a question to itself was repeated at once.
- [Nodes made each other catch up without end](nodes-keep-doubting-each-other.md): a late message began a new life, which made others doubt theirs.
- [A replaced process that was given an order never stops](order-to-a-replaced-process.md): it now forgets an order that the members will not take.
- [A pipeline that was sent whole could deadlock](pipeline-deadlocks.md): a large reply waited for the client to read the one before.
- [A cluster was not Settled while retries kept racing](racing-retries-never-settle.md): a record that every owner has is not delivered, twins or not.
- [Reads waited for a disk that hung](reads-wait-for-a-hung-disk.md): a node passes its own disk over, and a hedge past another owner's is refunded.
- [A write was refused without a try of a member that was back](refused-without-a-try.md).
- [`HDEL` and `DEL` were refused for a whole outage](removals-refused-after-a-restart.md): they now take their context from a restarted owner's disk.
- [Requests wait for ever on a link that passes only streams](requests-wait-on-a-full-link.md) (fixed in part): some resends follow the knocks.
- [A strict read never ended on a very slow stream](reread-pages-pile-up.md): copies of a reply piled up ahead of it.
- [A replaced node started again with a retired secret](retired-secret.md): each run of a node begins with the secrets that were read last.
- [A cluster never settles across a link that its gossip fills](saturated-link-never-settles.md): the news of a start is repeated by stream.
- [A read's second round never ends behind a narrow stream](second-round-never-ends.md).
- [A starved node may never catch up](slow-node-never-catches-up.md) (open).
- [An order that only a replaced process has can stop the member that it names](stranded-order-stops-a-member.md) (fixed since, by signed orders): the order is now signed, and passed on. An earlier fix let a removed node go on serving, and was undone.
- [A thief could join under made-up names](thief-joins-under-made-up-names.md): a name with a suffix is never a member.
- [A line's details could make its cart unreadable](unparsable-details.md): they are now refused if a strict JSON parser would refuse them.
- [Some writes are refused or late with W nodes in reach](writes-refused-with-w-in-reach.md) (open).
- [Two backups at once, or a bad name, stopped every merge](backups-stop-merges.md) (fixed, and the fix since replaced by one cut): no attempt begins twice.
- [A cluster with a data center drained is not settled under keyed writes](drained-cluster-does-not-settle.md) (fixed by receipts, with which its test passes): after a restart, no record counted as safe for an hour.
- [A full cart refuses a retry whose first attempt is out of reach](full-cart-refuses-a-retry.md) (open, and cannot be fixed while carts have a limit): it cannot be told from a new write.
- [Replies from a link that was slow can delay a resend by four seconds](queued-replies-delay-a-resend.md) (superseded by homes and holders, since which no request is resent): each was taken for the latest news.
- [Records of very wide writes stalled a node](wide-records-stall-a-node.md): they are not kept as recent.
- [A Redis connection stalled itself](connection-stalls-itself.md): queued commands kept their turns, and its memory of a shared cart was quadratic.
- [`can-stop` said yes although the owners that stayed could not reach each other](can-stop-ignores-links.md).
- [`can-stop` keeps refusing a full node after a removal](can-stop-waits-for-a-full-holder.md) (open).
- [With a certificate for a host name, no command outlived its node](certificate-by-name-stops-failover.md): another member may now show a certificate for that name.
- [One owner holds up a leave, or a new data center](changes-wait-for-one-owner.md) (open).
- [The churn test killed its new node before anything was saved](churn-test-kills-too-soon.md): the test was wrong.
- [Writes were refused or late when a clock jumped again and again in a cut](clock-jumps-refuse-writes.md).
- [A confirmed order was lost in a power cut](confirmed-order-was-lost.md): the answer waits for a disk.
- [`can-stop` said yes, and checkouts then failed](cover-cannot-tell-the-time.md): a cover could not tell the time.
- [Adding or retiring a data center during moves stopped reads](datacenter-order-ends-caretakers.md).
- [An expired cart could not be read while its writes were degraded](degraded-expiry-fails-reads.md).
- [Two examples failed in a rolling restart](examples-fail-in-a-rolling-restart.md).
- [The feed gave 410 when leavers' names were used again](feed-ended-when-names-were-reused.md).
- [`upgrade finish` shut out a node whose disk was full](finish-shuts-out-a-full-node.md): nobody asked whether it could write.
- [`upgrade finish --without` a full node reported failure](finish-without-a-full-node-failed.md).
- [With four owners, a read that heard more was refused](four-owners-refuse-reads.md).
- [Full disks stayed full after nodes were added](full-disk-keeps-handed-over-rows.md): a few large deletions started no compaction.
- [Adding nodes never relieved full disks](full-disks-stop-a-join.md).
- [A full node lost every vote for one missed write](full-node-loses-every-vote.md).
- [A full owner cannot help to read a cart that is in use](full-owner-fails-reads.md) (open).
- [A join or leave failed the writes of ioredis](ioredis-drops-writes.md) (fixed, but for a pipeline that has run in part).
- [Writes waited for what they could do without](late-seeds.md) (fixed in part): four causes behind the late seeds.
- [Transactions and scripts took memory that nothing counted](memory-outside-the-budgets.md): a `read` token could run a node out of memory.
- [Moves in two data centers stopped scans, and any move held up exports](moves-stop-scans.md) (fixed for scans, and for exports while every member is up).
- [A new owner listed its rows to the other owners](new-owner-lists-its-rows.md).
- [One cart that could not be read held up its shard of the feed](one-cart-held-up-the-feed.md).
- [Joins or leaves in two data centers stopped reads](overlapping-moves-stop-reads.md).
- [A pause beside a restart stopped reads for a whole outage](pause-beside-a-restart-ends-a-pair.md).
- [A read failed beside its own connection's write to a large cart](read-fails-beside-a-large-write.md).
- [A read missed a degraded write if one end had not heard of the other's join](reads-miss-a-joiner.md): whoever speaks on the channel is told and asked.
- [A full disk that held a backup lost more room](reclaiming-beside-a-backup.md).
- [Writes that fit were refused as a full cart](refused-as-full.md) (fixed, within a bound): a rival's string and expired lines counted against them.
- [A restore failed on an empty volume](restore-onto-a-volume.md): it now fills a directory that exists from within.
- [Each change of owners failed the reads that were under way](ring-change-fails-reads-under-way.md).
- [Joins, leaves and restarts in quick succession refused reads](routine-changes-refuse-reads.md) (fixed, with one copy in each data center).
- [One script aborted a node](script-overflows-the-stack.md): the compiler overflowed its stack.
- [The slot map named a node whose port was closed](slot-map-names-a-closed-port.md).
- [An owner behind a very slow link kept a cluster from settling](slow-owner-makes-endless-pairs.md).
- [The caretaker of a spare seat made a stale quorum](spares-caretaker-reads-stale.md).
- [`status --wait` said "Failing" of a settled cluster](status-counts-past-refusals.md): it waits for past refusals to stop counting.
- [A strained node was slow to find a holder or reader that had come back](strain-hides-a-return.md): the probes that reads need keep their pace.
- [TLS and config files with a byte-order mark were refused](tls-files-as-saved.md): they are now decoded like the other files.
- [A node that could not relabel its disk heard no peer](unlabelled-disk-deafens-its-node.md).
- [A large cluster did not settle across a link that stayed full](upkeep-keeps-a-link-full.md) (fixed in part): hints were put off for ever, pings bred, and upkeep ignored the link.
- [A line outlived the deadline that came with it](a-line-outlives-its-own-deadline.md): addenda went to the wrong deadlines, which could also lose a line.
- [A connection that looked ahead blocked the door](a-looking-connection-blocked-the-door.md): a Redis connection that looked ahead kept its places in the line for the node's queue. Those behind it stalled and looked in turn, so an idle node served half of its reads, seconds late.
- [Adds to many large carts took gigabytes](adds-to-many-large-carts.md).
- [An empty slot hid a deleted cart that had moved in](an-empty-slot-hides-a-delete.md): a move never ended, and one copy forgot a delete.
- [No backup crossed a slow link](backup-never-crosses-a-slow-link.md): a put's time follows its size.
- [A read through a cover waited for a second voter](cover-waited-for-a-second-voter.md): a fallback's stale hints made a read share its row with an owner that was down.
- [A fresh context could not be checked out once a merged, retried add had expired](expired-twin-refused-checkouts.md): a context named a twin that no copy had.
- [With the feed on, large carts that expired together took gigabytes](feed-made-expiries-take-gigabytes.md).
- [A first read asked nobody until every possible holder had spoken](first-read-asks-nobody.md): it now asks the owners while a late member's word is awaited.
- [Fresh seeds for renewals find wrong answers](fresh-renewal-seeds.md): 3 of 515, of which one was the checker's.
- [A full bucket never took a backup again](full-bucket-stays-full.md): pruning comes before the upload.
- [Pipelined renames were refused while one node was down](gates-refuse-renames.md).
- [Holders piled up for a whole outage, and reads asked them all](holders-pile-up-in-an-outage.md): a holding now ends at W voters, and a restart or a late backer makes no read ask old holders.
- [Joins in a row kept a restarted node's ports closed](joins-keep-a-node-closed.md): a new node of a running cluster now expects its list to grow for a bounded time.
- [Idempotency keys stalled a busy cluster in a cut, and at its heal](keys-stall-a-cut.md) (fixed, but for a wait that grows with the outage, and an overload with a data center dead): each read fetched and compared the same receipts.
- [Writes to large carts waited out each other's refusals](large-writes-waited-out-refusals.md).
- [After a long outage every hint was fetched, beside the rows](long-outage-fetches-every-hint.md): hints now wait for the walk of an owner that has them.
- [Merges with `max` held a node for seconds](merges-with-max-stalled-a-node.md).
- [Moves that had waited for an outage collapsed its heal](moves-collapse-a-heal.md) (fixed in part): a saturated node now catches up at the usual pace, and moves that sat out an outage wait for a lull.
- [Moves waited an hour for a full disk](moves-wait-for-a-full-disk.md): a partition with a full owner never came to rest, so a move that had seen an outage waited for an hour.
- [A bucket with Object Lock took no backup](object-lock-takes-no-backup.md): each put has a checksum.
- [One large cart stopped the feed](one-large-cart-stopped-the-feed.md).
- [Overload alone refused pipelined edits](overload-refuses-edits.md).
- [A pause refused the merges of an open connection](pause-refuses-merges.md).
- [Pipelined HTTP writes that read first were refused](pipelined-http-writes-are-refused.md).
- [Forty checkouts of a large cart took gigabytes](racing-checkouts-copied-a-large-cart.md).
- [`/health/reads` passed while every read failed](read-check-counts-owners-without-a-vote.md).
- [A starved node refused a write on word of a disk that was in its backlog](refused-on-a-state-in-a-backlog.md).
- [A rolling restart gave Envoy's clients `-MOVED`](restarted-node-forgets-proxies.md).
- [Reads took a second round trip long after a heal](second-rounds-after-a-heal.md): rows go ahead of reads while the voter lags, and a ballot remembers which were settled.
- [A pipeline of `SETRANGE`s took gigabytes](short-commands-make-long-strings.md).
- [SIGTERM waited for an upload](sigterm-waits-for-an-upload.md): a node that stops calls its backup off.
- [A slow pong bore out a slow clock](slow-pong-bears-out-a-clock.md): an add just after a deadline expired with it.
- [A client that kept sending slowly got no reply](steady-sender-gets-no-reply.md) (fixed in part): a look for a close had lost its time limit. It now ends after 10 s, and refuses the removal.
- [The Kubernetes stop hook waited 30 s, and not an hour](stop-hook-gives-up.md).
- [A transaction on two keys could not show a large cart](transaction-cannot-show-a-large-cart.md).
- [Leases and the panel kept a starved node's queue full](upkeep-swamps-a-starved-node.md) (eased): no lease, time or backing is asked at the usual pace of a peer whose answers take seconds.
- [Reads that waited for a cause kept a node silent](waiting-reads-silenced-a-node.md).

## Bounds

- [Equal details counted once towards a cart's size](equal-details-count-once.md): each copy is stored, so each counts.
- [Three fixes have passed limits that were promised](fixes-pass-three-limits.md) (open): on the cost of a pause, the runs of a line, and what a deleted cart leaves.
- [Adds grew a large cart without end](large-cart-runs-out-of-lanes.md).
- [Marks doubled what a move sends](marks-in-every-sync.md): only a sync that needs marks now gets them.
- [A cart's metadata can grow without bound](metadata-grows.md) (open).
- [Overload grew a hot cart for good](overload-grows-a-hot-cart.md) (fixed, unless the overload lasts until nodes give up on each other).
- [Requests and hints outlasted an overload](overload-outlasts-its-clients.md).
- [A read asked any number of holders](reads-ask-every-holder.md) (the fix went with the marks, and a read now asks each holder once): beyond sixteen it was degraded. It now asks each holder once.
- [Read p99 passes 50 ms](reads-pass-50-ms.md) (open).
- [Replay and repair can move far more than differs](repair-moves-too-much.md) (open).
- [Slow disks drew a burst of resends](slow-disks-draw-resends.md): it made a storm's test pass or fail by chance.
- [A slightly slower fsync caused a burst of resends](slower-fsync-resends.md): a slow disk's time is kept until a write has waited a quarter longer.
- [Values that replaced nothing grew a row without bound](values-pile-up.md): their number has a bound of its own.
- [Concurrent and keyed writes passed the limit on a cart without bound](writes-pass-the-limit.md): issuers count what is on its way, and doubt has a ceiling.
- [The changes that leavers passed on had no limit in bytes](leavers-changes-had-no-limit.md).
- [Edits whose contexts crossed a cut grew a cart with their square](edits-across-a-cut-grew-a-hot-cart.md).
- [Adds that were sent through two data centers grew a hot cart](hedged-adds-grew-a-hot-cart.md) (fixed, except across a cut).
- [A hot cart of ever-new items comes close to its limit, and its test can fail](hot-cart-test-has-no-margin.md) (the test is replaced): on a starved machine its context is 3.0 to 4.3 KB, against a limit of 4,096 bytes.
- [Stalls left gaps in a hot cart with idempotency keys](keyed-offers-left-gaps.md) (fixed for lines that are removed or set).
- [Idempotency keys grew a hot cart for as long as a cut lasted](keys-grew-a-hot-cart-in-a-cut.md).
- [Resent adds beside checkouts and moves bog down a cart of two lines](resent-adds-and-checkouts-bog-down-a-cart.md) (open, and in part fixed).
- [Restarts grew a hot cart's context](restarts-grew-a-hot-carts-context.md).
- [A wide, busy cart's context was too long to send back](wide-cart-context-too-long.md).

## Tests and examples

- [The example with node-redis could hang after a node was killed](node-redis-hangs-after-a-kill.md): the library's own bug, which a later version mends.
- [Storm tests failed now and then, because they shared a limit on memory](storms-shared-a-memory-limit.md): each now runs in a process of its own.
- [The test of equal details failed on a fast machine](test-of-equal-details.md): two of its writes shared a millisecond.
- [A test of the memory budget failed now and then](test-of-full-pools.md): it waited for a state that lasted 2.5 s, and never came again.
- [Three tests failed now and then, because they took names for mirrors](tests-took-names-for-mirrors.md): they now ask the cluster.
- [A test of backups waited for a move that was already over](test-of-a-slow-join.md): its joiner never got the slow pace.
- [The checker called a stranded write a stale read](checker-dates-a-removal-too-early.md).
- [The test of a stopping node could run out of commands](stop-test-runs-out-of-commands.md).
- [Exports and imports waited for what could not come](transfers-wait-in-vain.md): a slow question, a late move, a full disk or two dead members.
- [The example mailer reminded shoppers who had bought](mailer-reminded-a-buyer.md): `caught_up` speaks only of the nodes in reach.
- [Shards of the load generator wrote each other's carts](shards-shared-carts.md): one shard that is told other owners makes three report doubled lines.
- [The advice to make a line's id unique dropped units](unique-ids-dropped-units.md): two checkouts with one id can hold different adds.
