# A spreadsheet's last row, `Count;1`, was taken for a name

**Found by** the tester `t3-clients2`. **Cause.** Only rows that begin with Total or Sum counted as sums. **Fix.** So do those that begin with Count.

**Test.** That row is among the refused lists in `internal/alert/list_test.go`.
