# CD5: after one lost answer, the page gave a later alert the old key

**Found by** the tester `t4-clients`, in Chromium. After "Evacuate", "All clear" and a new "Evacuate" to more names, a home's last message was "All clear", and the page said Delivered.

**Cause.** The page keeps the key of an unanswered text until its deadline, so that a second press repeats nothing. Only a Stop on the same device ended that.

**Fix.** The page notes which alerts it had listed before the try. It uses the key again only while all later ones have that text, and none was stopped.
If the list has changed, it says that those on the first get nothing new. That covers an all clear that went as a plain message, which the page cannot know of.

**Cost.** If any other alert comes between a lost answer and the second press, names get the text twice.

**Not taken.** To ask for the alerts before every press would let a 503 of that call stop a new alert, and a double tap send two.

**Test.** "an alert whose answer was lost keeps no later one from anybody without a word", in `TestMishapsInABrowser`.
