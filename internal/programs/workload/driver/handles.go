package driver

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// lastCalls is how long a handle that has been replaced stays open for the calls that it has begun.
const lastCalls = 10 * time.Second

// Handles is a set of client handles that can be replaced under traffic.
type Handles struct {
	open    func(context.Context) (*waybill.DB, error)
	handles []atomic.Pointer[opening]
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
		if _, err := (*h.handles[i].Load())(); err != nil {
			h.Close()
			return nil, err
		}
	}
	return h, nil
}

// Reopen has all later calls go through new handles.
func (h *Handles) Reopen(ctx context.Context) {
	for i := range h.handles {
		next := opening(sync.OnceValues(func() (*waybill.DB, error) { return h.open(ctx) }))
		if old := h.handles[i].Swap(&next); old != nil {
			time.AfterFunc(lastCalls, old.close)
		}
	}
}

// Close closes the handles.
func (h *Handles) Close() {
	for i := range h.handles {
		h.handles[i].Load().close()
	}
}

// Stores returns a store for each handle.
func (h *Handles) Stores() (stores []ledger.Store) {
	for i := range h.handles {
		stores = append(stores, driver{func() (*waybill.DB, error) { return (*h.handles[i].Load())() }})
	}
	return stores
}
