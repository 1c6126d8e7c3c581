# F50: a full sender never sends again

A node with a 3 MiB disk took letters of 1,100 bytes until it got 507. When its links returned, none of 2,097 left.

## Cause

A full log goes round: trims write every live record again, and drop the old place. That assumed that the same records take the same room
the second time. They did not, so the round used up the reserve. With no room for the note of an era no letter could leave, and so nothing could die.
The report named one way to grow. A property test found two more.

| What grew | By how much | Fix |
|---|---|---|
| The unused ends of segments' last blocks. Trims made batches just over half a segment, so each had a segment to itself. | from about 4% of the log to 25% | A segment goes past its size rather than end under 7/8 of it. That bounds the growth, and the store keeps that much from new bodies. |
| Marks. A new record stores none, and a carried one stored up to 17 bytes. | a tenth or more, for bodies of a few bytes | A carried mark is the distance from the one before, which is one byte. |
| Lapses. The note that a deadline has passed is longer than a tiny body. | up to a third | The outbox keeps 32 bytes for each pending letter from new bodies. |

The rule behind all three: what accepted mail may yet need is set aside when it is accepted.

## The test

`TestAFullNodeCanSendAcknowledgeAndFreeRoom` in `internal/lab/endurance` puts the real store on a tmpfs of 1 to 48 MiB, in virtual time. Each seed draws
the disk, bodies up to 64 KiB, how many are offered at once, keys, a restart, and whether the friend is in reach. It fills the outbox and sends it,
fills it and lets it expire, or fills the inbox and acknowledges it.

| Code | Result |
|---|---|
| Before | at least 7 of 120 cases stuck, all with bodies under 50 bytes |
| The first two fixes | 6 of 750 stuck, all expiries of bodies under 20 bytes |
| All three | none of 300, nor those six |

## What did not do

- **Letting a segment take one more record** cures the reported sizes. But the waste still depends on sizes, and nothing set it aside.
- **Taking the worst padding off the free space outright** would have put a full store of an earlier release deep into its reserve at the upgrade, and stopped it.
  So it lowers the free space to zero at most.
- **The worst padding with segments of 16 KiB** took a quarter of a 2 MiB disk, and failed an existing test. The own log's segments are now doubled on such a disk.
- **Setting aside all that users call live beyond its true size** covers lapses too. But an alert overstates its names by a lot, and two of its tests then lacked room.

The price is capacity on tiny disks: the 3 MiB disk takes 1,822 of those letters (real processes). From 32 MiB up it is under 2%.

Not covered: while root has filled the disk, segments are files of the stock and cannot grow, so a round can still pack them worse.
