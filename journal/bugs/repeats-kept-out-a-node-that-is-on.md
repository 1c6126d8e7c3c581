# Repeated mail to absent names kept out a node that is on

**Found by** a tester, with `refused_names_keep_out_a_node_that_is_on`. A router whose program repeated 1,039 refused letters gave 429 to a first letter for its own friend, without end.

**Cause.** Only 512 further names are looked up at a time, and each repeat renewed its name's turn.

**Fix.** A turn is not renewed. Names that have had one in vain get only half of the room. A friend, or a name whose way is known, needs no turn.

**Test.** `TestRepeatsToAbsentNamesKeepOutNoNodeThatIsOn`.

**Cost.** 16 KiB at a node that refuses names. Another name that is on waits until the refused ones have had a first turn, at 512 in 20 s.
