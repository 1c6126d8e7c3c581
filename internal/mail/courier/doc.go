// Package courier carries mail between ends that are never on together.
//
// A sender seals all that it would ask of a silent name in a pouch, and gives that to couriers. Each brings it when the name
// is next listed, and takes a sealed receipt back in the same way. A courier reads neither, and nothing rests on what it
// remembers: to both ends it is a network that is slow, and may repeat or lose things. Package couriermodel checks the rules.
//
// Every node has all three parts: the sender (sender.go), the courier's shelf (shelf.go) and the destination's porch
// (porch.go). They move parcels, which are pouches and receipts, with give.go and take.go.
//
// A Service is an index of an open log, and is thrown away when that closes. It has no clock or I/O of its own.
//
// # A letter's way
//
//  1. Its name has been silent for 10 s. The sender seals a pouch with the bodies, and the cancels of letters that have gone
//     this way. An open letter that has not asked for couriers ends the pouch. An invitation, or the reply that there is no
//     such person, goes along if a later letter has asked.
//  2. It offers that to its named couriers, to friends with an earlier pouch, and to linked friends until four have it.
//  3. Once one wants it, the letters count as having left, in the era that the sender knows. The pouch goes when a friend
//     has the note of that, and of the courier.
//  4. The courier syncs it in its own log (stack.go), in place of any earlier one. It hands it on to the couriers that it names itself,
//     who hand it on no further.
//  5. The courier sends nothing until its roster lists the name. It then brings the pouch, and says how old that is.
//  6. The destination makes the requests that the sender would: see carry.go in package inbox.
//  7. Its sealed answer is the receipt, which goes back the same way. A pouch that must wait, as for room, comes again.
//
// A new letter, a cancel, a deadline, a receipt or a restart makes a new pouch. So a letter that runs out at a courier is
// unconfirmed, and expired after one more trip. A sender that lacks the name's key asks the landmarks of its group, and
// nodes near by, which may have its card. A transfer that is under way ends before that of a new pouch begins.
//
// A cancel first withdraws the old pouch from every courier that may have it (holders.go), and each of those from the couriers
// that it names (onward.go). The other letters then go again (parts.go). A later deadline only replaces the pouch.
//
// # A courier that lies
//
// It can drop or delay a parcel. By understating its age, it can have a letter arrive past its deadline or its cancel, but
// never twice, out of order or after "expired". By overstating it, it cannot have one passed while it has time left, if the
// ends' clocks are right.
//
// # Formats
//
// A parcel is its maker's certificate, a nonce of 16 bytes, and then either a pouch, or the catch-up that the pouch should
// have named and an answer, sealed under the key that the two ends share. One of size 0 withdraws a pouch. It crosses in
// these datagrams, where a number is a size in bytes and v is a varint:
//
//	0x70 offer  transfer 4, try 1, from, to, is a receipt 1, the courier that handed it on or an empty name,
//	            version mark, size v, fingerprint 8, age in ms v, hops so far v, and a 1 if it is the rest of a pouch
//	0x71 piece  transfer 4, index v, age in ms v, up to 768 bytes
//	0x72 reply  transfer 4, try 1, status 1, first missing piece v, congested 1, and perhaps a 1, its blind term plus 1,
//	            whether it has a receipt or a recall 1, and the size that it would take v
package courier
