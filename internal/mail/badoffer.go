package mail

import "fmt"

// BadOffer returns an [ErrBadOffer] whose text is only the mistake, since people read it.
func BadOffer(format string, a ...any) error { return &badOffer{fmt.Errorf(format, a...)} }

type badOffer struct{ error }

func (b *badOffer) Unwrap() []error { return []error{ErrBadOffer, b.error} }
