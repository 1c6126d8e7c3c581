package conversation

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
)

func TestWhat843aa44ErasedStaysErasedOnANewDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, f := newBook(t)
		f.arrive("erased", "not copied yet")
		check(t, errors.Join(b.Begin(), b.file.append([]line{copiedTo("1")})))
		ctx, stop := context.WithCancel(t.Context())
		go b.reopen().Follow(ctx)
		f.do(stop)
		expect(t, onANewDisk(t, f), "received not copied yet")
	})
}
