# Failed mail to many names killed a small router

**Found by** a tester, with `failed_mail_to_many_names_kills_a_small_router` (F166). It took about 30,000 names.

**Cause.** Each name stays while an outcome has it, outside the budget.

**Fix.** [Past a share, a new name must be found first](../what-a-router-cannot-forget.md). Such a name takes half the memory.

**Test.** `TestNamesThatNeverAnswerAreBoundedAndKeepOutNoNodeThatIsOn`, `upgrade_starts_a_router_that_absent_names_have_outgrown`.

**Cost.** Past 4,096 such names on the smallest budget, a new name that is off gets 429, and one that is on may get it once.
