// Package mail has the words that a node and its clients share: offers, outcomes, messages and errors.
//
// docs/mail.md explains the design. The packages below this one share the work:
//
//	mailbox          joins the rest into one state machine
//	outbox, inbox    the sender's rules, and the destination's
//	alerts, courier  one message to many names; mail between ends that are never on together
//	annex            notes that are no mail, such as the page's history and named readers' cursors
//	letter, flow     requests and answers; their pacing, and the refusal of offers
//	feed, witness    cursors; time across restarts
//	maillog, keeper  this node's log; the copies that it holds for friends
//	mark, packed     names of records; compact tables of remembered mail
//	stream           the ordered messages of a session with a keeper
//
// They use these words:
//
//   - A batch is some records of the log that are written, sealed and copied together.
//   - A keeper is a friend, as the holder of sealed batches.
//   - A boot is one run of the node. A term is the stretch of log between two catch-ups, which a restart does not end.
//   - An era is the stretch over which a node knows all its verdicts. Only a catch-up that is in doubt begins a new one.
//   - A mark names a record by its term, its place, and the random number of its boot.
//   - A batch is safe once some friend has synced it and each one before it. If no friend has room, its mark does
//     instead. If none can write, its senders' receipts do. In the code a receipt is that evidence, and not any answer.
//   - A letter is an accepted message. Its number is the mark of the record that accepted it.
//   - A verdict is the destination's record that it took a letter, or refuses it for good.
//   - Last is the highest number that a destination has taken from one sender.
//   - A node is behind from a sign that its disk is empty, damaged or old, until it has caught up.
//   - A trim writes the live records of the oldest batches again, so that those can be dropped.
package mail

// Rarer variants of the limits in docs/promises.md, by their headings there. The tests named TestLimit play the limits.
//
// The last copy. Friends hold less than the newest 1 MiB that was sent from the page while either disk has under 16 MiB
// free. The list of outcomes never shows a letter whose every copy is lost. If neither a letter nor its outcome had a
// copy, delivered becomes unknown. A letter that a friend held when its verdict came keeps its final state.
//
// Lost history.
//   - An orderly stop helps a move only if it could be noted. That fails if the folder's disk was full from the start,
//     or keeps no birth times, as with overlayfs. At an upgrade it is enough that the friend has had to catch up.
//   - A friend that lacks the node's card cannot show what it erased if it has lost a disk, removed the card under
//     v0.3, or adds it again after 30 days while the node is broken.
//   - A carried letter is unknown for an earlier loss at its destination unless clocks show that it came after that.
//   - A letter that only lacked room at the friends is sent again, unless it was just arriving, is past its deadline, or
//     was followed by one that had a copy.
//   - Two trips by courier take less: a friend that restarted, failed or ran v0.4, or a catch-up under an earlier release.
//   - The status warns of friends with no room. While a blackout's backlog is being copied, it says only "covered: false".
//   - A letter that never left can be unknown when its disk comes back, if that is an older copy or was away for long.
//
// An id with no record. The page is affected only for a message that was written before the catch-up. An alert on a disk
// that comes back goes on even if a second try has ended meanwhile, once the node has forgotten that try.
//
// A lost place. A node goes on without a disk that is absent at its first start after an upgrade from v0.1 or over old
// files, unless a mount table lists it. From v0.1, an empty mount point that is bound to data/ is enough. So is an
// old store that gives read errors for over 30 s. Incoming mail comes
// twice only if a further loss takes its acknowledgement and every record of the catch-up, and its reader has no cursor
// or has had a [LostPlace], which takes over 32 older letters or five further catch-ups. Outgoing mail fails before its deadline if:
//   - it was accepted on an old image;
//   - its destination is short of room, or 10,000 more letters have followed it;
//   - it repeats a key whose first try had failed on the returning disk, or is of an alert whose retry has run out;
//   - it is the first to an old correspondent after a second loss of history, and its term was numbered too low. That takes
//     wrong clocks at the node and at friends that have lost the last term, or a friend that is put back from an image.
//     Such letters get new numbers instead, unless the node restarts first, or one is of an alert or has asked for couriers.
//
// An old image. A key for the node itself that is repeated then takes a new place in the order.
//
// A removal that knew too little. After an image, the missing records must be from a run that began after the image was
// made, or the records of those starts must be lost too. Each of these is enough by itself:
//   - v0.6 removed a person and gave her name again, and the node was on an image or lacked records when her mail came.
//     A trim has since taken the removal's record.
//   - v0.5 erased a conversation while it hid some of it, and later showed and rewrote the hidden part. The node has since
//     lost the term in which that happened.
//
// Unmeasured time. Small differences between links' two directions add up along a path. A courier's wrong clock makes a
// letter fail early only if an end's clock is wrong too.
//
// Earlier releases. The node's own name in an alert of v0.3 can end as unknown. A bulletin's age does not say that it
// may be wrong if v0.6 sent it again after a lost disk, or took it over a link that is seconds slower one way.
