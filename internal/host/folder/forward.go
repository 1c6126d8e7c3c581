package folder

import (
	"cmp"
	"errors"
	"fmt"
	"net/mail"
	"net/url"
	"slices"
	"strings"
	"unicode"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/identity"
)

// MaxForwards leaves half of the readers to programs.
const MaxForwards = 16

// A Forward is one [[forward]] table. It has exactly one of the three URLs.
type Forward struct {
	Name                identity.Name // of its reader
	Person              identity.Name // whose mail it sends, if not the node's own
	PersonID            Tray          // needed once her name has had another holder
	Webhook, Ntfy, SMTP *url.URL
	Token               string        // for the first two
	From, To            *mail.Address // for the last
}

// CursorFile is where a forward notes which bulletins it has sent.
func (f Forward) CursorFile() string { return "forwarded-" + string(f.Name) }

// Pass stands for whose mail the forward sends, and where. One server may have many accounts.
func (f Forward) Pass() access.Pass {
	server, to := *cmp.Or(f.Webhook, f.Ntfy, f.SMTP), cmp.Or(f.To, new(mail.Address))
	if f.SMTP != nil && server.User != nil { // only there is the password known to name none
		server.User = url.User(server.User.Username())
	}
	return access.DigestOf(fmt.Sprintln("forward", f.Name, f.Person, &server, to.Address) + f.Token).Pass()
}

func (s *settings) readForward(t table) error {
	var f Forward
	err := t.read(
		setting{"name", required, quoted(identity.ParseName, &f.Name)},
		setting{"person", optional, quoted(identity.ParseName, &f.Person)},
		setting{"person_id", optional, quoted(parseTray, &f.PersonID)},
		setting{"webhook", optional, quoted(urlWith("http", "https"), &f.Webhook)},
		setting{"ntfy", optional, quoted(urlWith("http", "https"), &f.Ntfy)},
		setting{"smtp", optional, quoted(urlWith("smtp", "smtps"), &f.SMTP)},
		setting{"token", optional, quoted(parseBearer, &f.Token)},
		setting{"from", optional, quoted(mail.ParseAddress, &f.From)},
		setting{"to", optional, quoted(mail.ParseAddress, &f.To)},
	)
	if err != nil {
		return err
	}
	fault := ""
	switch given := slices.DeleteFunc([]*url.URL{f.Webhook, f.Ntfy, f.SMTP}, func(u *url.URL) bool { return u == nil }); {
	case len(s.forwards) == MaxForwards:
		fault = fmt.Sprintf("a node can have at most %d", MaxForwards)
	case f.Name == "default" || slices.ContainsFunc(s.forwards, func(other Forward) bool { return other.Name == f.Name }):
		fault = "another reader has that name"
	case len(given) != 1:
		fault = "it needs exactly one of webhook, ntfy and smtp"
	case f.Ntfy != nil && strings.Trim(f.Ntfy.Path, "/") == "":
		fault = "ntfy must end in a topic, as in https://ntfy.example/our-house"
	case f.SMTP != nil && (f.To == nil || f.Token != ""):
		fault = "smtp needs to, and takes no token: write a password as in smtp://USER:PASSWORD@HOST"
	case f.SMTP == nil && (f.To != nil || f.From != nil):
		fault = "from and to are only for smtp"
	default:
		s.forwards = append(s.forwards, f)
		return nil
	}
	return t.errorAt(t.firstLine, "forward %s: %s", f.Name, fault)
}

// urlWith never repeats the text, which may hold a password.
func urlWith(plain, secure string) func(string) (*url.URL, error) {
	return func(text string) (*url.URL, error) {
		u, err := url.Parse(strings.TrimSpace(text))
		if err != nil || u.Scheme != plain && u.Scheme != secure || u.Hostname() == "" {
			return nil, fmt.Errorf("the value must be a URL that begins with %s:// or %s://, with %%XX for each sign in a password", plain, secure)
		}
		return u, nil
	}
}

func parseBearer(text string) (string, error) {
	if text = strings.TrimSpace(text); strings.ContainsFunc(text, unicode.IsControl) {
		return "", errors.New("a token is one line")
	}
	return text, nil
}
