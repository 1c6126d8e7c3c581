package scenario

import (
	"encoding/csv"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"
)

// Write saves the scenario's files in a folder, which it makes if need be.
func (s *Scenario) Write(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	name := func(v int) string { return s.Nodes[v].Name }
	media, links := slices.DeleteFunc(slices.Clone(s.Media), func(m Medium) bool { return m.Label == "" }), linksFile
	if len(media) > 0 {
		if err := writeFile(dir, mediaFile, media, Medium.cells); err != nil {
			return err
		}
	} else {
		links.columns = links.columns[:links.required]
		if err := os.Remove(filepath.Join(dir, mediaFile.name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return errors.Join(
		writeFile(dir, nodesFile, s.Nodes, func(n Node) []string {
			return []string{n.Name, s.Towns[n.Town], decimal(n.X), decimal(n.Y)}
		}),
		writeFile(dir, links, s.Links, func(l Link) []string {
			cells := []string{name(l.A), name(l.B), l.Kind.String(), in(time.Millisecond, l.Delay), strconv.Itoa(l.KbitPerS), decimal(l.Loss), ""}
			if l.Medium > 0 {
				cells[6] = s.Media[l.Medium-1].Label
			}
			return cells[:len(links.columns)]
		}),
		writeFile(dir, trafficFile, s.Traffic, func(r Row) []string {
			urgent := ""
			if r.Urgent {
				urgent = "1"
			}
			return []string{in(time.Millisecond, r.At), name(r.From), name(r.To), strconv.Itoa(r.Bytes), in(time.Second, r.Deadline), urgent}
		}),
		writeFile(dir, faultsFile, s.Faults, func(f Fault) []string {
			a, b := s.Names(f)
			return []string{in(time.Millisecond, f.At), f.Action.String(), a, b}
		}),
	)
}

func in(unit, d time.Duration) string { return decimal(float64(d) / float64(unit)) }

func writeFile[T any](dir string, f file, rows []T, cells func(T) []string) error {
	out, err := os.Create(filepath.Join(dir, f.name))
	if err != nil {
		return err
	}
	w := csv.NewWriter(out)
	err = w.Write(f.columns)
	for i := 0; i < len(rows) && err == nil; i++ {
		err = w.Write(cells(rows[i]))
	}
	w.Flush()
	return errors.Join(w.Error(), out.Close())
}
