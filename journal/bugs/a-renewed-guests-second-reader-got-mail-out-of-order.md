# A renewed guest's second reader got her mail out of order

- **Found by** `storm_suite_rig.py --seed 8207`, town `drown-and-more`, on real processes.
- **Showed as** four letters that her named reader got once the node was whole, after a later one from their sender.
- **Cause.** A tray on loan takes a sender's new letter once any of her cursors has passed that sender's last. It then showed the letter to all her readers, though the others had yet to get the earlier ones.
- **Fix.** Each of her readers waits as the node's own do. Only a tray that is newer than the loss ignores the order.
- **Test.** `TestARenewedPersonsSecondReaderGetsHerMailInOrder`.
- **Cost.** A reader of hers that was behind at the loss gets that sender's new mail only once the node is whole.
