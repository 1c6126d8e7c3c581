package folder

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/node"
)

func seedOf(name identity.Name) identity.Seed { return identity.Seed{}.Derive(string(name)) }

func member(name identity.Name) identity.Membership {
	authority := identity.NewKeys(identity.Seed{1})
	return identity.Membership{
		Network:     identity.Network{Name: "coast", Authority: authority.Public().Verify},
		Certificate: identity.Issue(authority, name, identity.NewKeys(seedOf(name)).Public()),
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantError(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got error %v, want one that says %q", err, words)
	}
}

// sample writes a folder that uses every setting of a friend, and returns the text of its settings.
func sample(t testing.TB) (dir string, n Node, text string) {
	dir = t.TempDir()
	n = Node{Seed: seedOf("a"), Membership: member("a"), Listen: "127.0.0.1:7000", API: "[::1]:7001", Token: NewToken(), Friends: []Friend{
		{member("b").Certificate, "b.example:7117", 250, 0, identity.Notice{}, identity.Decree{}}, {member("c").Certificate, "", 0, 64, identity.Notice{}, identity.Decree{}},
	}}
	check(t, Write(dir, n))
	return dir, n, must(ReadText(filepath.Join(dir, SettingsFile)))
}

func loadWith(t *testing.T, dir, settings string) (Node, error) {
	check(t, os.WriteFile(filepath.Join(dir, SettingsFile), []byte(settings), fileMode))
	return Load(dir)
}

func TestAskFirst(t *testing.T) {
	dir, n, text := sample(t)
	_, err := loadWith(t, dir, `ask_first = "no"`+"\n"+text)
	wantError(t, err, ":1: ask_first: the value must be true or false")
	if must(loadWith(t, dir, text)).Unasked || must(loadWith(t, dir, "ask_first = true\n"+text)).Unasked {
		t.Error("it does not ask first")
	}
	n.Unasked = true
	if check(t, Write(dir, n)); !must(Load(dir)).Unasked {
		t.Error("it asks first")
	}
}

func TestCopyLimit(t *testing.T) {
	dir, want, text := sample(t)
	_, err := loadWith(t, dir, "copies_mib = 0\n"+text)
	wantError(t, err, ":1: copies_mib: friends' copies need at least 1 MiB")
	want.CopyLimit = 5000 << 20
	check(t, Write(dir, want))
	if got := must(Load(dir)).CopyLimit; got != want.CopyLimit {
		t.Errorf("the limit is %d", got)
	}
}

func TestSettingsAsPeopleSaveThem(t *testing.T) {
	dir, want, text := sample(t)
	for name, variant := range map[string]string{
		"clean":  text,
		"BOM":    "\ufeff" + text,
		"CR":     strings.ReplaceAll(text, "\n", "\r"),
		"pasted": strings.ReplaceAll(text, " ", "\u00a0"),
		"CRLF":   strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-16": must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)),
		"case":   strings.NewReplacer("listen", "Listen", "kbit_s", "KBIT_S", `"b"`, `" B "`).Replace(strings.Replace(text, "[friend]", "[Friend]", 1)),
		"spaces": strings.TrimSpace(strings.ReplaceAll(text, "\n", " \n\n\t")),
	} {
		if got, err := loadWith(t, dir, variant); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestEachMisspeltSettingIsNamed(t *testing.T) {
	dir, _, text := sample(t)
	lines, tried := strings.Split(text, "\n"), 0
	for i, line := range lines {
		if key, _, ok := strings.Cut(line, " = "); ok {
			lines[i] = "x" + line
			_, err := loadWith(t, dir, strings.Join(lines, "\n"))
			wantError(t, err, fmt.Sprintf(`%s:%d: unknown setting "x%s"`, SettingsFile, i+1, key))
			lines[i] = line
			tried++
		}
	}
	if tried != 11 {
		t.Errorf("tried %d settings", tried)
	}
}

func TestBadSettingsHaveALine(t *testing.T) {
	dir, _, text := sample(t)
	for _, c := range []struct{ old, new, want string }{
		{"version = 1", "version = 2", ":2: version: this program reads version 1"},
		{"version = 1", "", `:1: the setting "version" is missing`},
		{"api =", "LISTEN =", ":5: listen is already set, on line 4"},
		{`"127.0.0.1:7000"`, "127.0.0.1:7000", ":4: "},
		{"127.0.0.1:7000", "127.0.0.1", ":4: listen: "},
		{"127.0.0.1:7000", "127.0.0.256:7000", "is not HOST:PORT"},
		{":7001", ":0", ":5: api: "},
		{"[[friend]]", "[[freind]]", `:7: unknown section "freind"`},
		{"b.example", "0.0.0.0", ":9: address: "},
		{"= 64", "= 15", ":15: cap_kbit_s: a cap is 16 to"},
		{`name = "b"`, "name = “b”", ":8: quotes must be straight"},
		{"= 250", "= -1", ":10: kbit_s: "},
		{"= 250", "= 2.5", ":10: kbit_s: the value must be a whole number"},
		{`"c"`, `"b"`, ":13: b is already a friend, on line 7"},
		{`"c"`, `"d"`, ":13: friend d: the certificate is that of c"},
		{"-v1-", "-v1-a", ":7: friend b: the certificate is damaged"},
		{`"a"`, `"z"`, "the certificate is for a"},
	} {
		_, err := loadWith(t, dir, strings.Replace(text, c.old, c.new, 1))
		wantError(t, err, c.want)
	}
}

func TestFriendEditsKeepTheRest(t *testing.T) {
	dir, n, text := sample(t)
	text += "# mast on the school roof\n"
	must(loadWith(t, dir, text))
	must(AddFriend(dir, identity.Card{Membership: member("d"), Address: "192.0.2.1:1"}, Rates{}))
	check(t, RemoveFriend(dir, "d"))
	if got := must(ReadText(filepath.Join(dir, SettingsFile))); got != text {
		t.Errorf("adding and removing a friend left:\n%s", got)
	}
	must(AddFriend(dir, identity.Card{Membership: member("b"), Address: "192.0.2.2:2"}, Rates{}))
	if got, want := must(Load(dir)).Friends, []Friend{n.Friends[1], {member("b").Certificate, "192.0.2.2:2", 250, 0, identity.Notice{}, identity.Decree{}}}; !reflect.DeepEqual(got, want) {
		t.Errorf("after a new card: %+v", got)
	}
	wantError(t, RemoveFriend(dir, "d"), "not a friend")
	_, err := AddFriend(dir, identity.Card{Membership: member("a")}, Rates{})
	wantError(t, err, "own name")
	_, err = AddFriend(dir, identity.Card{Membership: member("e"), Address: "x\"\napi = \"0.0.0.0:1"}, Rates{})
	wantError(t, err, "is not HOST:PORT")
}

// A power cut finds the folder as some reader would have, so no reader may ever see less than a whole folder.
func TestEditsAtOnceAreWholeAndAllKept(t *testing.T) {
	dir, _, _ := sample(t)
	var edits sync.WaitGroup
	for i := range node.MaxFriends - 2 {
		edits.Go(func() {
			if _, err := AddFriend(dir, identity.Card{Membership: member(identity.Name(fmt.Sprint("n", i)))}, Rates{}); err != nil {
				t.Error(err)
			}
		})
	}
	defer edits.Wait()
	for friends := 0; friends < node.MaxFriends && !t.Failed(); {
		s, err := readSettings(dir)
		if err != nil || len(s.friends) < friends {
			t.Fatalf("after %d friends: %v", friends, err)
		}
		friends = len(s.friends)
	}
	_, err := AddFriend(dir, identity.Card{Membership: member("last")}, Rates{})
	wantError(t, err, "at most 64 friends")
}

func TestSetUp(t *testing.T) {
	root := t.TempDir()
	authority, other, a, twin := filepath.Join(root, "x", "authority"), filepath.Join(root, "other"), filepath.Join(root, "a"), filepath.Join(root, "twin")
	must(CreateNetwork(authority, "coast"))
	must(CreateNetwork(other, "inland"))
	_, err := CreateNetwork(authority, "coast")
	wantError(t, err, "already holds")

	request := must(Init(a, "a", "", ""))
	check(t, os.Remove(filepath.Join(a, SettingsFile))) // as if the power went just before the last step
	if finished, again := must(Init(a, "a", "", "")), must(Init(a, "a", "", "")); finished != request || again != request {
		t.Error("a second init changed the keys")
	}
	_, err = Init(a, "b", "", "")
	wantError(t, err, "already holds the node a")
	_, err = Load(a)
	wantError(t, err, "has not joined")

	m := must(Enroll(authority, request))
	if must(Enroll(authority, request)) != m {
		t.Error("the same request got another certificate")
	}
	_, err = Enroll(authority, must(Init(twin, "a", "", "")))
	wantError(t, err, "already given")
	wantError(t, Join(twin, m), "another node called a")
	check(t, Join(a, m))
	wantError(t, Join(a, must(Enroll(other, request))), "already belongs to the network coast")
	if n := must(Load(a)); n.Membership != m || n.Listen != DefaultListen || n.API != DefaultAPI {
		t.Errorf("loaded %+v", n)
	}
	for _, path := range []string{a, filepath.Join(a, KeyFile), filepath.Join(a, TokenFile), filepath.Join(authority, authorityKeyFile)} {
		if mode := must(os.Stat(path)).Mode(); mode&0o077 != 0 {
			t.Errorf("%s has mode %v", path, mode)
		}
	}
}

func TestNamesWithOneIDAreGivenOnce(t *testing.T) {
	first, second := identity.Name("n3571095"), identity.Name("n31964050")
	if first.ID() != second.ID() {
		t.Fatal("the names no longer collide")
	}
	dir := t.TempDir()
	must(CreateNetwork(dir, "coast"))
	must(Enroll(dir, identity.NewRequest(first, identity.NewKeys(seedOf(first)))))
	_, err := Enroll(dir, identity.NewRequest(second, identity.NewKeys(seedOf(second))))
	wantError(t, err, "same short ID as "+string(first))
}

func TestOneNodeToAFolder(t *testing.T) {
	dir, _, _ := sample(t)
	_, claim, err := Claim(dir)
	check(t, err)
	check(t, RemoveFriend(dir, "b"))
	if _, _, err := Claim(dir); !errors.Is(err, ErrRunning) || !Running(dir) {
		t.Errorf("a second claim gave %v", err)
	}
	claim.Close()
	if Running(dir) {
		t.Error("the claim outlived its owner")
	}
}

func FuzzSettings(f *testing.F) {
	_, _, text := sample(f)
	f.Add(text)
	f.Add("version=1\nname='a'\n[[friend]]\nname='b'\ncertificate='''\nx\n''' # c\n[[friend]]\nname='c'\ncertificate=''")
	f.Fuzz(func(t *testing.T, text string) {
		s, err := parseSettings("f", text)
		if err != nil {
			if !strings.HasPrefix(err.Error(), "f:") {
				t.Errorf("no place in %q", err)
			}
			return
		}
		for _, friend := range s.friends {
			if less, err := parseSettings("f", s.without(&friend)); err != nil || len(less.friends) != len(s.friends)-1 || less.friend(friend.name) != nil {
				t.Errorf("removing %s: %v", friend.name, err)
			}
		}
	})
}

func TestAnInvitationTakesNoAddressFromAFriend(t *testing.T) {
	dir, _, _ := sample(t)
	must(AddFriend(dir, identity.Card{Membership: member("d"), Address: "kiss:/dev/ttyS0"}, Rates{}))
	if got := must(AddInvitedFriend(dir, identity.Card{Membership: member("d"), Address: "192.0.2.1:1"})).Address; got != "kiss:/dev/ttyS0 192.0.2.1:1" {
		t.Errorf("it has %q", got)
	}
}

func TestTheOldestAddressGivesWayToThatOfAnInvitation(t *testing.T) {
	dir, _, _ := sample(t)
	const rest = " h:2 h:3 h:4 h:5 h:6 h:7"
	must(AddFriend(dir, identity.Card{Membership: member("d"), Address: "kiss:/dev/ttyS0 h:1" + rest}, Rates{}))
	if got := must(AddInvitedFriend(dir, identity.Card{Membership: member("d"), Address: "h:8"})).Address; got != "kiss:/dev/ttyS0"+rest+" h:8" {
		t.Errorf("it has %q", got)
	}
}
