package job

import (
	"sync"
	"time"
)

// Saver spaces out the checkpoints of a job whose tasks finish side by side. It is safe for concurrent use.
type Saver struct {
	every time.Duration
	mu    sync.Mutex // held during a save
	last  time.Time
}

// NewSaver returns a saver whose first checkpoint is due after every.
func NewSaver(every time.Duration) *Saver { return &Saver{every: every, last: time.Now()} }

// IfDue calls save, unless a save is under way or has ended lately. Its error is dropped, since a task that
// failed would be done, and counted, again. A lost checkpoint only costs work, and an owner that was replaced
// fails at the last one.
func (s *Saver) IfDue(save func() error) {
	if !s.mu.TryLock() {
		return
	}
	defer s.mu.Unlock()
	if time.Since(s.last) >= s.every {
		_ = save()
		s.last = time.Now()
	}
}
