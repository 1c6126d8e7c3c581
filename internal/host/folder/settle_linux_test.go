package folder

import "testing"

func TestAFileSystemThatHasGivenUpIsToldFromOneThatIsMountedReadOnly(t *testing.T) {
	for options, want := range map[[2]string]bool{
		{"rw,relatime", "rw,errors=remount-ro"}:              false,
		{"ro,relatime", "ro"}:                                false,
		{"ro,nosuid", "rw"}:                                  false,
		{"rw,relatime", "rw,errors=remount-ro,emergency_ro"}: true,
		{"rw,relatime", "ro,space_cache=v2"}:                 true,
	} {
		if stoppedWriting(options[0], options[1]) != want {
			t.Errorf("%q: not %v", options, want)
		}
	}
	if dir := t.TempDir(); !Writable(dir) || settle(dir) != nil {
		t.Error("a sound folder is taken for a failed one")
	}
}
