package route

import (
	"context"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
)

// Messages has room for one call's request, for its usual parts and for its response. They are half of the
// garbage that a small transaction would otherwise make.
type Messages struct {
	Request wire.Request
	Get     wire.Get
	Commit  wire.Commit
	Txn     wire.Txn
	result
}

var spareMessages = sync.Pool{New: func() any { return new(Messages) }}

// BorrowMessages returns empty messages.
func BorrowMessages() *Messages { return spareMessages.Get().(*Messages) }

// Release gives the messages back, and with them the call's response and its rows. Their keys and values stay good.
func (m *Messages) Release() {
	*m = Messages{}
	spareMessages.Put(m)
}

// DoIn is Do for m.Request, whose response then lives in m.
func (r *Router) DoIn(ctx context.Context, m *Messages) (*wire.Response, error) {
	resp, _, err := r.send(ctx, &m.Request, &m.result)
	return resp, err
}
