package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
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

func TestATallyHidesNoLaterWordOfAHome(t *testing.T) {
	t.Parallel()
	office, home := senderAndHome(t)
	home.start()
	list := filepath.Join(t.TempDir(), "homes.txt")
	check(t, os.WriteFile(list, []byte("home\n"), 0o600))
	question := strings.Fields(office.do("send", "--to-list", list, "are you safe?", "--ask", "Safe,Need help", "--wait"))[1]
	const doubt = "(may need help: has written since answering Safe)"
	for _, step := range []struct{ text, replyTo, row, csv string }{
		{"Need help!", "", "(may need help: wrote without choosing)", ",may need help: wrote without choosing"},
		{"we are on the roof", question, "(may need help: wrote without choosing)", ",may need help: wrote without choosing"},
		{"safe!", question, "Safe", "Safe,answered"},
		{"Need help!", question, "Need help", "Need help,answered"},
		{"are you coming?", "", "Need help (has written since)", "Need help,wrote since"},
		{"Safe 👍", question, "Safe", "Safe,answered"},
		{"not safe", question, doubt, ",may need help: wrote since Safe"},
		{"Safe", question, "Safe", "Safe,answered"},
		{"Need help", "", doubt, ",may need help: wrote since Safe"},
	} {
		send := []string{"send", "office", step.text, "--wait"}
		if step.replyTo != "" {
			send = append(send, "--reply-to", step.replyTo)
		}
		home.do(send...)
		eventually(t, "the message", func() bool { return strings.Contains(office.do("inbox", "--ack"), step.text) })
		if row, table := office.do("tally"), office.do("tally", "--csv"); row != "home\t"+step.row || !strings.Contains(table, "home,"+step.csv+",") {
			t.Errorf("after %q the tally is %q, or %q", step.text, row, table)
		}
	}
	eventually(t, "copies", func() bool { return office.status().Mail.Covered })
	office.kill()
	check(t, os.RemoveAll(filepath.Join(office.dir, folder.DataDir)))
	office.start()
	eventually(t, "the catch-up", func() bool { return office.status().Mail.CaughtUp })
	var alert client.Alert
	check(t, json.Unmarshal([]byte(office.do("tally", "--json")), &alert))
	if alert.MayNeedHelp != 1 || !alert.InDoubt(alert.Recipients[0]) {
		t.Errorf("after a lost disk the tally is %+v", alert)
	}
	if !isAlert(office.do("tally", "--ask-again")) {
		t.Error("the home is not asked again")
	}
}
