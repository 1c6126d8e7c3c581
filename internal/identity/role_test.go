package identity

import (
	"reflect"
	"slices"
	"strings"
	"testing"
)

func FuzzRole(f *testing.F) {
	f.Add("clinic-17 clinic-18;clinic-3 clinic-17;later")
	f.Add(";")
	f.Fuzz(func(t *testing.T, body string) {
		role := ParseRole(body)
		if again := ParseRole(role.Body()); !reflect.DeepEqual(again.With(nil).Former, role.With(nil).Former) || !slices.Equal(again.Members, role.Members) {
			t.Fatal(role, "is read as", again)
		}
	})
}

func TestARoleWithTheMostMembersFitsItsDecree(t *testing.T) {
	names := slices.Repeat([]Name{Name(strings.Repeat("a", MaxName))}, MaxEverMembers)
	if body := (Role{names[:MaxMembers], names[MaxMembers:]}).Body(); len(body) > MaxDecreeBody {
		t.Error(len(body))
	}
}
