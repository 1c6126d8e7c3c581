# An erasure hid a failure

- **Found by** a tester (a model), in Chromium on real nodes.
- **How it showed.** A message that waited when the conversations were erased failed unseen. A removed conversation's message was "cancelled", and a courier delivered it.
- **Cause.** An erasure took the line on which the outcome would have been shown.
- **Fix.** The page gives its cursor as `seen`. A sent message stays unless the page had its outcome, it was delivered as wished, or its cancel surely worked. That also covers a failure while the page asks "Erase?".
- **Not chosen.** A list of ids in the browser tells no other device. Keeping such messages in every erasure would change what programs are promised.
- **Two more ways,** found by another tester (a model) on real processes. On a full disk the erasure began a new file, without the messages that it should keep, and it is now refused. And an erasure takes the notes of all earlier terms, so after a lost disk a kept message had no copy that counted. It now gets a new note first, if there is room.
- **Tests.** `missed.test.js`, `erasure_on_a_full_disk_hides_a_failure.py` and `unseen_test.go`.
