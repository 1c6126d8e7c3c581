# A roll call lost its answers while its question was away (F148)

**Found by** a tester. "Need help" became "not answered" after a lost disk and two friends that were given up.

**Cause.** Any new sheet had the tally drop those of all questions that the node lacked.

**Fix.** While the node may lack alerts, it drops only the sheets for which it has counted since its loss. The others stay in memory until then.

**Test.** `TestAnswersStayWhileTheirQuestionIsAtFriendsThatWereGivenUp`.
