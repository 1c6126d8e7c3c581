package api

import (
	"bytes"
	"encoding/json"
	"testing"

	"harborline.example/voltmesh/client"
)

func TestInboxIsWrittenAsTheEncoderWould(t *testing.T) {
	page := client.InboxPage{Messages: []client.Message{}, Cursor: `"<`}
	for _, size := range []int{0, 1, 40_000, 1 << 16, 2, 3} {
		var got, want bytes.Buffer
		writeInbox(&got, page)
		if err := json.NewEncoder(&want).Encode(page); err != nil || got.String() != want.String() {
			t.Fatalf("got %.200s, want %.200s (%v)", &got, &want, err)
		}
		page.Messages = append(page.Messages, client.Message{ID: "a.1", From: "a", Body: make([]byte, size), Hops: size})
	}
}
