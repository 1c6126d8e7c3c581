# A large alert and its letter to the node itself lay in two batches

- **Found by** the fault search, seeds 10798, 14453 and 14500 of `--aim alerts`. (B2, D5)
- **How it showed.** A list had its sender's own name, and the body had over 16 KiB. After one lost disk that name was `unknown`. After damage at the only friend too, it got the alert twice.
- **Cause.** The body filled the alert's batch, so the letter began another. The 202 waited only for the first.
- **Fix.** They share a batch, as they do for a short body.
- **Test.** `TestALargeAlertToOneselfIsLostOrKeptWithItsLetter` failed before.
- **Cost.** That batch has the body twice, up to 144 KiB in all.
