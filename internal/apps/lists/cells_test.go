package lists

import "testing"

func TestOnlyWhatASpreadsheetWouldChangeIsMarkedAsText(t *testing.T) {
	for _, cell := range []string{"0042", "1-2", "10+", "555 0101", "1e5", "mar-17", "May 5", "5 May", "3 pm", "FALSE", "=1+1"} {
		if got := AsText(cell); got != "'"+cell {
			t.Errorf("%q is written as %q", cell, got)
		}
	}
	for _, cell := range []string{"", "e", "may", "home-17", "market-17", "3 people", "true enough", "Atención médica"} {
		if got := AsText(cell); got != cell {
			t.Errorf("%q is written as %q", cell, got)
		}
	}
	if names, err := ParseList(ByteOrderMark + "node\n" + AsText("0042") + "\n" + AsText("mar-17")); err != nil || len(names) != 2 || names[0] != "0042" {
		t.Errorf("such a table is read as %q, %v", names, err)
	}
}
