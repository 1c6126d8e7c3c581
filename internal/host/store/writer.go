package store

// A writer is a goroutine that stays for the next write. The driver runs the whole node on it, so a new one would have to
// grow its stack each time.
type writer struct{ jobs chan func() }

// start never waits: while the writer is busy, a job gets a goroutine of its own.
func (w *writer) start(job func()) {
	if w.jobs == nil {
		w.jobs = make(chan func())
		go func(jobs <-chan func()) {
			for ; job != nil; job = <-jobs {
				job()
			}
		}(w.jobs)
		return
	}
	select {
	case w.jobs <- job:
	default:
		go job()
	}
}

func (w *writer) dismiss() {
	if w.jobs != nil {
		close(w.jobs)
		w.jobs = nil
	}
}
