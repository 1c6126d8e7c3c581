package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"harborline.example/voltmesh/internal/disk"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/lab/fixture"
)

func certificate(name identity.Name, seed byte) identity.Certificate {
	return identity.Issue(identity.NewKeys(identity.Seed{}), name, identity.NewKeys(identity.Seed{seed}).Public())
}

func names(t *testing.T, dir string) (all []string) {
	must(t, fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, err error) error {
		all = append(all, path)
		return err
	}))
	return all
}

func expectForeign(t *testing.T, node string, owner identity.Certificate) {
	t.Helper()
	before := names(t, node)
	if _, err := Open(node, owner, Events{}); !errors.Is(err, folder.ErrForeign) || !slices.Equal(before, names(t, node)) {
		t.Errorf("%s opened %s with %v, and left %v", owner.Name, filepath.Base(node), err, names(t, node))
	}
}

func TestAStoreOpensOnlyForItsOwner(t *testing.T) {
	t.Parallel()
	clinic := certificate("clinic", 1)
	for _, gone := range []string{"nothing", folder.OwnerFile(clinic.Name, clinic.Keys), DirName} {
		r := (&rig{t: t, node: newNode(t), owner: clinic}).reopen()
		r.add(disk.Own, []byte("mail"))
		must(t, errors.Join(r.Close(), os.RemoveAll(filepath.Join(r.node, folder.DataDir, gone))))
		for _, other := range []identity.Certificate{certificate("school", 2), certificate("clinic", 2), certificate("school", 1)} {
			expectForeign(t, r.node, other)
		}
		r.reopen()
	}
}

func TestTheOwnerOfAReleasedStoreIsToldByItsTraces(t *testing.T) {
	t.Parallel()
	for trace, c := range map[string]struct {
		town        fixture.Town
		of, takenBy string
		newKey      bool
	}{
		"the cache":         {fixture.Format2Last, fixture.Clinic, fixture.Shelter, false},
		"a shelf":           {fixture.Format2, fixture.Mast, fixture.Farm, false},
		"the conversations": {fixture.Format2, fixture.Shelter, fixture.Clinic, false},
		"a key that is new": {fixture.Format1, fixture.Clinic, fixture.Shelter, true},
	} {
		t.Run(trace, func(t *testing.T) {
			dir := t.TempDir()
			must(t, c.town.Unpack(dir))
			owners := map[string]identity.Certificate{}
			for _, name := range fixture.Names {
				n, err := folder.Load(filepath.Join(dir, name))
				must(t, err)
				owners[name] = n.Membership.Certificate
				must(t, CheckOwner(filepath.Join(dir, name), owners[name]))
			}
			node := filepath.Join(dir, c.of)
			if c.newKey {
				withSign(t, node)
			}
			if err := CheckOwner(node, owners[c.takenBy]); !errors.Is(err, folder.ErrForeign) {
				t.Error(err)
			}
		})
	}
}

func TestADamagedCacheDisownsNoStore(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, fixture.Format2Last.Unpack(dir))
	node := filepath.Join(dir, fixture.Clinic)
	n, err := folder.Load(node)
	must(t, err)
	zeros := func([]byte) []byte { return make([]byte, 20) }
	for _, damage := range [][]func([]byte) []byte{{flip(3), flip(90)}, {zeros, zeros}} {
		for i, name := range []string{"place", "book"} {
			edit(t, filepath.Join(node, folder.DataDir, cacheDir, name), damage[i])
		}
		must(t, CheckOwner(node, n.Membership.Certificate))
	}
}

func TestAStoreOfAnEarlyReleaseWithNoTraceOfItsOwnerIsNotGivenAName(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(t, fixture.Format2.Unpack(dir))
	// The two are no friends, and the clinic has never used the page.
	clinic := filepath.Join(dir, fixture.Clinic)
	must(t, os.Remove(filepath.Join(clinic, folder.DataDir, folder.ConversationsFile)))
	shelter, err := folder.Load(filepath.Join(dir, fixture.Shelter))
	must(t, err)
	for range 2 {
		s, err := Open(clinic, shelter.Membership.Certificate, Events{})
		if must(t, err); !s.Origin().Unproven {
			t.Error("the shelter would take the clinic's mail")
		}
		s.Close()
	}
	owner, err := folder.Load(clinic)
	must(t, err)
	must(t, CheckOwner(clinic, owner.Membership.Certificate))
}

func TestNoFriendsNamePassesForAFileOfTheStore(t *testing.T) {
	t.Parallel()
	r := start(t, newNode(t))
	friends := []string{headsFile, "owner-0", reserveFile}
	for _, name := range append(friends, disk.Own) {
		r.add(name, []byte("mail"))
	}
	if r.reopen().expect(trusted); !slices.Equal(r.Logs()[1:], friends) {
		t.Error(r.Logs())
	}
}

// earlyClinic is the folder of a node of v0.2 whose store has no trace of it.
func earlyClinic(t *testing.T) (*rig, string) {
	dir := t.TempDir()
	must(t, fixture.Format2.Unpack(dir))
	node := filepath.Join(dir, fixture.Clinic)
	data := filepath.Join(node, folder.DataDir)
	n, err := folder.Load(node)
	must(t, errors.Join(err, os.Remove(filepath.Join(data, folder.ConversationsFile)), Adopt(node)))
	return &rig{t: t, node: node, owner: n.Membership.Certificate}, data
}

func TestAnEarlyStoreWithNoMarkBesideItIsNotTrusted(t *testing.T) {
	t.Parallel()
	r, _ := earlyClinic(t)
	if origin := r.reopen().Origin(); origin.Suspect == "" || !origin.Unproven {
		t.Errorf("%+v", origin)
	}
}

func TestACopyFromBeforeTheUpgradeIsKnownByTheMark(t *testing.T) {
	t.Parallel()
	for _, named := range []bool{false, true} {
		r, data := earlyClinic(t)
		if identify(data).born == 0 {
			t.Skip("this file system does not tell a file from its copy")
		}
		must(t, os.CopyFS(data+".saved", os.DirFS(data)))
		if r.reopen(); named {
			must(t, r.NameOwner(r.owner))
		}
		must(t, errors.Join(r.Close(), os.RemoveAll(data), os.Rename(data+".saved", data)))
		if origin := r.reopen().Origin(); origin.Suspect == "" || origin.Unproven == named {
			t.Errorf("the node had taken it as its own: %t; its copy is %+v", named, origin)
		}
	}
}
