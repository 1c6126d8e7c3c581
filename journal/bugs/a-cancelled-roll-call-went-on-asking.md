# A cancelled roll call went on asking

**Found by** a tester, with `cancelled_roll_call_goes_on_asking`. A home got the repeat, and `cancel --wait` said "it reached none of its 1 names, and never will".

**Cause.** The node stopped one id. Only the page also stopped the repeats, with a call for each.

**Fix.** The node cancels every alert whose `roll_call` is that id (`Questions.First`), and lists them in its answer as `repeats`. The command counts and follows those, and the page makes one call.
A start cancels a repeat that is older than its roll call's cancel, as one on a late disk or in an earlier release's store.

**Not chosen.** To cancel all of `Questions.RollCall`: a list is corrected by cancelling the old one, so that would stop the correction.

**Cost.** Cancelling the old list after a correction stops its repeats too, and `tally --ask-again` then asks those names anew. `cancel --wait` takes 0.2 s more for each repeat.

**Tests.** Those in `alerts/repeats_test.go`, and `TestCancellingARollCallAnswersForItsRepeats`.
