package folder

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"filippo.io/age"
	"filippo.io/age/armor"
	"golang.org/x/text/unicode/norm"

	"harborline.example/voltmesh/internal/host/folder/lean"
	"harborline.example/voltmesh/internal/host/serial"
	"harborline.example/voltmesh/internal/identity"
)

// AirtimeFile has the accounts of radios. No backup has it, so a restore takes them as spent.
const AirtimeFile = "airtime"

func spendAirtime(dir string) error {
	return Save(filepath.Join(dir, AirtimeFile), string(serial.SpentLedger(time.Now())))
}

// A backup file is JSON, encrypted with age under a passphrase and armored, so "age -d" opens it too.
const (
	backupVersion = 1
	// A guess at the passphrase then takes an attacker 32 MiB. age's own choice is 18, which would keep a router busy for minutes.
	workFactor = 15
	// mostWorkFactor admits a backup that was encrypted again with age.
	mostWorkFactor = 18
	// scryptMemory is what a small router can spare.
	scryptMemory = 4 << 20
	// MinPassphrase is the least number of characters in a new backup's passphrase.
	MinPassphrase = 12
)

// backupFiles has the settings last, so that a Restore that is cut short leaves no node and can be run again.
var backupFiles = []string{KeyFile, CertificateFile, TokenFile, SettingsFile}

// A Backup is all of a node's folder but its mail, which its keepers hold.
type Backup struct {
	Version int               `json:"voltmesh_backup"`
	Files   map[string]string `json:"files"`
	Notices string            `json:"notices,omitempty"`
	// Registered says that the node kept a register by then, so it knows of all that was revoked since.
	Registered bool `json:"registered,omitempty"`
	// Removed has a name once for each time that the owner had removed it by then. The log's copies may still have them as friends.
	Removed []string `json:"removed,omitempty"`

	Name    identity.Name `json:"-"`
	Friends int           `json:"-"`
}

// Joined reports whether the node had its certificate.
func (b Backup) Joined() bool { return b.Files[CertificateFile] != "" }

// NewBackup reads a node's folder. The node may be running, and need not have joined a network.
func NewBackup(dir string) (Backup, error) {
	b := Backup{Version: backupVersion, Files: map[string]string{}}
	var n Node
	err := holding(dir, func() error {
		s, err := readSettings(dir)
		if err != nil {
			return err
		}
		b.Name, b.Friends, b.Registered = s.name, len(s.friends), registerKnowsAll(dir)
		removed, _ := readRemovals(dir) // a failing disk is no reason to go without a backup
		b.Removed = strings.Fields(removed)
		for _, name := range backupFiles {
			text, err := ReadText(filepath.Join(dir, name))
			if err == nil {
				b.Files[name] = text
			} else if name != CertificateFile || !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		// A damaged folder must not replace a good backup.
		if b.Joined() {
			n, err = Load(dir)
		} else {
			_, err = readKey(filepath.Join(dir, KeyFile))
		}
		return err
	})
	if err == nil && b.Joined() {
		notices, _ := n.Notices(dir) // a failing disk is no reason to go without a backup
		b.Notices = n.forBackup(notices)
	}
	return b, err
}

// Passphrase gives the same text however it was entered: keyboards differ in how they compose accents.
func Passphrase(typed string) string { return norm.NFC.String(strings.TrimSpace(typed)) }

// CheckPassphrase refuses one that is too weak for a new backup.
func CheckPassphrase(passphrase string) error {
	if len([]rune(passphrase)) < MinPassphrase {
		return fmt.Errorf("a passphrase has at least %d characters: five random words are a good one", MinPassphrase)
	}
	return nil
}

// Seal encrypts the backup.
func (b Backup) Seal(passphrase string) (string, error) {
	if err := CheckPassphrase(passphrase); err != nil {
		return "", err
	}
	var text strings.Builder
	armored := armor.NewWriter(&text)
	plain, err := age.Encrypt(armored, lean.Key{Passphrase: passphrase, WorkFactor: workFactor, Memory: scryptMemory})
	if err != nil {
		return "", err
	}
	if err := errors.Join(json.NewEncoder(plain).Encode(b), plain.Close(), armored.Close()); err != nil {
		return "", err
	}
	if text.Len() > maxFile {
		return "", fmt.Errorf("the backup would be larger than 1 MiB: shorten the comments in %s", SettingsFile)
	}
	return text.String(), nil
}

// Save writes the backup to a file that only its owner can read. It replaces no file but an earlier backup of the
// same key under the same passphrase, so neither another identity nor a mistyped passphrase can cost a good copy.
func (b Backup) Save(path, passphrase string) error {
	text, err := b.Seal(passphrase)
	if err != nil {
		return err
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s is not a file: name one, such as %s.backup", path, b.Name)
	} else if err == nil && info.Size() > 0 {
		old, err := ReadBackup(path, passphrase)
		if err == nil && strings.TrimSpace(old.Files[KeyFile]) != strings.TrimSpace(b.Files[KeyFile]) {
			err = fmt.Errorf("%s holds the key of another node, %s", path, old.Name)
		}
		if err != nil {
			return fmt.Errorf("%w; it was left as it is: remove it, or name another file", err)
		}
	}
	os.Chmod(path, fileMode)       // Save keeps the mode of a file that is there; a memory stick may have no modes
	return save(path, text, false) // its secrets are not for the owner of whatever folder it is put in
}

// ReadBackup opens a backup file.
func ReadBackup(path, passphrase string) (Backup, error) {
	text, err := ReadText(path)
	if err != nil {
		return Backup{}, err
	}
	b, err := OpenBackup(text, passphrase)
	if err != nil {
		return Backup{}, fmt.Errorf("%s: %w", path, err)
	}
	return b, nil
}

// OpenBackup takes the text of such a file.
func OpenBackup(text, passphrase string) (Backup, error) {
	plain, err := unseal(text, passphrase)
	if err != nil {
		return Backup{}, err
	}
	return parseBackup(plain)
}

// unseal takes the armor from among the words and margins that a mail or a password manager's note adds.
func unseal(text, passphrase string) ([]byte, error) {
	_, text, found := strings.Cut(text, armor.Header)
	if !found {
		return nil, fmt.Errorf("this is not a backup: one begins with %q", armor.Header)
	}
	text, _, _ = strings.Cut(text, armor.Footer)
	lines := append([]string{armor.Header}, strings.Fields(strings.ReplaceAll(text, ">", " "))...)
	key := lean.Key{Passphrase: passphrase, WorkFactor: mostWorkFactor, Memory: scryptMemory}
	var plain bytes.Buffer
	opened, err := age.Decrypt(armor.NewReader(strings.NewReader(strings.Join(append(lines, armor.Footer), "\n"))), key)
	if err == nil {
		_, err = io.Copy(&plain, opened)
	}
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return nil, errors.New("the passphrase does not open it")
	}
	if costly, ok := errors.AsType[lean.TooCostly](err); ok {
		return nil, fmt.Errorf(`%w, and more than %d takes too much memory: `+
			`on a larger machine, open it with "age -d" and encrypt it again with "age -p -a"`, costly, mostWorkFactor)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is damaged or cut short (%w)", err)
	}
	return plain.Bytes(), nil
}

func parseBackup(plain []byte) (b Backup, err error) {
	err = json.Unmarshal(plain, &b)
	switch {
	case b.Version != 0 && b.Version != backupVersion:
		return b, fmt.Errorf("the backup is of version %d, and this program reads version %d", b.Version, backupVersion)
	case err != nil || b.Version == 0 || b.Files[KeyFile] == "" || b.Files[TokenFile] == "":
		return b, errors.New("this is not the backup of a Voltmesh node")
	}
	s, err := parseSettings(SettingsFile, b.Files[SettingsFile])
	if err == nil {
		b.Name, b.Friends = s.name, len(s.friends)
	}
	return b, err
}

// Restore makes a node's folder of the backup. It replaces no file, and only adds to the notices and the register.
func (b Backup) Restore(dir string) error {
	if err := MakeDir(dir); err != nil {
		return err
	}
	defer func() {
		if !IsNew(dir) {
			if held, err := HoldSetup(dir); err == nil {
				held.Close()
			}
		}
	}()
	return editing(dir, func() error { return b.restore(dir, backupFiles, func() error { return nil }) })
}

// restore needs the lock of an edit. It calls prepare once the backup is known to fit, and then saves the files in that order.
func (b Backup) restore(dir string, files []string, prepare func() error) error {
	var lacking []string
	for _, name := range files {
		text, err := ReadText(filepath.Join(dir, name))
		switch want, saved := b.Files[name]; {
		case errors.Is(err, fs.ErrNotExist):
			if saved {
				lacking = append(lacking, name)
			}
		case err != nil:
			return err
		case text != want:
			return fmt.Errorf("%s already holds a node, whose %s is not the backup's; nothing was changed: "+
				"move its files away, or name another folder with --dir", dir, name)
		}
	}
	seed, err := parseKey(KeyFile, b.Files[KeyFile])
	if err != nil {
		return err
	}
	check := CheckOwner
	if slices.Contains(lacking, KeyFile) && slices.Contains(lacking, SettingsFile) {
		check = checkNewcomer
	}
	if err := check(dir, ownerFileOf(b.Name, seed)); err != nil {
		return err
	}
	// The node may have run elsewhere since this folder was made.
	if err := os.Remove(filepath.Join(dir, NeverRunFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	switch {
	case !running(dir):
		err = Save(filepath.Join(dir, RestoredFile), restoredText)
	case slices.Contains(lacking, SettingsFile): // the node knows the friends that are newer than the backup
		err = Save(filepath.Join(dir, settingsLostFile), restoredText)
	default:
		err = SyncDir(dir)
	}
	if err != nil {
		return err
	}
	if err := b.notePasses(dir, lacking); err != nil {
		return err
	}
	if err := restoreNotices(dir, b.Notices); err != nil {
		return err
	}
	if slices.Contains(lacking, KeyFile) && strings.Contains(b.Files[SettingsFile], "airtime=") {
		if err := spendAirtime(dir); err != nil {
			return err
		}
	}
	if slices.Contains(lacking, SettingsFile) {
		if err := restoreRemovals(dir, b.Removed); err != nil {
			return err
		}
	}
	if err := prepare(); err != nil {
		return err
	}
	for _, name := range lacking {
		if err := Save(filepath.Join(dir, name), b.Files[name]); err != nil {
			return err
		}
	}
	return nil
}
