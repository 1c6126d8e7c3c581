# A repeat by new keys was called expired, though the first try was read

**Cause.** New keys give a repeat another tag, so the destination knew it only by a hash of its content. A cancel has no content, and was refused.

**Fix.** A cancel, or an alert's request for a bar, carries a fingerprint of the key and content. The sender keeps that in the letter's record, since the body goes at the deadline. Only a node that has had other keys does so, which costs it 17 bytes on disk and 18 in a cancel. The model has the rule as `without/cancel-names-id`.

**Not chosen** (reasoned). Writing the repeat down as taken: a cancel need not be in turn, so that would pass earlier letters. The destination answers from the first try's verdict, and writes nothing. Sending the body with the cancel would keep erased texts on disk.

## Beside 0c78beb7

That release neither sends nor compares a fingerprint, and its hashes of first tries cannot be compared with one. All three cases gave `expired` on real processes.

**Fix.** A destination now says with a refusal that it has ruled out a first try. Without that word, the sender's outcome is `unknown`. A destination that cannot rule one out says `unknown` itself, which a sender on 0c78beb7 understands.

**Cost.** A row of ids does not show its sender. So a destination that still has any from 0c78beb7 says `unknown` for each cancelled or lapsed letter with a key, from any correspondent that has had new keys. That is true, but less useful than `expired`.

**Tests.** The cases `old`, `upgraded` and `old_sender` of the script, and `without/uncompared-is-unknown` in the model.
