package folder

import (
	"strconv"
	"strings"
	"testing"
)

func TestAFriendMayHaveSeveralAddresses(t *testing.T) {
	for text, want := range map[string]string{
		" 192.0.2.1:7117,\tWS://clinic.example:80  192.0.2.1:07117": "192.0.2.1:7117 ws://clinic.example:80",
		"wss://[2001:db8::1]/a\"é":                                  "wss://[2001:db8::1]/a%22%C3%A9",
	} {
		if got, err := ParseFriendAddress(text); got != want || err != nil {
			t.Errorf("%q reads as %q (%v)", text, got, err)
		}
	}
	for _, text := range []string{"http://a:1", "ws://", "ws://0.0.0.0:1", "ws://a:0", "ws://a:70000", "ws://me:secret@a", "ws://a/?b",
		"a:1 b:1 c:1 d:1 e:1 f:1 g:1 h:1 i:1", "ws://a/" + strings.Repeat("x", 300), "a:1 b"} {
		if got, err := ParseFriendAddress(text); err == nil {
			t.Errorf("%q reads as %q", text, got)
		}
	}
}

func FuzzFriendAddress(f *testing.F) {
	f.Add("[fe80::1%eth0]:1, wss://clinic.example/mesh")
	f.Fuzz(func(t *testing.T, text string) {
		got, err := ParseFriendAddress(text)
		if err != nil {
			return
		}
		if again, err := ParseFriendAddress(got); again != got || err != nil || strconv.QuoteToASCII(got) != `"`+got+`"` {
			t.Fatalf("%q reads as %q, and then as %q (%v)", text, got, again, err)
		}
	})
}
