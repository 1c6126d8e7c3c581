package post

import (
	"reflect"
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

func FuzzChoice(f *testing.F) {
	smith := identity.Certificate{Name: "smith"}
	f.Add(Choice{Conflict: identity.Conflict{smith, smith}}.Append(nil))
	f.Add(Choice{identity.Conflict{smith, smith}, &smith}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := ParseChoice(data)
		if err != nil {
			return
		}
		if again, err := ParseChoice(c.Append(nil)); err != nil || !reflect.DeepEqual(again, c) {
			t.Errorf("%+v became %+v, %v", c, again, err)
		}
	})
}
