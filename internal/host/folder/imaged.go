package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"harborline.example/voltmesh/internal/identity"
)

// Cards are imaged from one install, which has made its setup code and perhaps its keys by then. Those must outlast a
// reboot, as the link may be on paper. So they count only in the folder and on the machine where they were made.

// originFile has the marks of that place, one a line.
const originFile = "setup.origin"

// asideKeyFile has the key that a renewal on the same hardware took away, until the node has joined.
const asideKeyFile = "setup.key"

// systemRoot is where /sys and /etc are. Tests change it.
var systemRoot = "/"

// marks tell one place from another. Each kind may have several, or none if the system does not say.
type marks map[string][]string

// hardware are the kinds that no image of a card carries along.
var hardware = []string{"board", "card", "network"}

func marksHere(dir string) marks {
	m := marks{}
	read := func(path string) string {
		text, _ := os.ReadFile(path)
		return strings.Trim(string(text), "\x00\n ")
	}
	add := func(kind, pattern string, counts func(path string) bool) {
		paths, _ := filepath.Glob(filepath.Join(systemRoot, pattern))
		for _, path := range paths {
			if mark := read(path); mark != "" && (counts == nil || counts(filepath.Dir(path))) {
				m[kind] = append(m[kind], fmt.Sprintf("%x", mark))
			}
		}
	}
	add("system", "etc/machine-id", nil)
	add("board", "sys/firmware/devicetree/base/serial-number", nil)
	add("card", "sys/block/*/device/cid", nil)
	add("network", "sys/class/net/*/address", func(adapter string) bool { // of a real one, as its maker set it
		_, err := os.Stat(filepath.Join(adapter, "device"))
		return err == nil && read(filepath.Join(adapter, "addr_assign_type")) == "0"
	})
	// A copy of the files changes these, and so does a container that starts from an image.
	var stat unix.Stat_t
	path := filepath.Join(dir, originFile)
	unix.Stat(path, &stat)
	m["folder"] = []string{fmt.Sprint(stat.Ino, "-", birth(path).UnixMicro(), "-", birth(dir).UnixMicro())}
	return m
}

// stillHold reports whether these marks, made earlier, are of the place that has those.
func (m marks) stillHold(here marks) bool {
	return m.sameHardware(here) && !m.differ(here, "system", "folder")
}

// sameHardware is false for an image that was built in a chroot, which has seen none of it.
func (m marks) sameHardware(here marks) bool {
	seen := func(by marks) bool {
		return slices.ContainsFunc(hardware, func(kind string) bool { return here[kind] != nil && by[kind] != nil })
	}
	return !m.differ(here, hardware...) && seen(m) == seen(here)
}

// differ compares the kinds that both have. Adapters come and go, so one mark of a kind is enough.
func (m marks) differ(here marks, kinds ...string) bool {
	return slices.ContainsFunc(kinds, func(kind string) bool {
		return m[kind] != nil && here[kind] != nil && !slices.ContainsFunc(here[kind], func(mark string) bool { return slices.Contains(m[kind], mark) })
	})
}

func readOrigin(dir string) (marks, error) {
	text, err := ReadText(filepath.Join(dir, originFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	m := marks{}
	for line := range strings.Lines(text) {
		if kind, mark, ok := strings.Cut(line, " "); ok && strings.HasSuffix(mark, "\n") {
			m[kind] = append(m[kind], strings.TrimSpace(mark))
		}
	}
	return m, err
}

// saveOrigin writes in place, since the marks are also of this very file.
func saveOrigin(dir string) error {
	path := filepath.Join(dir, originFile)
	if err := Save(path, ""); err != nil {
		return err
	}
	var text strings.Builder
	for kind, list := range marksHere(dir) {
		for _, mark := range list {
			fmt.Fprintln(&text, kind, mark)
		}
	}
	file, err := os.OpenFile(path, os.O_WRONLY|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text.String())
	return errors.Join(err, file.Sync(), file.Close())
}

// RenewIfImaged replaces the secrets of a folder that waits to be set up, unless they were made here. It reports whether it did.
func RenewIfImaged(dir string) (renewed bool, _ error) {
	if _, err := os.Stat(filepath.Join(dir, SetupFile)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	err := holding(dir, func() (err error) {
		renewed, err = renewIfImaged(dir)
		return err
	})
	return renewed, err
}

// renewIfImaged saves the marks last, so that it begins again if it is cut short.
func renewIfImaged(dir string) (renewed bool, _ error) {
	setup, err := ReadSetup(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	origin, originErr := readOrigin(dir)
	here := marksHere(dir)
	if originErr != nil || len(origin) > 0 && origin.stillHold(here) {
		return false, originErr
	}
	shared := []string{ownCertificateFile}
	// A key that has neither joined nor run stands for nothing yet. But v0.6 kept no marks, and its key may await a certificate.
	if len(origin) > 0 && !Joined(dir) && IsNew(dir) {
		shared = append(shared, SettingsFile, TokenFile)
		if !origin.sameHardware(here) {
			shared = append(shared, KeyFile, asideKeyFile)
		} else if err := os.Rename(filepath.Join(dir, KeyFile), filepath.Join(dir, asideKeyFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	for _, name := range shared {
		if err := os.Remove(filepath.Join(dir, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return false, err
		}
	}
	if setup.Code = NewToken(); err == nil {
		err = setup.save(dir)
	} else { // a damaged one still has the code
		err = Save(filepath.Join(dir, SetupFile), "")
	}
	if err != nil {
		return false, err
	}
	return true, saveOrigin(dir)
}

// CertificateIn finds the node's own in a text, with the request that it answers, and changes nothing.
//
// One that is given alone may be for the key which a renewal set aside. The folder is then the very node that had asked
// for it, as after a firmware upgrade. A town's list shows no such thing, since every copy of an image gets it.
func CertificateIn(dir, text string) (m identity.Membership, _ identity.Request, _ error) {
	if all := identity.ParseMemberships(text); len(all) == 1 && all[0].Err == nil {
		if seed, ok := asideKeyOf(dir, all[0].Value.Certificate); ok {
			m, err := identity.ParseMembership(text)
			return m, identity.NewRequest(all[0].Value.Certificate.Name, identity.NewKeys(seed)), err
		}
	}
	request, err := Request(dir)
	if err == nil {
		m, err = identity.ParseMembershipOf(request, text)
	}
	return m, request, err
}

// asideKeyOf finds none for a node that has since been given another name.
func asideKeyOf(dir string, c identity.Certificate) (_ identity.Seed, found bool) {
	seed, err := readKey(filepath.Join(dir, asideKeyFile))
	if err != nil || c.Keys != identity.NewKeys(seed).Public() || Joined(dir) || !IsNew(dir) {
		return seed, false
	}
	s, err := readSettings(dir)
	return seed, errors.Is(err, fs.ErrNotExist) || err == nil && s.name == c.Name
}

// TakeKeyBack comes before a join with what [CertificateIn] has found. It can be repeated if it is cut short.
func TakeKeyBack(dir string, c identity.Certificate) error {
	if _, found := asideKeyOf(dir, c); !found {
		return nil
	}
	return editing(dir, func() error {
		seed, found := asideKeyOf(dir, c)
		if !found {
			return nil
		}
		setup, err := ReadSetup(dir)
		if err == nil {
			err = Save(filepath.Join(dir, KeyFile), formatKey(seed))
		}
		if _, unnamed := readSettings(dir); err == nil && unnamed != nil {
			_, err = create(dir, c.Name, formatSettings(c.Name, setup.Listen, setup.API))
		}
		return err
	})
}

// EndSetup removes what only a node that waits needs. A file that stays counts for nothing.
func EndSetup(dir string) {
	if os.Remove(filepath.Join(dir, SetupFile)) == nil {
		os.Remove(filepath.Join(dir, originFile))
		os.Remove(filepath.Join(dir, asideKeyFile))
	}
}
