package route

import (
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// result has room for a response with one row, which then takes one allocation or none.
type result struct {
	resp wire.Response
	row  [1]wire.Row
	rows [1]*wire.Row
}

// decode turns a reply's answer, if it has one, into a response that lives in r.
func (r *result) decode(got reply) reply {
	a := &got.answer
	if a.Bytes == nil {
		return got
	}
	r.resp = wire.Response{Rows: r.rows[:0]}
	resp := &r.resp
	if a.IsFound {
		found := a.Found()
		if resp.Timestamp = found.ReadAt; found.Timestamp != 0 {
			r.row[0] = wire.Row{Value: found.Value, Timestamp: found.Timestamp, Deleted: found.Deleted}
			resp.Rows = append(resp.Rows, &r.row[0])
		}
		return reply{resp: resp}
	}
	if err := resp.Decode(a.Bytes, r.row[:]); err != nil {
		return reply{sent: true, err: api.Errorf(api.Code_UNAVAILABLE, "the node sent a malformed response: %v", err)}
	}
	// Callers may append to what they get, and routes outlive the response.
	resp.Resume, resp.Bound, resp.Block = slices.Clip(resp.Resume), slices.Clip(resp.Bound), slices.Clip(resp.Block)
	for _, row := range resp.Rows {
		row.Key, row.Value = slices.Clip(row.Key), slices.Clip(row.Value)
	}
	for i, route := range resp.Routes {
		resp.Routes[i] = route.CloneVT()
	}
	return reply{resp: resp}
}
