package driver

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// Handles is a set of client handles that can be replaced under traffic.
type Handles struct {
	open    func(context.Context) (*waybill.DB, error)
	handles []atomic.Pointer[opening]
	first   []*waybill.DB

	// opened includes those that were replaced, which stay open for the calls that they have begun.
	mu     sync.Mutex
	opened []opening
}

// opening returns a handle, once that is open.
type opening func() (*waybill.DB, error)

func (o opening) close() {
	if db, err := o(); err == nil {
		db.Close()
	}
}

// OpenHandles opens n handles, whose caches are empty. The caller must close them.
func OpenHandles(ctx context.Context, n int, open func(context.Context) (*waybill.DB, error)) (*Handles, error) {
	h := &Handles{open: open, handles: make([]atomic.Pointer[opening], n)}
	h.Reopen(ctx)
	for i := range h.handles {
		db, err := (*h.handles[i].Load())()
		if err != nil {
			h.Close()
			return nil, err
		}
		h.first = append(h.first, db)
	}
	return h, nil
}

// Reopen has all later calls go through new handles.
func (h *Handles) Reopen(ctx context.Context) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for i := range h.handles {
		next := opening(sync.OnceValues(func() (*waybill.DB, error) { return h.open(ctx) }))
		h.handles[i].Store(&next)
		h.opened = append(h.opened, next)
	}
}

// Close closes the handles.
func (h *Handles) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, o := range h.opened {
		o.close()
	}
}

// Stores returns a store for each handle.
func (h *Handles) Stores() (stores []ledger.Store) {
	for i := range h.handles {
		stores = append(stores, driver{h.first[i], func() (*waybill.DB, error) { return (*h.handles[i].Load())() }})
	}
	return stores
}
