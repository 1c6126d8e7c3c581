package folder

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/internal/access"
)

var soundToken = fmt.Sprintf("can = \"send\"\nsha256 = \"%x\"\n", access.DigestOf("secret"))

func TestATokenThatIsNotUnderstoodIsLeftOutAlone(t *testing.T) {
	dir := t.TempDir()
	for name, text := range map[string]string{
		"token-good.toml":     "\ufeff" + strings.NewReplacer("\n", "\r\n", "send", "Send, READ").Replace(soundToken),
		"token-good.toml~":    soundToken,
		"token-Capital.toml":  soundToken, // no command could revoke it
		"token-narrower.toml": soundToken + "until = \"tomorrow\"\n",
		"token-cut.toml":      soundToken[:40],
		"token-empty.toml":    "",
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), fileMode); err != nil {
			t.Fatal(err)
		}
	}
	tokens, err := Tokens(dir)
	if want := (access.Token{Label: "good", Rights: access.Send | access.Read, Digest: access.DigestOf("secret")}); len(tokens) != 1 || tokens[0] != want {
		t.Errorf("got %v", tokens)
	}
	if !strings.Contains(fmt.Sprint(err), "token-narrower.toml:3: unknown setting") {
		t.Errorf("got %v", err)
	}
}

func FuzzParseToken(f *testing.F) {
	f.Add(soundToken)
	f.Fuzz(func(t *testing.T, text string) {
		var token access.Token
		if parseToken("token", text, &token) == nil && (token.Rights == 0 || token.Rights&^access.All != 0) {
			t.Errorf("it took the rights %b", token.Rights)
		}
	})
}

func TestAForwardsPassNamesItsAccount(t *testing.T) {
	at := func(user string) *url.URL { return must(url.Parse("x://" + user + "pager.example")) }
	passes := map[access.Pass]bool{}
	for _, f := range []Forward{
		{Webhook: at(""), Token: "a"}, {Webhook: at(""), Token: "b"}, {Ntfy: at(":a@")}, {Ntfy: at(":b@")},
		{SMTP: at("a:old@")}, {SMTP: at("a:new@")}, {SMTP: at("b:new@")},
	} {
		passes[f.Pass()] = true
	}
	if len(passes) != 6 {
		t.Errorf("6 accounts have %d passes", len(passes))
	}
}

func TestOnlyTheVeryFileOfATokenProvesItsHolder(t *testing.T) {
	dir := t.TempDir()
	path := personPath(dir, "ana")
	set := func(id string, onLoan bool) []byte {
		t.Helper()
		time.Sleep(20 * time.Millisecond) // birth times are coarse
		if _, err := SetPersonToken(dir, "ana", id, onLoan); err != nil {
			t.Fatal(err)
		}
		text, _ := os.ReadFile(path)
		return text
	}
	first, want := set("a1", false), Tray(0xa1)
	if SystemBoot() == "" || birth(path).IsZero() {
		want = 0
	}
	if got := ProvenHolder(dir, "ana"); got != want {
		t.Errorf("the token proves %x", got)
	}
	if set("a2", true); ProvenHolder(dir, "ana") != 0 {
		t.Error("a tray on loan is a proof")
	}
	if err := os.WriteFile(path, first, fileMode); err != nil || ProvenHolder(dir, "ana") != 0 {
		t.Errorf("an old copy is a proof: %v", err)
	}
}
