// Package page holds the node's web page. Its files are the same for every node and hold no secret, so they are
// served without the token. The script in them gets all else from the API.
//
// A link has the token in its fragment, which a browser never sends. The page moves it to the storage of its own origin,
// and sends it in a header. There are no cookies, and no answer allows another origin. So another site cannot call the
// node, and a page that DNS rebinding loads under another host name has no token. Text enters the page only as text nodes.
//
// The files are served as they are, with no build step. To check them:
//
//	(cd internal/apps/page && npm ci && npm run check)   # types from JSDoc, lint and format
//	go test ./cmd/voltmesh -run Browser -v               # Chromium and axe-core, against real nodes
//
// Those tests are skipped without Chromium, Node.js or the packages. With VOLTMESH_SCREENSHOTS set to a folder, they save
// pictures there. docs/page.png is desktop-light beside clinic-list-dark.
package page

import (
	"embed"
	"io"
	"net/http"
	"path"
	"strings"
)

//go:embed files
var files embed.FS

// policy lets the page load only its own files and call only its own node, lets no site frame it, and makes the
// browser refuse to turn a string into markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

// contentTypes spares the node the system's table of types, which package mime would keep in memory.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// Serve answers a request for one of the page's files, and reports whether it was one.
func Serve(w http.ResponseWriter, r *http.Request) bool {
	name, ok := strings.CutPrefix(r.URL.Path, "/page/")
	if r.URL.Path == "/" {
		name, ok = "index.html", true
	}
	if !ok || r.Method != http.MethodGet && r.Method != http.MethodHead || contentTypes[path.Ext(name)] == "" {
		return false
	}
	file, err := files.Open("files/" + name)
	if err != nil {
		return false
	}
	defer file.Close()
	header := w.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	header.Set("Connection", "close") // like any caller without the token, it may not keep one of the API's connections
	io.Copy(w, file)
	return true
}
