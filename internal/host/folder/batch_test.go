package folder

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/identity"
)

func BenchmarkEnrollAll(b *testing.B) {
	const homes = 1000
	var requests strings.Builder
	for i := range homes {
		keys := identity.NewKeys(identity.Seed{byte(i), byte(i >> 8)})
		fmt.Fprintln(&requests, identity.NewRequest(identity.Name(fmt.Sprint("home-", i)), keys))
	}
	for b.Loop() {
		dir := b.TempDir()
		if _, err := CreateNetwork(dir, "coast"); err != nil {
			b.Fatal(err)
		}
		_, _, err := EnrollAll(dir, "requests", requests.String())
		if names, _ := List(dir); err != nil || len(names) != homes {
			b.Fatalf("%d are enrolled: %v", len(names), err)
		}
	}
}
