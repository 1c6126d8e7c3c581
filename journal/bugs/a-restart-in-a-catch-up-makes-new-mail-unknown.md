# A restart in a restore's catch-up made new mail unknown

**Found by** a tester, in the record of a storm: `restart_in_a_restores_catch_up_makes_new_mail_unknown`. 9ca07a8 fails too.

**How it showed.** 74 letters that were offered after the restore ended as `unknown`, and never arrived.

**Cause.** A new era counted closed time only in the last boot. A closed log writes no note of its friends' clocks, so the era seemed younger than the letter.

**Fix.** The state of any catch-up keeps the clocks of the first eight friends that answer. One that stays on times a restart, time off included.
All of that is void if the store is damaged, or if one of those friends has since got a later term or mark, as the disk may then be an image.

**Tests.** `TestMailThatIsYoungerThanARestoreOutlastsRestartsInItsCatchUp`. `TestAnImageOfACatchUpDoesNotTakeALetterAgain` fails without the rule on later terms.
Both cases of the script now hold. 1,000 seeds from 2801000, 200 for each of five aims, have the same three failures as before. The model has no clocks, and is unchanged.

**Cost.** A catch-up that lasts half a second writes its state again, with about 40 bytes for each such friend. That is a new field of format 5.

**First try.** Writing at each answer made a quick catch-up 20 ms slower in the simulator, and `TestLettersThatSlowClocksNumberTooLowArrive` failed. Its offers are confirmed only 1.2 ms before a correspondent closes the node, and were now in doubt.

**Not chosen** (reasoned). Storing the age now and then. It misses the time off, and an image would bring back an age that nothing can refute, which gives a double.

**Left.** The letter is still `unknown` if those friends restart too, if the restart comes within half a second of their answers, or if it comes after one has stored the new term and before the log opens.
And by reasoning, a letter can come twice if the replaced machine runs while the restored one is off, reaches none of those friends, takes the letter, and loses its receipt. That already held just after a catch-up.
The promises do not allow the first of these, as that mail was not under way at the loss. `TestMailThatIsYoungerThanARestoreOutlastsItsFriendsRestarts` is expected to fail. Only the time of day could time that restart, and a wrong one would give a double.
