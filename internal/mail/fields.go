package mail

import (
	"fmt"
	"mime"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"harborline.example/voltmesh/internal/identity"
)

// Limits on fields, in bytes. A person's name has the form of a node's. Fields take nothing from [MaxBody].
const (
	MaxType    = 127
	MaxID      = 127
	MaxChoice  = 64
	MaxChoices = 8
)

// Fields are what a message may have besides its body. They are sealed with it, and mail reads none but the persons.
type Fields struct {
	Person     string   // at the destination, whom it is for
	FromPerson string   // at the sender; each has idempotency keys of her own
	Type       string   // the media type of the body
	ReplyTo    string   // the id of the message that it answers
	Ask        []string // the choices for an answer
	// Role is the name that the sender wrote to, if that was a role. An offer has none.
	Role identity.Name
}

// Size is the sum of their lengths.
func (f *Fields) Size() int {
	size := len(f.Person) + len(f.FromPerson) + len(f.Type) + len(f.ReplyTo)
	for _, choice := range f.Ask {
		size += len(choice)
	}
	return size
}

// Check names the first field that is malformed or past its limit.
func (f *Fields) Check() error {
	for _, person := range [...]string{f.Person, f.FromPerson} {
		if person == "" {
			continue
		}
		if name, _ := identity.ParseName(person); string(name) != person {
			return fmt.Errorf("%.80q is not a person: that is 1 to %d lower-case letters, digits and hyphens", person, identity.MaxName)
		}
	}
	switch {
	case f.Type != "" && !isMediaType(f.Type):
		return fmt.Errorf("the type %.80q is not a media type of up to %d characters, such as image/jpeg", f.Type, MaxType)
	case f.ReplyTo != "" && !isID(f.ReplyTo):
		return fmt.Errorf("reply_to is %.80q, which is not the id of a message", f.ReplyTo)
	case len(f.Ask) > MaxChoices:
		return fmt.Errorf("the question has %d choices, and may have %d", len(f.Ask), MaxChoices)
	}
	for i, choice := range f.Ask {
		switch {
		case len(choice) > MaxChoice:
			return fmt.Errorf("the choice %.80q is too long: it has %d bytes, and may have %d", choice, len(choice), MaxChoice)
		case !isChoice(choice):
			return fmt.Errorf("the choice %.80q is not one line of text with no space around it", choice)
		case slices.Contains(f.Ask[:i], choice):
			return fmt.Errorf("the choice %.80q is given twice", choice)
		}
	}
	return nil
}

func isMediaType(text string) bool {
	if len(text) > MaxType || strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' }) {
		return false
	}
	name, _, err := mime.ParseMediaType(text)
	return err == nil && strings.Contains(name, "/") // it also takes a disposition, which has no subtype
}

func isID(text string) bool {
	return len(text) <= MaxID && strings.Trim(text, "abcdefghijklmnopqrstuvwxyz0123456789-.") == ""
}

func isChoice(text string) bool {
	return text != "" && len(text) <= MaxChoice && text == strings.TrimSpace(text) && utf8.ValidString(text) && !strings.ContainsFunc(text, unicode.IsControl)
}

// ParseAddress reads NODE or PERSON@NODE.
func ParseAddress(text string) (person string, node identity.Name, err error) {
	if first, rest, personal := strings.Cut(text, "@"); personal {
		name, err := identity.ParseName(first)
		if err != nil {
			return "", "", fmt.Errorf("the person %w", err)
		}
		person, text = string(name), rest
	}
	node, err = identity.ParseName(text)
	return person, node, err
}

// Address is what ParseAddress reads.
func Address[Name ~string](person string, node Name) string {
	if person == "" {
		return string(node)
	}
	return person + "@" + string(node)
}
