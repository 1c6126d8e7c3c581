package forward

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"
	"mime"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/mail"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/host/folder"
)

func TestAProxyGetsOnlyTunnelsOutOfTheHouse(t *testing.T) {
	for address, want := range map[string]bool{
		"http://192.168.1.20/hook": false, "https://192.168.1.20": false, "https://[fd00::1]": false, "https://localhost": false,
		"http://192.0.2.1": false, "https://192.0.2.1": true,
	} {
		if proxy, err := proxyFor(httptest.NewRequest(http.MethodPost, address, nil), http.ProxyURL(&url.URL{Host: "proxy"})); err != nil || (proxy != nil) != want {
			t.Errorf("%s goes by %v: %v", address, proxy, err)
		}
	}
}

func TestASlowUplinkOrServerGetsTheTimeThatItNeeds(t *testing.T) {
	for _, c := range []struct {
		size, tries int
		takes       time.Duration
	}{{0, 1, 35 * time.Second}, {60_000, 1, 3 * time.Minute}, {0, 5, 10 * time.Minute}} {
		synctest.Test(t, func(t *testing.T) {
			slow := func(ctx context.Context, _ Item) error {
				select {
				case <-ctx.Done():
				case <-time.After(c.takes):
				}
				return ctx.Err()
			}
			var to destination
			for try := 1; to.patiently(t.Context(), OfMessage(client.Message{Body: make([]byte, c.size)}), slow) != nil; try++ {
				if try == c.tries {
					t.Fatalf("%+v needs more tries", c)
				}
			}
		})
	}
}

func emailOf(t *testing.T, m client.Message) *mail.Message {
	to := destination{Forward: folder.Forward{To: &mail.Address{Address: "desk@clinic.example"}}}
	email, err := mail.ReadMessage(bytes.NewReader(to.email(OfMessage(m))))
	if err != nil {
		t.Fatal(err)
	}
	return email
}

func decoded(part io.Reader) string {
	data, _ := io.ReadAll(base64.NewDecoder(base64.StdEncoding, part))
	return string(data)
}

func TestAnEmailHasARollCallsChoices(t *testing.T) {
	email := emailOf(t, client.Message{ID: "this", Body: []byte("safe?"), Ask: []string{"Ça va", "Need help"}, ReplyTo: "earlier"})
	_, params, _ := mime.ParseMediaType(email.Header.Get("Content-Type"))
	var texts []string
	parts := multipart.NewReader(email.Body, params["boundary"])
	for part, err := parts.NextPart(); err != io.EOF; part, err = parts.NextPart() {
		if err != nil {
			t.Fatal(err)
		}
		texts = append(texts, decoded(part))
	}
	if len(texts) != 2 || texts[0] != "safe?" || !strings.Contains(texts[1], "Ça va / Need help") || !strings.Contains(texts[1], "earlier") {
		t.Errorf("its parts are %q", texts)
	}
}

func TestAnAttachmentHasANameThatADesktopCanOpen(t *testing.T) {
	for _, c := range []struct{ kind, body, name string }{
		{"image/jpeg", "\xff", "id.jpg"}, {"Image/PNG; name=a.exe", "\xff", "id.png"}, {"", "\xff\xd8\xff", "id.jpg"},
		{"application/pdf", "\xff", "id.pdf"}, {"application/x-msdownload", "MZ\xff", "id.bin"}, {"text/html", "<html>\xff", "id.bin"},
	} {
		email := emailOf(t, client.Message{ID: "id", Type: c.kind, Body: []byte(c.body)})
		if how, params, err := mime.ParseMediaType(email.Header.Get("Content-Disposition")); how != "attachment" || params["filename"] != c.name {
			t.Errorf("%q gives %s, %v, %v", c.kind, how, params, err)
		}
	}
}

func TestNoSendersTypeShapesAnEmail(t *testing.T) {
	for _, kind := range []string{"multipart/mixed; boundary=cut", "Message/RFC822"} {
		email := emailOf(t, client.Message{Type: kind, Body: []byte("--cut--")})
		if h := email.Header; h.Get("Content-Type") != "application/octet-stream" || h.Get("Voltmesh-Type") != kind || decoded(email.Body) != "--cut--" {
			t.Errorf("%s gives %v", kind, h)
		}
	}
}
