package store

import "sync"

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

// A herald gives the driver news of the own log's write while that goes on. The driver may be waiting for the write's end.
type herald struct {
	writer
	telling sync.WaitGroup
}

func (h *herald) tell(news func()) {
	if news != nil {
		h.telling.Add(1)
		h.start(func() {
			defer h.telling.Done()
			news()
		})
	}
}
