// Package drive plays a plan on real processes, as a user would: with the programs' commands and plain HTTP.
// It records what happens, and judges nothing.
package drive

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/voltmesh/internal/lab/audit/record"
)

const (
	faultsAtOnce = 8
	floodClients = 8 // at each flooding node
	retryAfter   = 100 * time.Millisecond
	quietFor     = 30 * time.Second // after the last arrival, so that late mail is not taken for mail that never comes
	longestPlay  = 10 * time.Minute
)

// Programs are the paths of `voltmesh` and `voltmesh-lab`.
type Programs struct{ Node, Lab string }

type driver struct {
	programs Programs
	dir      string
	zero     time.Time
	nodes    map[string]*node
	faulting chan struct{} // has one entry for each fault under way
	acking   sync.WaitGroup
	arrival  atomic.Int64 // the time of the latest read by a client that has run throughout

	mu sync.Mutex // guards the record's lists, and each node's ids and its readers' sets
	*record.Network
	gathering map[batchKey]*batch
	batches   int
}

type node struct {
	*api
	name, dir string
	boots     atomic.Int32  // since time 0
	started   atomic.Int64  // the time of the latest
	flooding  chan struct{} // has one entry for each of the flood's open calls
	ids       []string      // that it has given out
	settled   sync.Map      // the ids whose last outcome has been read
}

// Play adds to a plan what happens when it is played. Its files go in dir.
func Play(ctx context.Context, n *record.Network, programs Programs, dir string) (err error) {
	d := &driver{Network: n, programs: programs, dir: dir, nodes: map[string]*node{}, gathering: map[batchKey]*batch{}, faulting: make(chan struct{}, faultsAtOnce)}
	lab, err := d.up(ctx)
	if lab != nil {
		defer func() {
			if crash := lab.stop(os.Interrupt); crash != nil {
				d.probe("no node ends by itself", crash.Error())
			}
			err = errors.Join(err, d.keepOnlyLogs())
		}()
	}
	if err != nil {
		return err
	}
	d.zero, d.Drops = time.Now(), map[string]int{}
	following, stop := context.WithCancel(ctx)
	defer stop()
	var readers sync.WaitGroup
	var inboxes []*inbox
	var feeds []*feed
	for _, n := range d.nodes {
		box := &inbox{driver: d, node: n}
		inboxes, feeds = append(inboxes, box), append(feeds, &feed{driver: d, node: n})
		if d.Clients[n.name] == record.Two {
			box.other = &inbox{driver: d, node: n, reader: 1, seen: map[string]bool{}}
			inboxes = append(inboxes, box.other)
		}
	}
	for _, box := range inboxes {
		readers.Go(func() { box.follow(following) })
	}
	for _, f := range feeds {
		readers.Go(func() { f.follow(following) })
		readers.Go(func() { d.followOutbox(following, f.node) })
	}
	err = d.play(ctx)
	stop()
	readers.Wait()
	d.acking.Wait()
	if err != nil {
		return err
	}
	// In this order, whatever one list shows at the end is in the next one too.
	for _, f := range feeds {
		f.query(ctx, lastQueries)
		d.listOutbox(ctx, f.node)
		for f.read(ctx, 0) > 0 {
		}
	}
	for _, box := range inboxes {
		for d.now() < 2*longestPlay && box.read(ctx, 0) > 0 {
		}
		if box.reader == 0 {
			box.list(ctx)
			err = errors.Join(err, d.inspect(ctx, box.node))
		}
	}
	return errors.Join(err, ctx.Err())
}

// play does the faults and offers the letters, and returns at the plan's end or once mail has stopped arriving.
func (d *driver) play(ctx context.Context) error {
	outer := ctx
	work, ctx := errgroup.WithContext(ctx)
	targets := map[[2]string][]*record.Fault{}
	for i, f := range d.Faults {
		target := [2]string{f.A, f.B}
		if f.Action == "give-up" {
			target[1] = ""
		}
		targets[target] = append(targets[target], &d.Faults[i])
	}
	for _, faults := range targets {
		work.Go(func() error { return d.playFaults(ctx, faults) })
	}
	for i := range d.Letters {
		if !d.sleepUntil(ctx, d.Letters[i].At) {
			break
		}
		work.Go(func() error { d.send(ctx, i); return nil })
	}
	d.sleepUntil(ctx, d.End)
	err := work.Wait()
	for _, l := range d.Letters {
		if len(l.Calls) > 0 {
			d.Lag = max(d.Lag, l.Calls[0].Begun-l.At)
		}
	}
	for err == nil && d.now() < min(longestPlay, record.Time(d.arrival.Load())+quietFor) && sleep(outer, time.Second) {
		d.End = d.now()
	}
	return err
}

// send offers a letter, and again at each of its repeats. With a key, it goes on while the offer is in doubt.
func (d *driver) send(ctx context.Context, i int) {
	l := &d.Letters[i]
	n, key := d.nodes[l.From], ""
	terms, offer := "?deadline="+l.Deadline.String(), d.offerAlone
	if d.Batched {
		offer = d.offerInBatch
	}
	if l.Urgent {
		terms += "&urgent=true"
	}
	if l.Couriers {
		terms += "&couriers=true"
	}
	if l.Flood {
		select {
		case n.flooding <- struct{}{}:
			defer func() { <-n.flooding }()
		default:
			return
		}
	}
	for _, at := range append([]record.Time{l.At}, l.Repeats...) {
		for inDoubt := false; d.sleepUntil(ctx, at); at = d.now() + 5*retryAfter {
			begun := d.now()
			if l.Keyed && !slices.ContainsFunc(l.Calls, func(c record.Call) bool { return c.Status == http.StatusAccepted || c.Doubtful() }) {
				key = n.get(ctx, "/v1/key-stamp").Stamp + "letter-" + strconv.Itoa(i)
			}
			c := offer(ctx, n, terms, message{l.To, key, d.Body(i)})
			c.Begun, c.Done = begun, d.now()
			l.Calls = append(l.Calls, c)
			if c.Status == http.StatusAccepted {
				add(d, &n.ids, c.ID)
				if l.CancelAfter > 0 && sleep(ctx, l.CancelAfter) {
					d.cancel(ctx, l, c.ID)
				}
				break
			}
			inDoubt = inDoubt || c.Doubtful()
			if !inDoubt || !l.Keyed || d.now() > d.End-5*time.Second {
				break
			}
		}
	}
}

// cancel cancels a letter once. The answer is also one of /v1/sent.
func (d *driver) cancel(ctx context.Context, l *record.Letter, id string) {
	begun := d.now()
	got := d.nodes[l.From].call(ctx, http.MethodPost, "/v1/sent/"+id+"/cancel", "", nil)
	l.Cancel = &record.Call{Begun: begun, Done: d.now(), Status: got.status, Error: got.Error}
	said := record.State{At: l.Cancel.Done, Node: l.From, ID: id, To: got.To, State: got.word()}
	add(d, &d.Queries, record.Query{Said: said, Begun: begun, Status: got.status})
}

// probe notes something that should not have happened.
func (d *driver) probe(what, got string) { add(d, &d.Probes, record.Probe{What: what, Got: got}) }

// files lists those in a node's data folder, at any depth.
func files(dir string) (paths []string, err error) {
	err = filepath.WalkDir(filepath.Join(dir, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	return paths, err
}

var plainText = regexp.MustCompile(record.Marker + `(\d{1,9}):`)

// inspect takes a node's count of drops, and looks for letters' plain text on its disk.
func (d *driver) inspect(ctx context.Context, n *node) error {
	if got, ok := d.ask(n, "status", func() answer { return n.get(ctx, "/v1/status") }); ok {
		d.Drops[n.name] = got.OverloadDrops
	}
	paths, err := files(n.dir)
	for _, file := range paths {
		data, readErr := os.ReadFile(file)
		if !errors.Is(readErr, fs.ErrNotExist) { // the node still runs, and may have trimmed it
			err = errors.Join(err, readErr)
		}
		seen := map[int]bool{}
		for _, match := range plainText.FindAllSubmatch(data, -1) {
			if i, _ := strconv.Atoi(string(match[1])); !seen[i] {
				seen[i], d.Sightings = true, append(d.Sightings, record.Sighting{Node: n.name, Letter: i})
			}
		}
	}
	return err
}

func (d *driver) now() record.Time { return time.Since(d.zero) }

func (d *driver) sleepUntil(ctx context.Context, at record.Time) bool { return sleep(ctx, at-d.now()) }

func add[T any](d *driver, list *[]T, item T) {
	d.mu.Lock()
	defer d.mu.Unlock()
	*list = append(*list, item)
}
