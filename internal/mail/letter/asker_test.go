package letter

import (
	"reflect"
	"testing"
)

func TestAnAskerSurvivesInBothForms(t *testing.T) {
	for _, short := range []bool{true, false} {
		for _, asker := range []Asker{0, 1, lastAsker} {
			a := Answer{Current: true, Short: short, Asker: asker, Clock: ClockStarts, Acks: []uint32{Serials - 1, 0}}
			if got, err := ParseAnswer(a.encode()); err != nil || !reflect.DeepEqual(got, a) {
				t.Errorf("%+v became %+v, %v", a, got, err)
			}
		}
	}
}
