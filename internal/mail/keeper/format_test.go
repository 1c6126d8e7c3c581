package keeper

import "testing"

func TestAnOlderProgramChangesNothingAndCannotFetchAll(t *testing.T) {
	d := (&desk{T: t}).boot(0)
	d.ask().tell(batch(1, 2)).sync() // as an earlier release stores it
	d.format = Format
	d.ask().tell(Message{Verb: Steady}).sync()

	for _, older := range []byte{0, Format - 1} {
		d.format = older
		v := d.boot(0).ask()
		if len(v.answer.Held) != 2 || v.answer.Held[0].Run != run(1, 2) {
			t.Fatalf("it would catch up on %v", v.answer.Held)
		}
		v.tell(batch(3, 3), Message{Verb: Drop, Floor: run(9, 9).Mark}, Message{Verb: Erase}).sync()
		if stored := d.frames[len(d.frames)-1].Stored; stored != 0 {
			t.Errorf("it is told that %d bytes are stored", stored)
		}
	}
	d.format = Format
	d.boot(0).ask().want(2, run(1, 2))
}

func TestAQuestionCarriesItsFormat(t *testing.T) {
	for _, behind := range []bool{false, true} {
		f, err := ParseFrame((&Frame{Kind: Ask, Behind: behind, Format: Format}).Encode())
		if err != nil || f.Behind != behind || f.Hidden || f.Format != Format {
			t.Error(f, err)
		}
	}
}
