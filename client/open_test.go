package client

import (
	"go/build"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// The tests too, so that the folder can be copied into another module.
func TestOnlyTheStandardLibraryIsImported(t *testing.T) {
	pkg, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, path := range append(append(pkg.Imports, pkg.TestImports...), pkg.XTestImports...) {
		if host, _, _ := strings.Cut(path, "/"); strings.Contains(host, ".") {
			t.Errorf("client imports %s", path)
		}
	}
}

func TestOpenReadsAFolderAsEditorsSaveIt(t *testing.T) {
	const wrong = ""
	utf16 := func(text string) string { return "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00" }
	for settings, want := range map[string]string{
		"version = 1\napi = \"127.0.0.1:9\" # HTTP, for programs that hold api.token\n": "127.0.0.1:9",

		"\ufeffAPI\u00a0=\u00a0'[::1]:9'\r\n":                  "[::1]:9",
		"# api = \"old:1\"\r\t\"api\"=\" router.lan:9 \"\r":    "router.lan:9",
		"listen = oops\napi = \"127.0.0.1:9\"":                 "127.0.0.1:9",
		utf16("version = 1\r\napi = \"127.0.0.1:9\"\r\n"):      "127.0.0.1:9",
		"# Changes to listen and api need a restart.\nx = 1\n": defaultAddress,
		"api = 127.0.0.1:9":                                    wrong,
		"api = “127.0.0.1:9”":                                  wrong,
		"api = \"127.0.0.1\"":                                  wrong,
	} {
		dir := t.TempDir()
		for name, text := range map[string]string{"voltmesh.toml": settings, "api.token": "\ufeffsecret\r\n"} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		c, err := Open(dir)
		if (err != nil) != (want == wrong) || err == nil && (c.base != "http://"+want || c.authorization != "Bearer secret") {
			t.Errorf("%q gave %+v, %v", settings, c, err)
		}
	}
}
