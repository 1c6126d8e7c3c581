package lists

import (
	"strings"
	"testing"
)

func TestANamesTownIsItsColumnOrItsBeginning(t *testing.T) {
	for text, want := range map[string]string{
		"cape-1\ncape-ann-2\nbay-1\noffice":        "cape-* cape-* bay-* others",
		"me-cape-1\nme-cove-1\nme-office":          "me-cape-* me-cove-* me-*",
		"node,town\na,St É\nb,ST  E\u0301.\nc,Bay": "St É St É Bay",
		"cape-1": "cape-*",
		"\ufeffOur homes, 2026\r\nTown;Node\r\n\"Cape Ann\";Home-1\r\n;bay-2\r\n": "Cape Ann bay-*",
	} {
		names, err := ParseList(text)
		if err != nil {
			t.Fatal(err)
		}
		towns, got := Towns(text, names), []string{}
		for _, name := range names {
			got = append(got, towns[string(name)])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%q gives %q", text, got)
		}
	}
}
