package folder

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAClaimOutlivesTheKeysFile(t *testing.T) {
	dir, _, _ := sample(t)
	backup := must(NewBackup(dir))
	_, claim, err := Claim(dir)
	check(t, errors.Join(err, os.Remove(filepath.Join(dir, KeyFile)), backup.Restore(dir)))
	if _, _, err := Claim(dir); !errors.Is(err, ErrRunning) || !Running(dir) {
		t.Errorf("the running node is not seen: %v", err)
	}
	if check(t, claim.Close()); Running(dir) {
		t.Error("the claim has not ended")
	}
}
