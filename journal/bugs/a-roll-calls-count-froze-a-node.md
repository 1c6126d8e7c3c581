# A roll call's count froze a node with slow reads

**Found by** a tester, with `roll_call_freezes_a_node_with_slow_reads`: a letter through the hub took 42 to 56 s.

**Cause.** One event read the whole inbox for the tally, before any freeing and for each look.

**Fix.** The count ends with the event's time for reads. A look goes on in later events. An acknowledgement is stored, and frees its mail once that is counted.

**Test.** The script, and its case `tally`. The letter takes 0.1 to 1.9 s.

**Cost.** With slow reads, the first look at a tally takes twice as long.
