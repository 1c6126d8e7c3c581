# CB2: an interrupted list that was sorted and run again arrived twice

**Found by** the tester `t3-clients`, on real processes.

**Cause.** The file with the run's key was named after the list in its order. And the guide said to correct a list under the same key, which the command never showed.

**Fix.** The file is named after the sorted names, and keeps the first order, so the rerun is the same alert. The command prints its key.

**Not changed.** A list with other names and no key is a new alert. To share the key by the text alone would hold back a new "boil water" from homes that had an earlier one.

**Test.** `TestAnInterruptedListThatIsSortedIsTheSameAlert`. **Cost.** The file is as large as the list.
