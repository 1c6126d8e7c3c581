# Two late seeds after lost disks

**Found by** the search, in the simulator. Both are open, with no fix tried, and are cases of `TestSeedsThatAreKnownToFail`.

**995000585.** A sender loses its disk and gives up both friends. One returns a second later with a letter that was accepted. Only a catch-up can fetch it, and that would close the node until the other is back, so `Guard.putsOff` leaves it.
The other returns 31 s later. Later mail has overtaken the letter by then, and it ends `unknown`. With that return at 15 s the shrunk seed passes, and at 100 or 600 s it fails.

**1391378.** Two friends lose their disks while letters of 64 KiB are about. One is the destination of a failed letter, and has only links of 64 kbit/s. Another link loses half its packets. The letter settles after 34 s.
It is late with 2 of 6 dice. It is late with none if the letters are short, if no link loses packets, or if all links are fast.
In the shrunk seed the destination's catch-up takes 15 s. The 15 s from then until `expired` were not traced in the code.
