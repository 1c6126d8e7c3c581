package disk

// A Step is one of the two syncs of an append.
type Step int

// The head follows the records, so that it can vouch for them.
const (
	Records Step = iota
	Heads
)

// MaxShared is the most bytes of an append whose records may share a sync with those of other logs.
const MaxShared = 8 << 10

// Rounds decide which writes share a disk's next sync, for the real store and for the simulator. The two steps take turns,
// and each takes all that wait for it. So a write waits for the commit under way and its own, however many logs are busy.
type Rounds[Write any] struct {
	waiting [2][]Write
	last    Step
	running bool
	stalled bool // see SetAside
}

// Join has a write wait for a step's next sync.
func (r *Rounds[Write]) Join(step Step, w Write) { r.waiting[step] = append(r.waiting[step], w) }

// Begin returns the next sync and its writes. There are none if nothing waits, or the last sync has yet to End.
func (r *Rounds[Write]) Begin() (step Step, writes []Write) {
	for _, step := range [...]Step{Heads - r.last, r.last} {
		if writes := r.waiting[step]; writes != nil && !r.running && (step == Heads || !r.stalled) {
			r.waiting[step], r.last, r.running = nil, step, true
			return step, writes
		}
	}
	return r.last, nil
}

// End comes once the writes of that sync have joined their next step, or the node has heard of their end.
func (r *Rounds[Write]) End() { r.running = false }

// SetAside takes the place of End for a sync of Records that is overdue. Only heads are synced until it has Returned.
func (r *Rounds[Write]) SetAside() { r.running, r.stalled = false, true }

// Returned says that such a sync is over.
func (r *Rounds[Write]) Returned() { r.stalled = false }
