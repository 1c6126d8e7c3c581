package mail

// Rarer variants of the limits in docs/promises.md, by their headings there. The tests named TestLimit play the limits.
//
// The last copy. Friends hold less than the newest 1 MiB that was sent from the page while either disk has under 16 MiB
// free. The list of outcomes never shows a letter whose every copy is lost. If neither a letter nor its outcome had a
// copy, delivered becomes unknown.
//
// Lost history.
//   - An orderly stop helps a move only if it could be noted. That fails if the folder's disk is full, or keeps no birth
//     times, as with overlayfs. At an upgrade it is enough that the friend has had to catch up.
//   - A friend that lacks the node's card cannot show what it erased if it has lost a disk, removed the card under
//     843aa44, or adds it again while the node is broken.
//   - A letter that only lacked room at the friends is sent again, unless it was just arriving, is past its deadline, or
//     was followed by one that had a copy.
//   - The status warns of friends with no room. While a blackout's backlog is being copied, it says only "covered: false".
//   - A letter that never left can be unknown when its disk comes back, if that is an older copy or was away for long.
//
// An id with no record. The page is affected only for a message that was written before the catch-up. An alert on a disk
// that comes back goes on even if a second try has ended meanwhile, once the node has forgotten that try.
//
// A lost place. A node goes on without a disk that is absent at its first start after an upgrade from e73af8b or over old
// files, unless a mount table lists it. So it does if an old store gives read errors for over 30 s. Incoming mail comes
// twice only if a further loss takes its acknowledgement and every record of the catch-up, and its reader has no cursor
// or has since read over 32 older letters. Outgoing mail fails before its deadline if:
//   - it was accepted on an old image;
//   - its destination is short of room, or 10,000 more letters have followed it;
//   - it repeats a key whose first try had failed on the returning disk, or is of an alert whose retry has run out;
//   - it is the first to an old correspondent after a second loss of history, and its term was numbered too low. That takes
//     wrong clocks at the node and at friends that have lost the last term, or a friend that is put back from an image.
//
// Unmeasured time. Small differences between links' two directions add up along a path. A courier's wrong clock makes a
// letter fail early only if an end's clock is wrong too.
//
// Earlier releases. The node's own name in an alert of 843aa44 can end as unknown. Across 891f273, an age leaves out the
// shorter wait if both the question and the letter are held up. With ask_first = false, a fast clock can hide a wait there.
