// Package migrate carries a node's mail over from format 1. The daemon plugs it into the node, which does not import it.
//
// Letters that are not settled go to the outbox. All else is the [Past], which lies in the log beside the outbox and
// the inbox, and is listed before them. It keeps format 1's positions, so old cursors mean what they did, and its
// records merge by union. So a conversion can be cut short, or made again from friends' copies, and nothing is listed
// or sent twice.
//
// Each conversion names what it has read. A store or a copy that none has read is converted whenever it turns up, in a
// new round. What that adds is listed after the earlier rounds, to every reader.
//
// # The steps
//
//  1. The daemon builds a new store with only the friends' copies and a note that a conversion is owed, and installs it
//     with one rename.
//  2. Each time the log opens, the node appends what the log lacks of the old mail. Meanwhile it serves nobody, and
//     neither trims nor copies.
//  3. The last record names what was read: the store's checksum, how far it had come, and the copies that were fetched.
//  4. A friend's answer says how far its old copy had come. If no conversion has come that far, the node catches up
//     before it refills that friend.
//  5. The converted mail is copied to friends behind all new mail, and data/store-1.db is then removed.
//
// # What is kept
//
//   - Unread and unsent mail keep their ids and their order, and go before new mail. A letter that was given up is cancelled.
//   - A letter in flight names its old stream, number and era. So one that was taken is delivered, and not shown again.
//   - Outcomes and idempotency keys are kept for good.
//   - A copy for a friend stays until its holder, or two other friends, have all of the owner's new log.
//
// # Mishaps
//
//   - A node whose old store is lost or damaged waits until all its friends are upgraded, and converts their copies.
//     A damaged file is renamed to store-1.db.damaged-TIME. A letter to the node that may have left under format 1, and
//     of which it has no record, ends as unknown.
//   - A store that gives read errors for 30 s counts as damaged, but stays, and the rest is added once it can be read.
//     Until then, or until it is moved away, an id with no record gets 503.
//   - If the node once started with a friend away, and last started with most friends away, letters that were on their
//     way to it wait until all its friends but one are upgraded.
//   - The node does not start on a friend's store, or on one from before its keys were replaced. Nor does it in a folder
//     that a later version set up and only the first has run, until the file never-run is removed.
package migrate
