# The model was stuck where the code is not

- **Steps.** `random/built-no-room` gave "a letter is stuck", with the same trace at 891f273. A friend holds the only copy of an entry, is given up, and comes back.
- **Cause.** The model forgot that friend's acknowledgements, and had no step that brought them back. It could not store the batch again either, as it had it. So the entry never counted as copied.
  In the code each answer lists what the friend holds, and the node goes by that.
- **Fix.** The model has that step, `hearReturned`. No rule changed.
- **Why it was missed.** `go test` makes 1,000 of the run's 100,000 walks.
