package access

import (
	"fmt"
	"testing"
)

func TestATokenThatIsRevokedBeforeItsCatchUpEndsShutsOutEarlierOnes(t *testing.T) {
	const first, second, place, longAgo = Pass(1), Pass(2), OfToken + "phone", 1000
	allRead := func(string) bool { return false }
	oldFile := fmt.Sprintf("%016x %d %s\n%016x %d %s\n", first, longAgo, place, counterOf(place), longAgo, unseen)

	var restored Register
	restored.Load("")
	restored.See(map[Pass]string{second: place}, allRead)
	restored.See(map[Pass]string{}, allRead)
	restored.Learn(nil)

	var oldCopy Register
	oldCopy.Load(oldFile)
	oldCopy.See(map[Pass]string{first: place}, allRead)
	if oldCopy.Learn(restored.Missing(nil)); !oldCopy.Revoked(first) {
		t.Error("the first token works again")
	}
}
