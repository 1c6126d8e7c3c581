package api

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"harborline.example/voltmesh/client"
	"harborline.example/voltmesh/internal/mesh/bulletin"
)

type largestWrite struct {
	*httptest.ResponseRecorder
	size int
}

func (w *largestWrite) Write(p []byte) (int, error) {
	w.size = max(w.size, len(p))
	return w.ResponseRecorder.Write(p)
}

func TestAListOfBulletinsIsNeverHeldWhole(t *testing.T) {
	all := slices.Repeat([]bulletin.Bulletin{{ID: "a", Body: make([]byte, bulletin.MaxBody)}}, 180)
	w := &largestWrite{ResponseRecorder: httptest.NewRecorder()}
	answer(w, http.StatusOK, bulletinPage{Bulletins: all, InForce: []string{"a"}, Cursor: "c", MaySend: true})
	var got client.BulletinPage
	err := json.Unmarshal(w.Body.Bytes(), &got)
	if err != nil || len(got.Bulletins) != len(all) || len(got.InForce) != 1 || got.Cursor != "c" || !got.MaySend || w.size > smallBody {
		t.Errorf("%d bulletins came in writes of up to %d bytes: %v", len(got.Bulletins), w.size, err)
	}
}
