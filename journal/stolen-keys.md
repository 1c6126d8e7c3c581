# Taking a name from a stolen key

## The problem

A certificate was good for ever. After a household had restored its backup, the stolen box took one of six new messages, and the
sender saw `delivered`. Friends could remove the box, but a neighbour's old backup let it back in. A lost key lost the name.

## What spreads, and how

| Option | Verdict |
|---|---|
| A serial number in the certificate, spread by the directory | Not built. Only landmarks and correspondents would hear of it, a revocation has no node to publish it, and every certificate on the wire and in a card changes. |
| Certificates that expire | Not built. The authority is offline, and a router boots in 1970. |
| **A set of signed notices at every node** | Chosen. A notice says "only these keys have this name", so the certificate keeps its format. The set only grows, so copies can be merged in any order. |

Friends compare one digest when a session opens. If it differs they compare 64 buckets, so one notice that is missing among 1,000 costs under 10 KB
and not 140 KB (simulator). It rides on the link's own resends, and has no timer.

With no notices nothing is sent. Two storms of 128 nodes (simulator, seeds 1 and 2) gave reports that were the same, byte for byte, before and after:
p99 220 and 189 ms, and 54.4 and 55.6 control bytes a second. Processor time was not measured. A parcel costs a few comparisons more, and a
datagram of mail one look in an empty map.

## What new keys mean for mail

The first thought was to treat new keys as a lost disk, which begins a new era. That is wrong in three ways.

- A letter moves to a new era if it first left after that began. But the old keys live on beside the new ones, and may take a letter long after. With that
  rule left in, the test's letter that left for the old keys was delivered to the new ones. So no letter that has left moves between keys, and it ends as `unknown`.
- A thief can use the highest number or era that fits, and every destination's *last* would then shut the new keys out.
- The keepers' copies are sealed for the old keys, and their labels could make the new node think that it is behind.

One rule covers all three: the generation is the top six bits of a term, and a node takes from a name only terms of the generation that its notices give. No record on disk or
datagram changed. The price is a limit of 63 replacements for a name, and longer ids for its messages. The cap on a term that a friend may claim went from 2^56 to 2^55, which is
still above every clock up to 2080.

Letters that left for the old keys are settled by the new node's answer and not by the sender. A sender that has lost the note of a letter's era takes it to be the earliest, and the new
keys may have taken that letter.

An authority that is restored from a backup can give one generation to two keys. Letting one win would have two keys share numbers and eras, so both lose.

## What the wider search found

The test of whole nodes replaces a name twice, while senders and a friend are off, wiped, rolled back and put back from an image. It passed on its 8 seeds, and failed on 4 of 200.

- Three had a friend whose only link was to the replaced node. It refused the new keys' dials, so it could never hear why. New keys now show their notice with each dial that they repeat.
  That also means that no friend has to do anything.
- In one, a node that had been off was offered a letter at the instant of its start. Its log opens after one round trip, and the notice takes one and a half, so the letter left for the old
  keys and ended as `unknown`. That is true, and within the 30 s. Holding back each link until the digests agree would close most of the gap, but would slow every link that comes up for good
  after the first theft, so it was not done. The test now waits a second.

After that it passed on 260 seeds. Taking out any one of seven checks of keys or generations makes a test fail.

For the same reason a friend that is restored from an old backup links with the stolen box until another friend has told it. On real processes on one machine that lasted under a second. A node whose only friend is revoked
is never told, and must be given the notice by hand.

## Under steady mail

On 170 nodes with lossy links, ten letters a second went to a name that was off for up to 10 s, and then came back with new keys at the other end (simulator, 30 seeds). Each
was `delivered` and read once, or `unknown` and read at most once. From 14 to 80 of a run's 310 to 400 were `unknown`. That is the cost of the rule: a letter leaves for a node that is off
as long as its anchors are in reach, and nobody can show that the old keys never got it.

## On real processes

The guide's steps were followed with four nodes that each earlier release had set up and run, with the stolen node running and one friend restored from that release's backup. No friend was given the new card. The first letter was delivered 3 s after the new node's start, of which the script slept 1.5 s. Eight of eight
new messages reached the new node and none the old one, whose own message stayed `unconfirmed`.
