# A radio channel waited for timers and dials (KU15, KT6, KC13)

**Found by** searches of simulated radios. A channel fell silent for minutes while mail waited, a catch-up of 21 kB took hours, and eight friends' first texts took up to 10 minutes.

**Cause.** Timers that were set on a busy channel outlasted its work. A node did not know that its friend was short of airtime. Handshakes had no place in the line-up.

**Fix and cost.** See [the decision](../waits-on-a-channel.md).

**Tests.** The last four in `internal/lab/thin/outage_test.go`. `eight_friends_jam_their_channel` has its first load again: one text, and then eight at once.
