package folder

import (
	"reflect"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

func TestTheSettingsOfCouriers(t *testing.T) {
	top := formatSettings("home", DefaultListen, DefaultAPI)
	want := mail.CourierSettings{Always: true, Named: []identity.Name{"shelter-4", "clinic"}, CarryFor: mail.Everyone}
	for _, text := range []string{formatCouriers(want), "Couriers = true\r\nnamed_couriers = [\n ' Shelter-4', # it has a generator\n \"clinic\",\n]\ncarry_for = \"Everyone\""} {
		if s, err := parseSettings("f", top+text); err != nil || !reflect.DeepEqual(s.couriers, want) {
			t.Errorf("%q gives %+v, %v", text, s, err)
		}
	}
	for text, cause := range map[string]string{
		`couriers = "yes"`:                           "true or false",
		`named_couriers = "shelter-4"`:               "a list of names",
		`named_couriers = [4]`:                       "text in quotes",
		`named_couriers = ["a b!"]`:                  "name",
		`named_couriers = ["a", "b", "c", "d", "e"]`: "at most 4",
		`carry_for = "all"`:                          "friends, everyone, nobody",
	} {
		if _, err := parseSettings("f", top+text); err == nil || !strings.Contains(err.Error(), cause) || !strings.HasPrefix(err.Error(), "f:6: ") {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
