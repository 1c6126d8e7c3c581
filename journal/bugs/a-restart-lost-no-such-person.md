# A restart lost "no such person"

- **Found by** `storm_rig.py --features`: 7 of 4,141 accepted messages on seed 880123.
- **How it showed.** A letter for nobody was `unconfirmed` with `no_such_person`, as a friend of its destination was off. Its sender restarted, and it ended as `expired` with no cause.
- **Cause.** The cause was only in the sender's memory until the final state. The destination may forget its refusal once the sender holds the ticket, so it could not say it again.
- **Fix.** The note of the stop has the cause, and so has the letter once a trim carries it forward.
- **Test.** `TestMailForNobodyKeepsItsCauseWhileItIsUnconfirmed`. The older test restarted both ends before any later letter had let the destination forget.
