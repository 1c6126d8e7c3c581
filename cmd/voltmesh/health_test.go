package main

import (
	"encoding/json"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/long"
)

// askHealth returns what the command prints as JSON, and whether it has exited with 0.
func askHealth(office *member, names string) (o overview, well bool) {
	office.t.Helper()
	out, said, err := office.try("", "health", "--names", names, "--json")
	if json.Unmarshal([]byte(out), &o) != nil {
		office.t.Fatalf("%v: %s%s", err, out, said)
	}
	return o, err == nil
}

// twoTowns are enrolled by two volunteers, and are not started. The cape hangs on the bridge.
func twoTowns(t *testing.T) (authority place, members map[string]*member, names string) {
	authority = newAuthority(t)
	members = map[string]*member{"office": enroll(authority, "office"), "bridge": enroll(authority, "bridge")}
	befriend(members["office"], members["bridge"])
	for town, before := range map[string]*member{"bay": members["office"], "cape": members["bridge"]} {
		volunteer, notice := delegate(authority, town)
		members["office"].do("announce", notice)
		for _, name := range []string{town + "-1", town + "-2"} {
			members[name] = enroll(volunteer, name)
			befriend(before, members[name])
			before = members[name]
		}
		authority.do("network", "list", "--import", saved(t, volunteer.do("network", "list")))
	}
	return authority, members, saved(t, authority.do("network", "list"))
}

func TestTheOfficeFindsATownThatIsCutOff(t *testing.T) {
	t.Parallel()
	authority, members, names := twoTowns(t)
	for _, m := range members {
		m.start()
	}
	office := members["office"]
	office.refuses("network allow NAME --health", "health", "--names", names)
	members["cape-2"].do("announce", authority.do("network", "allow", "office", "--health"))
	members["cape-2"].refuses("may not ask", "health", "--names", names)
	eventually(t, "all to be well", func() bool {
		_, _, err := office.try("", "health", "--names", names)
		return err == nil && members["cape-2"].status().Reach == len(members)
	})
	o, _ := askHealth(office, names)
	for _, n := range o.Nodes {
		if s := members[n.Name].status(); !n.Answered || n.Version != s.Version || n.Friends != len(s.Friends) || n.FriendsUp != n.Friends {
			t.Errorf("%+v", n)
		}
	}

	members["bridge"].kill()
	eventually(t, "the cape to know", func() bool {
		return strings.Contains(members["cape-2"].do("status"), "cut off from most of the network since")
	})
	table, _, err := office.try("", "health", "--names", names)
	if table = strings.Join(strings.Fields(table), " "); err == nil || !strings.Contains(table, "silent together cape-*: 2 of 2") || !strings.Contains(table, "3 answered, 3 silent") {
		t.Errorf("%v: %s", err, table)
	}
	members["bridge"].start()
	eventually(t, "the warning to end", func() bool { return len(members["cape-2"].status().Warnings) == 0 })

	office.do("announce", authority.do("network", "allow", "office", "--none"))
	office.refuses("may not ask", "health", "--names", names)
}

func TestNodesOfTheLastReleaseAreNotCalledSilent(t *testing.T) {
	long.Test(t)
	t.Parallel()
	r := buildRelease(t, "0c78beb7")
	town := r.town(4, [2]int{0, 1}, [2]int{1, 2}, [2]int{2, 3})
	for _, m := range []*member{town[0], town[3]} { // the last hears no notice through those between
		m.end(os.Interrupt)
		m.start()
	}
	authority := place{t, r.authority}
	town[0].do("announce", authority.do("network", "allow", town[0].name, "--health"))
	town[0].do("send", town[3].name, "are you there?", "--wait")
	o, _ := askHealth(town[0], saved(t, authority.do("network", "list")+"\nmistyped"))
	var states []client.NodeState
	for _, n := range o.Nodes {
		states = append(states, n.State)
	}
	if !slices.Equal(states, []client.NodeState{client.NodeAnswered, client.NodeEarlier, client.NodeEarlier, client.NodeAnswered, client.NodeSilent}) {
		t.Error(states)
	}
}

func TestWhatANodeSaysOfItselfStaysText(t *testing.T) {
	const text = "<script>\x1b[2J\t"
	o := newOverview(client.Sweep{Nodes: []client.NodeHealth{{Name: "a", Answered: true, State: client.NodeAnswered, Version: text, Warnings: []string{text}}}}, map[string]string{"a": `"><script>`})
	if page, table := o.page(time.Now()), strings.Join(o.rows(), "\n"); strings.Contains(page, "<script") || strings.Contains(table, "\x1b") || strings.Count(o.rows()[1], "\t") != len(healthTitles)-1 {
		t.Error(page, table)
	}
}

func TestACutInABrowser(t *testing.T) {
	long.Test(t)
	t.Parallel()
	authority, members, _ := twoTowns(t)
	members["office"].do("announce", authority.do("network", "allow", "office", "--health"))
	browse(t, "cut-off.test.js", members, authority)
}
