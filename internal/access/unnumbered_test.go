package access

import (
	"fmt"
	"testing"
)

func TestATokenThatIsRevokedBeforeItsCatchUpEndsShutsOutEarlierOnes(t *testing.T) {
	const first, second, place = Pass(1), Pass(2), OfToken + "phone"
	allRead := func(string) bool { return false }
	for clock, turns := range map[string]uint32{"right": 1000, "an hour behind": turnsAfter(0) + 2*3600} {
		oldFile := fmt.Sprintf("%016x %d %s\n%016x %d %s\n", first, turns, place, counterOf(place), turns, unseen)
		var before, restored, oldCopy Register
		before.Load(oldFile)

		restored.Load("")
		restored.See(map[Pass]string{second: place}, allRead)
		restored.See(map[Pass]string{}, allRead)
		restored.Learn(before.Missing(nil))

		oldCopy.Load(oldFile)
		oldCopy.See(map[Pass]string{first: place}, allRead)
		if oldCopy.Learn(restored.Missing(nil)); !oldCopy.Revoked(first) {
			t.Errorf("with a clock that is %s, the first token works again", clock)
		}
	}
}
