# A friend's airtime was guessed too low

**Found by** a tester, on real processes. It came with [following the friend's allowance](../waits-on-a-channel.md).

**How it showed.** A home with 1% airtime received a photo of 20 kB from a mast with no limit. Its next letter, to a name that came back after 45 s, waited three minutes on an idle radio.

**Cause.** The link took its friend's limit to be its own. The photo used that up on paper, and every timer above the link then allowed for minutes of saving.

**Fix.** Timers allow at most 10 s for the guess. That is enough for the catch-up that it was made for.

**Tried first:** dropping the guess once the friend had sent what it could not have afforded. A photo of 12 kB refutes nothing, and the tester showed that it still held mail up.

**Test.** The script `photo_from_a_mast_slows_a_rationed_home`.
