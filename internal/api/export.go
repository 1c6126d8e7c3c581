package api

import (
	"net/http"

	"harborline.example/voltmesh/internal/access"
	"harborline.example/voltmesh/internal/apps/export"
)

// exportBytes lets only one export be made at a time, as each holds all its rows.
const exportBytes = maxMemory/2 + 1

type exportTable struct {
	*export.Table
	withSent bool
}

func (s *server) export(r *http.Request) (any, error) {
	if err := claimOf(r).take(r.Context(), exportBytes); err != nil {
		return nil, err
	}
	table, err := deskOf(r).Export()
	return exportTable{table, callerOf(r).Rights&(access.Send|access.Person) != 0}, err
}
