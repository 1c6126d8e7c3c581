# A long tether lost its packets (KJ18)

- **Found by** [reasoning](a-circle-of-tethers.md). On a row of 41 relays, a packet was given up on a sound tether.
- **Cause.** Each relay still had a row for the withdrawn field, so each hop counted as a slip.
- **Fix.** After its free slips, a packet that goes on by a tether gets no more where the field is withdrawn. Tethers cut their own circles.
- **Test.** `TestALongTetherCarriesMailWhereItsFieldWasWithdrawn`.
- **Cost.** A packet in a circle of such tethers goes on until that is cut, at about its 35th hop.
