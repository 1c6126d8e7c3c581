package mail

import (
	"errors"
	"io"
	"testing"
)

func TestABadOfferSaysOnlyItsMistake(t *testing.T) {
	if err := BadOffer("the type: %w", io.EOF); err.Error() != "the type: EOF" || !errors.Is(err, ErrBadOffer) || !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}
