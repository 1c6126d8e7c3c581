package main

import (
	"encoding/json"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mail"
)

func TestSetUpMistakes(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	a, b, stranger := enroll(authority, "a"), enroll(authority, "b"), enroll(newAuthority(t), "c")
	empty := place{t, t.TempDir()}
	empty.refuses("voltmesh init", "run")
	empty.refuses("voltmesh network create", "network", "enroll", a.do("init", "A"))
	authority.refuses("already given", "network", "enroll", empty.do("init", "a"))
	empty.refuses("has not joined", "run")
	a.refuses("this is a card", "join", b.do("friend", "card"))
	a.refuses("own name", "friend", "add", a.do("friend", "card"))
	a.refuses("belongs to the network", "friend", "add", stranger.do("friend", "card"))
	a.refuses("names no machine", "friend", "card", "--address", "0.0.0.0:7117")
	a.refuses("unknown command", "friend", "ad")
	a.refuses("usage", "send", "b", "need", "insulin")
	a.refuses("not a duration", "send", "b", "hi", "--deadline", "10")
	a.refuses(`"8d" is not a duration from 1s to 7d`, "send", "b", "hi", "--deadline", "8d")
	a.refuses("is not running", "status")

	card := b.do("friend", "card")
	a.do("friend", "add", card[:70], card[70:])
	_, _, err := a.try("b wrote:\r\n> "+card[:70]+"\r\n> "+card[70:]+"\r\n", "friend", "add", "--kbit-s", "250")
	check(t, err)
	if got := strings.Fields(a.do("friend", "list"))[4:]; strings.Join(got, " ") != "b "+b.listen+" 250 -" {
		t.Errorf("the friends are %q", got)
	}
	a.edit("voltmesh.toml", "listen", "lisen")
	a.refuses(`voltmesh.toml:4: unknown setting "lisen"`, "run")
}

func TestDailyUse(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	a, b := enroll(authority, "a"), enroll(authority, "b")
	a.start()
	b.start()
	a.refuses("another node is already running", "run")
	befriend(a, b)

	var followed lockedBuffer
	follow := exec.CommandContext(t.Context(), binary, "inbox", "--follow", "--dir", b.dir)
	follow.Stdout = &followed
	check(t, follow.Start())
	t.Cleanup(func() { follow.Wait() })

	id := a.do("send", " B ", "hi\x1b[2J\nc: forged", "--wait", "--urgent", "--key", "k", "--deadline", "7d")
	if again := a.do("send", "b", "hi\x1b[2J\nc: forged", "--key", "k", "--deadline", "7d"); again != id {
		t.Errorf("one key gave the ids %s and %s", id, again)
	}
	shown := "[urgent] a: hi\\x1b[2J\n  | c: forged"
	eventually(t, "the follower", func() bool { return followed.String() == shown+"\n" })
	if got := b.do("inbox", "--ack"); got != shown {
		t.Errorf("got %q", got)
	}
	b.expectInbox()

	check(t, b.end(syscall.SIGTERM))
	b.start()
	largest := strings.Repeat("\x00\xff", mail.MaxBody/2)
	_, stderr, err := a.try(largest, "send", "b", "--wait")
	var message client.Message
	if err != nil || json.Unmarshal([]byte(b.do("inbox", "--json")), &message) != nil || string(message.Body) != largest {
		t.Errorf("the largest body: %v, %s", err, stderr)
	}
	eventually(t, "the follower to outlast the restart", func() bool { return strings.HasSuffix(followed.String(), `\x00\xff`+"\n") })
	if _, stderr, _ := a.try(largest+"x", "send", "b"); !strings.Contains(stderr, "64 KiB") {
		t.Errorf("a body that is too large: %s", stderr)
	}

	a.do("friend", "remove", "b")
	var status client.Status
	if err := json.Unmarshal([]byte(a.do("status", "--json")), &status); err != nil || status.Name != "a" || len(status.Friends) != 0 {
		t.Errorf("after the removal: %+v, %v", status, err)
	}
	a.refuses("failed", "send", "b", "too late", "--deadline", "1s", "--wait")
}

func TestRemarks(t *testing.T) {
	for want, m := range map[string]client.Message{"": {AgeS: 299}, "[5 min ago] ": {AgeS: 300}, "[urgent, 3 h ago] ": {AgeS: 11000, Urgent: true}} {
		if got := remarks(m); got != want {
			t.Errorf("%+v gave %q", m, got)
		}
	}
}

func TestPrintable(t *testing.T) {
	for text, want := range map[string]string{
		"é 水 a\u200db\t\\": "é 水 a\u200db\t\\",
		"a\r\nb\rc":        `a|b\rc`,
		"\x9b\u009b\x7f":   `\x9b\u009b\x7f`,
		"\u202eabc\u2028":  `\u202eabc\u2028`,
	} {
		if got := printable(text, "|"); got != want {
			t.Errorf("%q gave %q", text, got)
		}
	}
}
