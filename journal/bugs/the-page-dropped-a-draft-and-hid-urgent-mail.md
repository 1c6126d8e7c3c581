# The page dropped a draft, and hid a muted name's urgent mail (W36 to W38)

- **Found by** a tester in a browser. Erasing took the text that was being typed in a conversation that stayed. Remove did not say that it takes rows from the log. A muted name's urgent message stood last, unmarked.
- **Cause:** erasing cleared every typed text, and one test decided both ringing and marking.
- **Fix:** a conversation that stays keeps its text, the question names the log, and urgent mail is marked and sorted as such even if it does not ring.
- **Test:** `muting.test.js`.
