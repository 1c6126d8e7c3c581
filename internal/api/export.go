package api

import (
	"net/http"
	"time"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/apps/export"
)

type exportTable struct {
	*export.Table
	withSent bool
}

// Write breaks off the answer if a part cannot be read, so that no client takes the rest for the whole.
func (t exportTable) Write(w http.ResponseWriter, withSent bool) {
	if t.Table.Write(&patientWriter{w, transferTimeout}, withSent) != nil {
		panic(http.ErrAbortHandler)
	}
}

// A patientWriter counts only the client's time, as a small board can take minutes to read all the parts.
type patientWriter struct {
	http.ResponseWriter
	left time.Duration
}

func (w *patientWriter) Write(b []byte) (int, error) {
	began := time.Now()
	http.NewResponseController(w.ResponseWriter).SetWriteDeadline(began.Add(w.left))
	defer func() { w.left -= time.Since(began) }()
	return w.ResponseWriter.Write(b)
}

func (s *server) export(r *http.Request) (any, error) {
	// Only one is made at a time, as each holds many rows.
	if err := claimOf(r).take(r.Context(), s.memory.size/2+1); err != nil {
		return nil, err
	}
	table, err := deskOf(r).Export()
	return exportTable{table, callerOf(r).Rights&(access.Send|access.Person) != 0}, err
}
