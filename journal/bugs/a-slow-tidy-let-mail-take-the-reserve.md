# A slow tidy let mail take the reserve

- **Found by** two failures of `TestAFullNodeCanSendAcknowledgeAndFreeRoom` on a busy machine. The node was so far into its reserve that it could write no outcome, and stayed full.
- **Cause:** the store learned its room only by measuring, and skipped that while a tidy ran in the background. Offers meanwhile saw the old figure. Slow flash could do the same.
- **Fix:** each write is deducted at once, also from a measurement that it overlaps, and the next look measures again.
- **Test:** `TestWritesTakeRoomDuringASlowTidy`. With a sleep of up to 150 ms in the tidy, 8 of 40 cases of the first test failed before the fix, one with the very figures that were seen, and none after it.
- **Cost:** a write can count twice until the next measurement.
- **What failed:** several hundred plain repeats, and a sleep of 20 ms, showed nothing.
