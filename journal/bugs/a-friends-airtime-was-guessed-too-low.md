# A friend's airtime was guessed too low

**Found by** a tester, on real processes. It came with [following the friend's allowance](../waits-on-a-channel.md).

**How it showed.** A home with 1% airtime received a photo of 20 kB from a mast with no limit. Its next letter, to a name that came back after 45 s, waited three minutes on an idle radio.

**Cause.** The link took its friend's limit to be its own. The photo used that up on paper, and every timer above the link then allowed for minutes of saving.

**Fix.** A friend that sends what it could not have afforded has more, and the guess is dropped.

**Left,** by reasoning: a burst of about two thirds of the allowance to all of it refutes nothing, and still lengthens the timers. Only a limit that the friend states would end that.

**Test.** The script `photo_from_a_mast_slows_a_rationed_home`.
