package api

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/access/register"
	"harborline.example/voltmesh/internal/apps/conversation"
	"harborline.example/voltmesh/internal/apps/invite"
	"harborline.example/voltmesh/internal/apps/mute"
	"harborline.example/voltmesh/internal/apps/readers"
	"harborline.example/voltmesh/internal/host/folder"
	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/long"
	"harborline.example/voltmesh/internal/mail"
	"harborline.example/voltmesh/internal/mesh/bulletin"
	"harborline.example/voltmesh/internal/mesh/health"
	"harborline.example/voltmesh/internal/node"
)

func TestOpenAPIHasEveryRouteAndParameter(t *testing.T) {
	served, described := map[string][]string{}, map[string][]string{}
	for _, r := range new(server).routes() {
		served[r.method+" "+strings.ReplaceAll(r.pattern, "...", "")] = slices.Sorted(slices.Values(r.parameters))
	}
	for path, item := range NewContract(t).Paths.Map() {
		for method, operation := range item.Operations() {
			var query []string
			for _, p := range operation.Parameters {
				if p.Value.In == openapi3.ParameterInQuery {
					query = append(query, p.Value.Name)
				}
			}
			described[method+" "+path] = slices.Sorted(slices.Values(query))
		}
	}
	if !reflect.DeepEqual(served, described) {
		t.Errorf("the server has\n%v\nand the document\n%v", served, described)
	}
}

// TestOpenAPIHasEveryField covers the fields that an answer may leave out, which a validator cannot miss.
func TestOpenAPIHasEveryField(t *testing.T) {
	schemas := NewContract(t).Components.Schemas
	for _, value := range []any{client.Entry{}, client.Outcome{}, client.Message{}, client.Error{}, client.MailStatus{}} {
		var fields []string
		kind := reflect.TypeOf(value)
		for field := range kind.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "-" {
				fields = append(fields, name)
			}
		}
		slices.Sort(fields)
		if described := slices.Sorted(maps.Keys(schemas[kind.Name()].Value.Properties)); !slices.Equal(fields, described) {
			t.Errorf("%s has %v, and the document %v", kind, fields, described)
		}
	}
}

// failing is a node whose every call fails with one cause, or none does.
type failing struct{ *fake }

func (f failing) Desk(mail.Person) (Desk, error) { return f, nil }
func (f failing) WithDeparted() Desk             { return f }
func (f failing) Sent(id string) (mail.Outcome, error) {
	return mail.Outcome{ID: id, To: "b", State: mail.Delivered}, f.err
}
func (f failing) Outcomes(string, int) ([]mail.Outcome, string, error) {
	return []mail.Outcome{{State: mail.Failed, Reason: mail.Unconfirmed}}, "c", f.err
}
func (f failing) Inbox(string, int) ([]mail.Message, string, error) {
	return []mail.Message{{}}, "c", f.err
}
func (f failing) Trace(context.Context, identity.Name) (node.Route, error) {
	return node.Route{}, f.err
}
func (f failing) Status() (Status, error)         { return f.status, f.err }
func (f failing) Ack(identity.Name, string) error { return f.err }
func (f failing) Reload() error                   { return f.err }

func (f *fake) SendBulletin(bulletin.Offer) (string, error) { return "bulletin-1", f.err }
func (f *fake) WithdrawBulletin(string) error               { return f.err }
func (f *fake) BulletinGrowth() <-chan struct{}             { return nil }
func (f *fake) Bulletins(string) (bulletin.Page, error) {
	return bulletin.Page{Bulletins: []bulletin.Bulletin{{From: "a", Body: []byte("x")}}, Changed: true}, f.err
}

var anInvitation = client.Invitation{Name: "clinic-17", State: client.InvitationSent}

func (f *fake) BeginSweep([]identity.Name, time.Duration) (health.Progress, error) {
	return f.Sweep(false)
}
func (f *fake) Sweep(bool) (health.Progress, error) {
	return health.Progress{Number: 0x5c01d2a7, Nodes: []health.Node{{Name: "a"}, {Name: "b", State: health.Answered, Report: &health.Report{Warnings: []string{"cut_off"}}}}}, f.err
}

func (f *fake) SetAddress(string) error { return f.err }
func (f *fake) LikelyAddress() string   { return "" }
func (f *fake) Invitations() ([]client.Invitation, error) {
	return []client.Invitation{anInvitation}, f.err
}
func (f *fake) Invite(identity.Name, string, time.Duration) (client.Invitation, error) {
	return anInvitation, f.err
}
func (f *fake) Accept(identity.Name, string) (client.Invitation, error) { return anInvitation, f.err }
func (f *fake) EndInvitation(identity.Name) (client.Invitation, error)  { return anInvitation, f.err }

var (
	errSurprise = errors.New("surprise")
	ofAnyCall   = []error{ErrStopping, context.Canceled, errSurprise}
	ofMail      = append([]error{&mail.Closed{}, &mail.Closed{Cloned: true}}, ofAnyCall...)
	ofAnOffer   = append([]error{&mail.Busy{}, mail.ErrDiskFull, mail.ErrBadOffer, mail.ErrKeyReused}, ofMail...)
	ofAChange   = append([]error{mail.ErrDiskFull, mail.ErrInDoubt}, ofMail...)
	ofACancel   = append([]error{mail.ErrNoSuchID, mail.ErrDiskFull, mail.ErrInDoubt}, ofMail...)

	// causesOf lists what a node can answer besides ofAnyCall.
	causesOf = map[string][]error{
		"signIn":             {folder.ErrNoProof, mail.ErrDiskFull},
		"send":               ofAnOffer,
		"startAlert":         append([]error{&mail.Busy{}, mail.ErrDiskFull, mail.ErrInDoubt, mail.ErrKeyReused}, ofMail...),
		"alerts":             ofMail,
		"forgottenAlerts":    ofMail,
		"alert":              append([]error{mail.ErrNoSuchAlert, mail.ErrAlertMayBeLost}, ofMail...),
		"alertTable":         append([]error{mail.ErrNoSuchAlert}, ofMail...),
		"addPerson":          append([]error{mail.ErrNotAdded, mail.ErrDiskFull}, ofMail...),
		"removePerson":       append([]error{mail.ErrNoSuchPerson, mail.ErrDiskFull}, ofMail...),
		"renewPerson":        append([]error{mail.ErrDiskFull}, ofMail...),
		"cancelAlert":        append([]error{mail.ErrNoSuchAlert, mail.ErrDiskFull, mail.ErrInDoubt}, ofMail...),
		"say":                append([]error{conversation.ErrNotKept, mail.ErrInDoubt}, ofAnOffer...),
		"conversations":      ofMail,
		"beginConversations": ofAChange,
		"markRead":           ofAChange,
		"removeConversation": ofAChange,
		"sent":               append([]error{mail.ErrNoSuchID}, ofMail...),
		"cancel":             ofACancel,
		"askCouriers":        ofACancel,
		"unsay":              ofACancel,
		"eraseConversations": ofAChange,
		"sendBulletin":       {mail.ErrDiskFull, bulletin.ErrNotAllowed, bulletin.ErrNoSuch, bulletin.ErrKeyReused, bulletin.ErrTooMany, bulletin.TooSoon(1)},
		"withdrawBulletin":   {mail.ErrDiskFull, bulletin.ErrNotAllowed, bulletin.ErrNoSuch, bulletin.TooSoon(1)},
		"beginSweep":         append([]error{health.ErrNotAllowed}, ofMail...),
		"sweep":              append([]error{errNoSweep}, ofMail...),
		"bulletins":          {bulletin.ErrBadCursor},
		"invite":             {invite.ErrRefused, mail.ErrDiskFull},
		"accept":             {invite.ErrRefused, invite.ErrNone, mail.ErrDiskFull},
		"endInvitation":      {invite.ErrNone, mail.ErrDiskFull},
		"redeem":             append([]error{errSpent, register.ErrFull}, ofMail...),
		"trace":              {node.BarredError{Bar: node.Revoked}, node.BarredError{Bar: node.Conflict}},
		"reload":             {ErrNoWiFi},
		"giveUp":             {mail.ErrNotAwaited},
		"outbox":             append([]error{mail.ErrBadCursor}, ofMail...),
		"outcomes":           append([]error{mail.ErrBadCursor, &mail.LostPlace{Cursor: "c"}}, ofMail...),
		"inbox":              append([]error{mail.ErrBadCursor, &mail.LostPlace{Cursor: "c"}, mail.ErrDiskFull, readers.ErrNoSuchReader, readers.ErrNoRoom}, ofMail...),
		"removeReader":       append([]error{readers.ErrNoSuchReader, mail.ErrDiskFull}, ofMail...),
		"muted":              ofMail,
		"mute":               append([]error{mute.ErrNoRoom}, ofAChange...),
		"unmute":             ofAChange,
		"backUp":             ofAChange,
		"export":             ofMail,
		"ackRead":            append([]error{mail.ErrDiskFull}, ofMail...),
		"ack":                append([]error{mail.ErrBadCursor, mail.ErrDiskFull, readers.ErrNoSuchReader}, ofMail...),
	}
)

// example makes a request of an operation's examples.
func example(t *testing.T, method, path string, operation *openapi3.Operation, card string) *http.Request {
	query, header, body := url.Values{}, http.Header{"Authorization": {"Bearer " + token}}, ""
	if path == redeemPath {
		header.Set("Authorization", "Bearer "+access.TicketKey{}.Issue(token, access.Moment{}))
	}
	for _, p := range operation.Parameters {
		if p.Value.Name == "seen" { // a cursor cannot be made up
			continue
		}
		switch name, value := p.Value.Name, fmt.Sprint(p.Value.Example); p.Value.In {
		case openapi3.ParameterInPath:
			path = strings.Replace(path, "{"+name+"}", value, 1)
		case openapi3.ParameterInQuery:
			query.Set(name, value)
		default:
			header.Set(name, value)
		}
	}
	if operation.RequestBody != nil {
		for contentType, content := range operation.RequestBody.Value.Content {
			header.Set("Content-Type", contentType)
			switch value := content.Example.(type) {
			case nil:
				body = card
			case string:
				body = value
			default:
				text, _ := json.Marshal(value)
				body = string(text)
			}
		}
	}
	request := httptest.NewRequestWithContext(t.Context(), method, path+"?"+query.Encode(), strings.NewReader(body))
	request.Header = header
	return request
}

// Enroll makes a node's folder, and returns its card. The authority's folder is made at the first call.
func Enroll(t *testing.T, authority, dir string, name identity.Name, listen, api string) identity.Card {
	if entries, _ := os.ReadDir(authority); len(entries) == 0 {
		_, err := folder.CreateNetwork(authority, "harborline")
		Check(t, err)
	}
	request, err := folder.Init(dir, name, listen, api)
	Check(t, err)
	membership, err := folder.Enroll(authority, request)
	Check(t, err)
	Check(t, folder.Join(dir, membership))
	return identity.Card{Membership: membership, Address: listen}
}

func Check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// TestOpenAPIHasEveryAnswer tries each operation in every way that it can go. All answers must be in the document,
// and all that are in the document must be given.
func TestOpenAPIHasEveryAnswer(t *testing.T) {
	long.Test(t)
	contract, codes := NewContract(t), map[any]bool{}
	card := Enroll(t, t.TempDir(), t.TempDir(), "clinic-17", "", "").String()
	noteCode := func(response *http.Response) {
		var refusal client.Error
		if json.NewDecoder(response.Body).Decode(&refusal); refusal.Code != "" {
			codes[refusal.Code] = true
		}
	}
	for path, item := range contract.Paths.Map() {
		for method, operation := range item.Operations() {
			try := func(change func(f *fake, r *http.Request)) int {
				f, w, request := newFake(), httptest.NewRecorder(), example(t, method, path, operation, card)
				fill(reflect.ValueOf(&f.status).Elem())
				f.status.Node.Mail.HeldUp[0].Cause = mail.MayBeUnread
				change(f, request)
				NewServer(t.Context(), failing{f}, token, nil).Handler.ServeHTTP(w, request)
				response := w.Result()
				contract.Hold(request, response)
				noteCode(response)
				return w.Code
			}
			if status := try(func(_ *fake, r *http.Request) {
				Check(t, openapi3filter.ValidateRequest(t.Context(), contract.input(r)))
			}); status/100 != 2 {
				t.Errorf("the example of %s got %d", operation.OperationID, status)
			}
			try(func(_ *fake, r *http.Request) { r.Header.Del("Authorization") })
			try(func(_ *fake, r *http.Request) { r.SetBasicAuth("", powerless) })
			try(func(_ *fake, r *http.Request) { r.URL.RawQuery += "&misspelt=1" })
			try(func(_ *fake, r *http.Request) { r.ContentLength = 1 << 22 })
			for _, cause := range slices.Concat(ofAnyCall, causesOf[operation.OperationID]) {
				try(func(f *fake, _ *http.Request) { f.err = cause })
			}

			near, far := net.Pipe()
			go turnAway(far, MaxConnections)
			near.Write([]byte(method[:1]))
			request := example(t, method, path, operation, card)
			response, err := http.ReadResponse(bufio.NewReader(near), request)
			Check(t, err)
			contract.Hold(request, response)
			noteCode(response)
		}
	}
	if unseen := contract.Unseen(""); len(unseen) > 0 {
		t.Errorf("the server never gave %q", unseen)
	}
	noteCode(record(newFake(), http.MethodGet, "/v2", "right", nil).Result())
	noteCode(record(newFake(), http.MethodPut, "/v1/status", "right", nil).Result())
	described := contract.Components.Schemas["Error"].Value.Properties["code"].Value.Enum
	if len(codes) != len(described) || slices.ContainsFunc(described, func(code any) bool { return !codes[code] }) {
		t.Errorf("the server gave the codes %v, and the document has %v", codes, described)
	}
}
