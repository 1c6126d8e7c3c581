package programs

import (
	"bytes"
	"fmt"
	"strings"
	"time"

	"harborline.example/voltmesh/internal/lab/draw"
	"harborline.example/voltmesh/internal/node"
	"harborline.example/voltmesh/internal/state"
)

// The program has a table of its own too. Its long values are split into chunks, and their waste has the log trimmed.
var (
	table    = &state.Table{ID: 255, Class: state.Durable, Quota: state.Quota{Rows: 100, Bytes: 1 << 20, Tombstones: 100}}
	rowNames = []string{"a/1", "a/2", "a/3", "b/1", "b/2", "c/1", "c/2", "d/1"}
)

func rowFact(name string) string { return "row " + name }

func (p *program) putRow(n *node.Node, now time.Duration) {
	name, label := draw.OneOf(p.dice, rowNames...), fmt.Sprint("of ", p.clock())
	value := bytes.Repeat([]byte(label+"\n"), p.dice.Count(1, p.longest))
	n.Commit(now, state.Change{Put: []state.Put{{Key: state.Key{Table: table, Name: name}, Value: value, Renew: true}}}, p.change(rowFact(name), label, state.ErrOvertaken))
}

// churn only adds waste.
func (p *program) churn(n *node.Node, now time.Duration) {
	n.Commit(now, state.Change{Put: []state.Put{{Key: state.Key{Table: table, Name: "waste"}, Value: make([]byte, 10*p.longest)}}}, func(error) {})
}

func (p *program) deleteRows(n *node.Node, now time.Duration) {
	prefix := draw.OneOf(p.dice, rowNames...)[:draw.OneOf(p.dice, 2, 3, 3)]
	var all []func(error)
	for _, name := range rowNames {
		if strings.HasPrefix(name, prefix) {
			all = append(all, p.change(rowFact(name), absent))
		}
	}
	n.Commit(now, state.Change{Delete: []state.Range{state.Prefix(state.Key{Table: table, Name: prefix})}}, eachOf(all))
}

func (p *program) readRows(n *node.Node, now time.Duration) {
	for _, name := range rowNames {
		if row, _, err := n.Row(now, state.Key{Table: table, Name: name}); err == nil {
			label, _, _ := strings.Cut(string(row.Value), "\n")
			if strings.ReplaceAll(string(row.Value), label+"\n", "") != "" {
				label = "a mixture"
			}
			p.see(rowFact(name), label)
		}
	}
}
