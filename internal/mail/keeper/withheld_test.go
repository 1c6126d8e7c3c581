package keeper

import (
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

type withholding struct{ *desk }

func (withholding) Withholds(string) bool { return true }

func TestAShelfWithAWithheldWriteAdmitsALoss(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	if answer := d.ask().answer; answer.AdmitsLoss() {
		t.Fatalf("a sound shelf answers %+v", answer)
	}
	d.keeper = New(Config{Friends: []identity.Name{"owner"}, Limit: 1 << 20}, withholding{d}, d)
	d.keeper.SetEpoch(0, 1)
	if answer := d.ask().answer; !answer.AdmitsLoss() {
		t.Errorf("it answers %+v", answer)
	}
}

type remembering struct{ withholding }

func (remembering) Withheld(string) [][]byte { return [][]byte{new(batch(3, 4)).Encode()} }

func TestAWithheldWriteThatCanBeReadIsOfferedInstead(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2)).sync()
	d.keeper = New(Config{Friends: []identity.Name{"owner"}, Limit: 1 << 20}, remembering{withholding{d}}, d)
	d.keeper.SetEpoch(0, 1)
	if answer := d.ask().answer; answer.AdmitsLoss() || len(answer.Held) != 1 || len(answer.Unsynced) != 1 || answer.Unsynced[0].Run != run(3, 4) {
		t.Errorf("it answers %+v", answer)
	}
}
