package sidingmodel

import (
	"flag"
	"testing"

	"harborline.example/voltmesh/internal/lab/explore"
	"harborline.example/voltmesh/internal/long"
)

var whole = flag.Bool("whole", false, "also check a lost disk together with a deadline, which takes gigabytes")

func TestTheRulesHoldAndEachIsNeeded(t *testing.T) {
	long.Test(t)
	bits := 24
	if *whole {
		bits = 29
	}
	for _, r := range []run{
		{losses: 1, lapses: *whole}, {lapses: true}, {restores: true, lapses: true},
		{without: stayInLine, restores: true}, {without: watchLast, restores: true, lapses: true}, {without: failByKey, restores: true, lapses: true},
		{without: onlyUnsent}, {without: lastFirst}, {without: joinSiding}, {without: passWhenSafe, losses: 1}, {without: stayInDoubt, losses: 1},
	} {
		states, broken := r.check(bits)
		if t.Logf("%+v: %d states. %s", r, states, broken); (broken == "") != (r.without == 0) || broken == explore.TableFull {
			t.Fail()
		}
	}
}
