package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"harborline.example/voltmesh/internal/apps/lists"
	"harborline.example/voltmesh/internal/knownissue"
	"harborline.example/voltmesh/internal/long"
)

func delegate(authority place, name string) (volunteer place, notice string) {
	volunteer = place{authority.t, filepath.Join(authority.t.TempDir(), name)}
	return volunteer, authority.do("network", "delegate", name, "--names", name+"-*", "--out", volunteer.dir)
}

func saved(t testing.TB, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestSetsOfNamesCannotOverlap(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	request := func(name string) string { return place{t, t.TempDir()}.do("init", name) }
	authority.do("network", "enroll", request("bay-clinic"))
	cape, notice := delegate(authority, "cape")
	if again := authority.do("network", "delegate", "cape", "--names", "cape-*", "--out", cape.dir); again != notice {
		t.Error("a repeat gets another notice")
	}
	for names, words := range map[string]string{"cape-*": "overlaps cape-*", "cape-n*": "overlaps cape-*", "ca*": "overlaps cape-*", "bay-*": "bay-clinic", "cove": "one star"} {
		authority.refuses(words, "network", "delegate", "other", "--names", names, "--out", filepath.Join(t.TempDir(), "out"))
	}
	authority.refuses("not empty", "network", "delegate", "other", "--names", "cove-*", "--out", cape.dir)
	authority.refuses("volunteer cape's to give", "network", "enroll", request("cape-1"))
	cape.refuses("only the names cape-*", "network", "enroll", "--file", saved(t, request("cape-1")+"\n"+request("bay-2")))

	twin := place{t, filepath.Join(t.TempDir(), "twin")}
	check(t, os.CopyFS(twin.dir, os.DirFS(cape.dir)))
	first := request("cape-1")
	certificate := cape.do("network", "enroll", first)
	cape.refuses("already given", "network", "enroll", request("cape-1"))
	for _, args := range [][]string{{"enroll", "--replace", request("cape-1")}, {"revoke", "cape-1"}, {"allow", "cape-1", "--bulletins"},
		{"delegate", "aide", "--names", "cape-a*", "--out", t.TempDir()}, {"undelegate", "cape"}, {"list", "--import", saved(t, certificate)}} {
		cape.refuses("a volunteer's folder", append([]string{"network"}, args...)...)
	}

	list := cape.do("network", "list")
	if names, err := lists.ParseList(list); err != nil || len(names) != 1 {
		t.Errorf("as a list of names it gives %v, %v", names, err)
	}
	authority.refuses("--import", "network", "revoke", "cape-1")
	authority.refuses("no certificate", "network", "list", "--import", saved(t, "cape-1\n"))
	authority.refuses(":3: the certificate of cape-2 is missing", "network", "list", "--import", saved(t, list+"\ncape-2\n"))
	newAuthority(t).refuses("is of the network", "network", "list", "--import", saved(t, list))
	for range 2 {
		authority.do("network", "list", "--import", saved(t, "\ufeffMy homes:\r\n"+strings.ReplaceAll(list, "\n", "\r\n")))
	}
	if got := authority.do("network", "list"); got != "bay-clinic\ncape-1" || authority.do("network", "enroll", first) != certificate {
		t.Errorf("the authority lists %q, or gives another certificate", got)
	}
	twin.do("network", "enroll", request("cape-1"))
	authority.refuses("other keys too", "network", "list", "--import", saved(t, twin.do("network", "list")))

	authority.do("network", "enroll", "--replace", request("cape-1"))
	if authority.do("network", "undelegate", "cape") != authority.do("network", "undelegate", "Cape") {
		t.Error("a repeat gets another withdrawal")
	}
	authority.refuses("cape-1", "network", "delegate", "cape-b", "--names", "cape-*", "--out", t.TempDir())
	authority.refuses("something else", "network", "delegate", "cape", "--names", "cape-b-*", "--out", t.TempDir())
	authority.do("network", "delegate", "cape-b", "--names", "cape-b-*", "--out", t.TempDir())
	second := request("cape-2")
	authority.refuses("add --replace", "network", "enroll", second)
	authority.refuses("has not been given", "network", "enroll", "--replace", request("cape-b-1"))
	if given := authority.do("network", "enroll", "--replace", second); given != authority.do("network", "enroll", "--replace", second) {
		t.Error("a repeat gets another certificate")
	}
}

// afterAnImpostor has a home of that key exchange mail with the office, and then withdraws the volunteer.
// The mast has been no friend of that home.
func afterAnImpostor(authority, stolen place) (office, hub, mast *member) {
	office, hub, mast = enroll(authority, "office"), enroll(authority, "hub"), enroll(authority, "mast")
	impostor := enroll(stolen, "cape-1")
	for _, m := range []*member{office, mast, impostor} {
		befriend(hub, m)
		m.start()
	}
	hub.start()
	impostor.do("send", "office", "from the impostor", "--wait")
	office.do("send", "cape-1", "to the impostor", "--wait")
	office.do("announce", authority.do("network", "undelegate", "cape"))
	eventually(authority.t, "the impostor to be dropped", func() bool { return len(hub.status().Friends) == 2 })
	impostor.kill()
	return office, hub, mast
}

// listedBesideAnImpostor returns a home that the withdrawal keeps, and that has not run yet.
func listedBesideAnImpostor(t *testing.T) (authority place, office, mast, home *member) {
	authority = newAuthority(t)
	cape, _ := delegate(authority, "cape")
	stolen := place{t, filepath.Join(t.TempDir(), "stolen")}
	check(t, os.CopyFS(stolen.dir, os.DirFS(cape.dir)))
	home = enroll(cape, "cape-1")
	authority.do("network", "list", "--import", saved(t, cape.do("network", "list")))
	office, _, mast = afterAnImpostor(authority, stolen)
	return authority, office, mast, home
}

func exchangeWithOffice(home, friend, office *member) {
	befriend(friend, home)
	home.start()
	home.do("send", "office", "from the home", "--wait", "--deadline", "30s")
	office.do("send", "cape-1", "to the home", "--wait", "--deadline", "30s")
	home.expectInbox("office: to the home")
}

func (m *member) conflictWarning() string {
	for _, w := range m.status().Warnings {
		if w.Code == "name_conflict" {
			return w.Text
		}
	}
	return ""
}

func TestTheAuthorityGivesAShutOutNameAgain(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	cape, _ := delegate(authority, "cape")
	office, hub, _ := afterAnImpostor(authority, cape)
	exchangeWithOffice(enroll(authority, "cape-1", "--replace"), hub, office)
}

func TestAListedHomeGetsItsNameBackFromAnImpostor(t *testing.T) {
	knownissue.Expect(t, "A withdrawal does not give a home its name back")
	_, office, mast, home := listedBesideAnImpostor(t)
	exchangeWithOffice(home, mast, office)
}

func TestBothEndsWarnOfMailWithAnImpostorUntilTheNameHasNewKeys(t *testing.T) {
	t.Parallel()
	for _, friend := range []string{"mast", "office"} {
		t.Run(friend, func(t *testing.T) {
			t.Parallel()
			authority, office, mast, home := listedBesideAnImpostor(t)
			befriend(map[string]*member{"mast": mast, "office": office}[friend], home)
			home.start()
			home.do("send", "office", "from the old keys")
			eventually(t, "both to warn", func() bool {
				return strings.Contains(home.conflictWarning(), "for good: office;") && strings.Contains(office.conflictWarning(), "names: cape-1;")
			})
			home.kill()
			if friend == "office" {
				office.do("friend", "remove", "cape-1")
			}
			home = enroll(authority, "cape-1", "--replace")
			exchangeWithOffice(home, mast, office)
			if warned := home.conflictWarning() + office.conflictWarning(); warned != "" {
				t.Error(warned)
			}
		})
	}
}

func TestALeftOutHomeKeepsItsMailIfItsOwnRequestIsReplaced(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	cape, _ := delegate(authority, "cape")
	office, home := enroll(authority, "office"), enroll(cape, "cape-1")
	befriend(office, home)
	office.start()
	home.start()
	office.do("send", "cape-1", "before", "--wait")
	office.refuses("no friend is connected", "announce", authority.do("network", "undelegate", "cape"))
	certificate := authority.do("network", "enroll", "--replace", home.do("init", "cape-1"))
	home.refuses("give this node's card to the authority", "join", certificate)

	authority.do("network", "list", "--import", saved(t, home.do("friend", "card")), "--withdrawn")
	office.do("announce", authority.do("network", "undelegate", "cape"))
	office.do("send", "cape-1", "after", "--wait")

	office.do("announce", certificate) // against the advice
	eventually(t, "the home to warn", func() bool { return home.conflictWarning() != "" })
	eventually(t, "the notice to be saved", func() bool {
		text, _ := os.ReadFile(filepath.Join(home.dir, "notices"))
		return strings.Contains(string(text), "voltmesh-notice-v1-")
	})
	home.end(os.Interrupt)
	home.start()
	if home.expectInbox("office: before", "office: after"); home.conflictWarning() == "" {
		t.Error("the home no longer warns after a restart")
	}
}

func TestAWithdrawnVolunteersListedHomesStay(t *testing.T) {
	t.Parallel()
	authority := newAuthority(t)
	cape, _ := delegate(authority, "cape")
	office, hub, listed := enroll(authority, "office"), enroll(authority, "hub"), enroll(cape, "cape-1")
	authority.do("network", "list", "--import", saved(t, cape.do("network", "list")))
	late := enroll(cape, "cape-2")
	befriend(office, hub)
	office.start()
	hub.start()
	for _, home := range []*member{listed, late} { // their cards bring the delegation
		befriend(hub, home)
		home.start()
		home.do("send", "office", "we are here", "--wait")
	}

	office.do("announce", authority.do("network", "undelegate", "cape"))
	eventually(t, "the unlisted home to be dropped", func() bool { return len(hub.status().Friends) == 2 })
	office.end(os.Interrupt)
	hub.end(os.Interrupt)
	hub.start()
	office.start()
	hub.refuses("has been withdrawn", "friend", "add", enroll(cape, "cape-3").do("friend", "card"))
	listed.do("send", "office", "still here", "--wait")
	if _, _, err := late.try("", "send", "office", "let me in", "--wait", "--deadline", "2s"); err == nil {
		t.Error("the unlisted home has reached the office")
	}
	office.expectInbox("cape-1: we are here", "cape-2: we are here", "cape-1: still here")

	all := saved(t, cape.do("network", "list"))
	authority.refuses("--withdrawn", "network", "list", "--import", all)
	authority.do("network", "list", "--import", all, "--withdrawn")
	office.do("announce", authority.do("network", "undelegate", "cape"))
	late.do("send", "office", "back", "--wait")
}

func TestTheLastReleaseRefusesWhatAVolunteerHasSigned(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := buildRelease(t, "0c78beb7")
	town := r.town(3, [2]int{0, 1}, [2]int{1, 2})
	cape, notice := delegate(place{t, r.authority}, "cape")
	home := enroll(cape, "cape-1")
	for _, args := range [][]string{{"announce", notice}, {"friend", "add", home.do("friend", "card")}} {
		if out, err := exec.Command(r.program, append(args, "--dir", town[0].dir)...).CombinedOutput(); err == nil || !strings.Contains(string(out), "is of version 2") {
			t.Errorf("%s: %v, %s", args[0], err, out)
		}
	}
	upgrade := func(m *member) { m.end(os.Interrupt); m.start() }
	upgrade(town[2])
	befriend(town[2], home)
	home.start()
	home.do("send", town[2].name, "from a friend", "--wait")
	id := home.do("send", town[0].name, "from afar")
	town[2].do("send", town[0].name, "all else goes on", "--wait")
	r.do(town[0].dir, "send", town[2].name, "both ways", "--wait")
	upgrade(town[0])
	upgrade(town[1])
	home.awaitOutcome(id, "delivered", "")
}
