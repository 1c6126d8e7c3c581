package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestRollCallsThatReplyToOneThingKeepTheirAnswersApart(t *testing.T) {
	t.Parallel()
	office, home := senderAndHome(t)
	home.start()
	list := filepath.Join(t.TempDir(), "homes.txt")
	check(t, os.WriteFile(list, []byte("home\n"), 0o600))
	ask := func(question string) (id string) {
		return strings.Fields(office.do("send", "--to-list", list, question, "--ask", "Yes,No", "--reply-to", "storm", "--wait"))[1]
	}
	water, safe := ask("have you water?"), ask("are you safe?")
	home.do("send", "office", "--reply-to", safe, "No", "--wait")
	home.do("send", "office", "--reply-to", water, "Yes", "--wait")
	if got := office.do("tally"); got != "home\tNo" {
		t.Errorf("the tally is %q", got)
	}
}

func TestTheTallyIsOfTheNewestListOfTheRollCallThatBeganLast(t *testing.T) {
	t.Parallel()
	office, home := senderAndHome(t)
	home.start()
	list := filepath.Join(t.TempDir(), "homes.txt")
	for _, step := range []struct{ key, name, want string }{
		{"drill", "ana", "ana"}, {"storm", "ben", "ben"}, {"drill", "cai", "ben"}, {"storm", "dev", "dev"}, {"drill", "eli", "dev"},
	} {
		check(t, os.WriteFile(list, []byte(step.name+"\n"), 0o600))
		office.do("send", "--to-list", list, "are you safe?", "--ask", "Yes,No", "--key", step.key)
		if got := office.do("tally"); !strings.HasPrefix(got, step.want+"\t") {
			t.Errorf("after %v the tally is %q", step, got)
		}
	}
}
