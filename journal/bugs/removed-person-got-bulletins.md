# A removed person still got bulletins

**Found by** a tester (a model): `removed_person_still_gets_bulletins`.

**How it showed.** Her server and her open stream got a bulletin after her name had passed on.

**Cause.** Forwards checked the person only for mail, and a removal through the API ended no call.

**Fix.** Forwards check for bulletins too, and a removal ends her calls.

**Test.** `TestARemovedPersonsStreamEnds`.

**Cost and what is left.** While the mail is closed, the node cannot tell who has left, and forwards bulletins.
