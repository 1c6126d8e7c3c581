# A catch-up drops batches whose term no disk has

**Found by** the fault search, once the judge no longer excused everything after a second loss of all copies. Seeds 82002037 and 82003036 of `--aim mail`. On real processes, `lost_term_drops_a_fetched_letter.py` lost its letter before the fix, and holds with it.

**How it showed.** A node catches up into a new term, and accepts a letter. Then it and the only friend that knows the term lose their disks. In the first seed the node had fetched the letter before the friend's loss. In the second it outlived damage to the node's own disk. Either way the ledger finds a copy, and the node forgets the letter. That breaks promise 8.

**Cause.** `newHistory` keeps only batches of the newest term that it knows, or that this term lists. A batch of a higher term, whose record is gone, is none of those. A print there showed such batches dropped in both seeds, with no term known.

**Other seeds that the excuse had hidden,** not traced to the end. Batches are dropped there too in 82006274 (a loss), 82006231 (`unknown` for a letter that was accepted after the losses) and 84005018 of `--aim limits` (never settled). In 82005163 none is: a friend's old disk brings back a letter after a later one was read.

**Fix.** A catch-up in doubt chooses twice. The first choice is as before, but for a term above every batch. The second follows it at once, and keeps such batches as a tail. That is what two catch-ups in a row
already did when a friend still held them, so cursors, order and cancels go by the rules for a late stretch. A term that a given-up friend still shows stays void. The model has the rule, as `without/keep-termless`.

**Wrong guesses.** Making up the lost record, as a term that kept all that was found, was only reasoned: its trims and cursors would pass mail that it never had. The first build never ended its catch-up,
since a friend takes no batch above the term that it holds. So these batches are copied once the log is open.

**Cost.** The node opens before those batches have a copy again. A hole among them is void if it turns up later, as in any tail.

**Tests.** `TestABatchOutlivesTheRecordOfItsTerm` failed before. So did four seeds that are now in `TestSeedsOfEachAimThatOnceFailed`. 82006274, and 87000843 of `--aim all`, pass too.

Seed 72000551 of `--aim network`, at ce7efb4, had the same cause. An outcome outlived damage to a node and its only friend, was dropped with its term, and was listed again when the offer was repeated.
`TestAnOutcomeThatOutlivesDamageIsListedOnce` plays that with 200 sets of damage. Two fail just before this fix, and none with it.

**Left.** Six of the 5,000 seeds from 82002000 of `--aim mail` fail, with and without the fix. None is a loss. `TestSeedsThatAreKnownToFail` has three of them.

- 82005163 and 82004600: a node and its only friend are wiped, a later letter is read, and the friend's old disk brings back an earlier one. When the later one is shown, no disk in reach tells this history from one with no earlier letter.
  When the earlier one turns up, it is either shown late or dropped though `delivered`. A loss harms more, so it is shown. 82006379 is out of order too, and was not traced.
- 82006721: after the same losses and old disk, a waiting letter is `unknown`. 82005121: a reader gets mail again after its node and that node's only friend have lost disks together twice. Both are fixed: see [an-old-era-casts-doubt.md](an-old-era-casts-doubt.md) and [an-old-hole-repeats-mail.md](an-old-hole-repeats-mail.md).
- 82003682 is an outcome that is 9 s late, and was not traced.
