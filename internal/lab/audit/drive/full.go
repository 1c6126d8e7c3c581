package drive

import (
	"encoding/binary"
	"fmt"
	"net/http"
	"slices"
	"time"
)

const (
	inboxHolds = 128 << 20 / (largest + 128) // of the largest bodies
	fillWithin = 100 * time.Second
	fillAtMost = 3 * fillWithin // so that a slow node still shows what a full inbox does
	stuckAfter = 4 * time.Second
)

// tryFullInbox sends c numbered bodies until they are only refused, and then reads them all.
func (h *hand) tryFullInbox() {
	b, c := h.apis["b"], h.apis["c"]
	_, cursor := h.unread("")
	c.ack(h.ctx, cursor)
	var sent, read []uint64
	body, status, inTime := make([]byte, largest), 0, 0
	for begun, moved := time.Now(), time.Now(); h.ctx.Err() == nil && time.Since(begun) < fillAtMost; {
		binary.BigEndian.PutUint64(body, uint64(len(sent)))
		if status = b.call(h.ctx, http.MethodPost, "/v1/send/c", "", body).status; status == http.StatusAccepted {
			sent, moved = append(sent, uint64(len(sent))), time.Now()
			if time.Since(begun) < fillWithin {
				inTime = len(sent)
			}
		} else if !sleep(h.ctx, retryAfter) || len(sent) >= inboxHolds && time.Since(moved) > stuckAfter {
			break
		}
	}
	h.probe(fmt.Sprint("the inbox is filled within ", fillWithin), inboxHolds, min(inTime, inboxHolds))
	h.Probes[len(h.Probes)-1].Timed = true
	h.probe("a full inbox pushes back on its sender", http.StatusTooManyRequests, status)
	for len(read) < len(sent) {
		got := c.page(h.ctx, "inbox", cursor, serveWithin)
		if len(got.Messages) == 0 {
			break
		}
		for _, m := range got.Messages {
			read = append(read, binary.BigEndian.Uint64(append(m.Body, make([]byte, 8)...)))
		}
		cursor = got.Cursor
		c.ack(h.ctx, cursor)
	}
	h.probe("all that a full inbox held up arrives", len(sent), len(read))
	h.probe("it arrives once and in order", true, slices.Equal(sent, read))
}
