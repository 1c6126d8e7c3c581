package folder

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"filippo.io/age/armor"

	"harborline.example/voltmesh/internal/host/folder/lean"
)

const passphrase = "five words would be better"

func TestBackupAsPeopleKeepIt(t *testing.T) {
	dir, want, _ := sample(t)
	text := must(must(NewBackup(dir)).Seal(passphrase))
	path := filepath.Join(t.TempDir(), "backup")
	for variant, words := range map[string]string{
		"\ufeffHere it is:\r\n\r\n> " + strings.ReplaceAll(text, "\n", " \r\n> ") + "Yours": "",
		strings.ReplaceAll(text, "\n", " "):                                                 "",
		text[:len(text)/2]:                                                                  "damaged or cut short",
		"version = 1":                                                                       "not a backup",
		strings.Repeat("x", maxFile+1):                                                      "larger than 1 MiB",
	} {
		check(t, os.WriteFile(path, []byte(variant), fileMode))
		b, err := ReadBackup(path, passphrase)
		if words != "" {
			wantError(t, err, words)
			continue
		}
		restored := t.TempDir()
		check(t, err)
		if check(t, b.Restore(restored)); !reflect.DeepEqual(must(Load(restored)), want) {
			t.Errorf("%.40q gave another node", variant)
		}
	}
	_, err := parseBackup([]byte(`{"voltmesh_backup": 2, "files": []}`))
	wantError(t, err, "version 2")
}

func TestRestoreFillsGapsAndReplacesNothing(t *testing.T) {
	dir, want, text := sample(t)
	b := must(NewBackup(dir))
	check(t, os.Mkdir(filepath.Join(dir, DataDir), dirMode))
	for _, name := range backupFiles {
		check(t, os.Remove(filepath.Join(dir, name)))
		if check(t, b.Restore(dir)); !reflect.DeepEqual(must(Load(dir)), want) {
			t.Errorf("%s was not put back", name)
		}
	}
	must(loadWith(t, dir, text+"# newer\n"))
	wantError(t, b.Restore(dir), "whose voltmesh.toml is not the backup's")
	for _, name := range backupFiles {
		check(t, os.Remove(filepath.Join(dir, name)))
	}
	check(t, os.Mkdir(filepath.Join(dir, DataDir, AlertsDir), dirMode))
	wantError(t, b.Restore(dir), "may be another node's")
}

func FuzzBackup(f *testing.F) {
	dir, _, _ := sample(f)
	f.Add(must(json.Marshal(must(NewBackup(dir)))))
	f.Fuzz(func(t *testing.T, plain []byte) {
		if b, err := parseBackup(plain); err == nil && (b.Name == "" || b.Files[KeyFile] == "") {
			t.Fatal("a backup without an identity was taken")
		}
	})
}

func TestAHighWorkFactorIsNotCalledDamage(t *testing.T) {
	const passphrase = "five random words are here"
	file := must(io.ReadAll(armor.NewReader(strings.NewReader(must(Backup{}.Seal(passphrase))))))
	var text strings.Builder
	armored := armor.NewWriter(&text)
	must(io.WriteString(armored, strings.Replace(string(file), " 15\n", " 19\n", 1))) // really sealing it so takes 512 MiB
	check(t, armored.Close())
	if _, err := unseal(text.String(), passphrase); !errors.Is(err, lean.TooCostly(19)) || !strings.Contains(err.Error(), `open it with "age -d" and encrypt it again with "age -p -a"`) {
		t.Error(err)
	}
}

func TestABackupFitsASmallRouter(t *testing.T) {
	dir, _, _ := sample(t)
	b := must(NewBackup(dir))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	must(OpenBackup(must(b.Seal(passphrase)), passphrase))
	if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 12<<20 {
		t.Errorf("making and opening one took %d MiB together", (after.TotalAlloc-before.TotalAlloc)>>20)
	}
}
