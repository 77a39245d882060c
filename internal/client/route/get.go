package route

import (
	"context"
	"sync"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// plainGet is the messages of one call to Get.
type plainGet struct {
	req wire.Request
	get wire.Get
	result
}

var plainGets = sync.Pool{New: func() any { return &plainGet{} }}

// Get is Do for a read of one key as of at, or of the present if that is zero. An absent key is found
// deleted. The most common call seldom allocates.
func (r *Router) Get(ctx context.Context, key []byte, at hlc.Timestamp) (wire.Found, error) {
	p := plainGets.Get().(*plainGet)
	defer plainGets.Put(p)
	p.req.Key, p.req.Get, p.get.Timestamp = key, &p.get, at
	c := call{router: r, req: &p.req, result: &p.result}
	resp, err := c.run(ctx)
	switch {
	case err != nil:
		return wire.Found{}, err
	case resp.Error != nil:
		return wire.Found{}, resp.Error
	case len(resp.Rows) == 0:
		return wire.Found{ReadAt: resp.Timestamp, Deleted: true}, nil
	}
	row := resp.Rows[0]
	return wire.Found{ReadAt: resp.Timestamp, Timestamp: row.Timestamp, Deleted: row.Deleted, Value: row.Value}, nil
}
