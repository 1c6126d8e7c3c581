# CA4: a list that is lined up with tabs alerts the wrong column

**How it showed.** Found by the tester t2-clients, on real processes. A header with two tabs in a row, and a long cell with one. The street's name got the alert, and the home did not.

**Cause.** A row could have text under an empty title.

**Fix.** In a table with tabs, a possible name under an empty title before the column of names is a mistake. A column of numbers with no title still works.

**Cost.** Such a column needs a title.

**Test.** The table of mistakes in internal/alert/list_test.go.
