# Mail is late after a switch to a far spare address

**Found by** a tester (a model): `failover_to_a_far_spare_is_late`. A fibre is cut, and the spare has a round trip of 2.4 s. A letter of 1,500 bytes takes over 30 s.

**Open.** No fix was tried. The script is expected to fail.
