package folder

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"

	"harborline.example/voltmesh/internal/identity"
	"harborline.example/voltmesh/internal/mail"
)

var clientWords = []string{mail.Friends: "friends", mail.Everyone: "everyone", mail.Nobody: "nobody"}

func parseClients(text string) (mail.Clients, error) {
	i := slices.Index(clientWords, strings.ToLower(strings.TrimSpace(text)))
	if i < 0 {
		return 0, fmt.Errorf("%.80q is not one of %s", text, strings.Join(clientWords, ", "))
	}
	return mail.Clients(i), nil
}

func namedCouriers(into *[]identity.Name) func(entry) error {
	return func(e entry) error {
		if e.kind != unstable.Array {
			return errors.New(`the value must be a list of names, such as ["shelter-4"]`)
		}
		if len(e.items) > mail.MaxNamedCouriers {
			return fmt.Errorf("there can be at most %d, not %d", mail.MaxNamedCouriers, len(e.items))
		}
		*into = make([]identity.Name, len(e.items))
		for i, item := range e.items {
			if err := quoted(identity.ParseName, &(*into)[i])(item); err != nil {
				return err
			}
		}
		return nil
	}
}

// formatCouriers leaves out the defaults.
func formatCouriers(c mail.CourierSettings) (text string) {
	if c.Always {
		text += "couriers = true\n"
	}
	if c.Named != nil {
		text += "named_couriers = " + strings.ReplaceAll(fmt.Sprintf("%q\n", c.Named), " ", ", ")
	}
	if c.CarryFor != mail.Friends {
		text += fmt.Sprintf("carry_for = %q\n", clientWords[c.CarryFor])
	}
	return text
}
