package identity

import (
	"strings"
	"testing"
)

func FuzzParseAllFindsARequestAmongAnyText(f *testing.F) {
	request := NewRequest("home-1", NewKeys(Seed{1}))
	f.Add("Requests\r\n", "thanks")
	f.Add(request.String()[:50], request.String()[9:])
	f.Fuzz(func(t *testing.T, before, after string) {
		before = strings.ReplaceAll(before, "\r", "") + "\n"
		for _, found := range ParseAll(before+request.String()+"\n"+after, ParseRequest) {
			if found.Value == request && found.Line == strings.Count(before, "\n")+1 {
				return
			}
		}
		t.Error("it is not found at its line")
	})
}

func TestALinkHoldsItsPageAndNoToken(t *testing.T) {
	request := NewRequest("home-1", NewKeys(Seed{1}))
	link, err := Link("http://[fd00::1]:7119/#token=secret", request.String())
	if read, _ := ParseRequest(link); err != nil || read != request || PageOf("see "+link) != "http://[fd00::1]:7119/" || strings.Contains(link, "secret") {
		t.Errorf("got %s, %v", link, err)
	}
	for _, page := range []string{"javascript:alert(1)", "#", "192.168.1.1", "http://a\x1b[2J"} {
		if link, err := Link(page, "line"); err == nil {
			t.Errorf("got %q", link)
		}
	}
}
