package kvservice

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route/table"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// checkRemit asks about each key of a well-formed request. Locks need only be on keys that the caller may read, since a
// transaction that keeps losing locks its reads too.
func (st *stream) checkRemit(req *wire.Request) error {
	c := &st.caller
	if c.Remit == nil {
		return nil
	}
	err := c.May(auth.Read, span.Span{Start: req.Key, End: req.End})
	txn := req.Commit.GetTxn()
	for _, read := range txn.GetReads() {
		err = cmp.Or(err, c.May(auth.Read, span.Span{Start: read.Start, End: read.End}))
	}
	for _, condition := range txn.GetConditions() {
		err = cmp.Or(err, c.May(auth.Read, span.Span{Start: condition.Key}))
	}
	for _, key := range txn.GetGets() {
		err = cmp.Or(err, c.May(auth.Read, span.Span{Start: key}))
	}
	for _, write := range txn.GetWrites() {
		err = cmp.Or(err, c.May(auth.Write, span.Span{Start: write.Key}))
	}
	return err
}

// mayGet is checkRemit for the plain gets that skip it. One that fails takes the long way, and is refused there.
func (st *stream) mayGet(key []byte) bool {
	return st.caller.Remit == nil || st.caller.May(auth.Read, span.Span{Start: key}) == nil
}

// lookup gives a limited caller only veiled routes, and none for the others' keys, which would show where their ranges end (W3).
func (st *stream) lookup(req *wire.Request) *wire.Response {
	remit := st.caller.Remit
	if remit == nil {
		return st.server.Lookup(req)
	}
	if len(req.End) > 0 {
		req = &wire.Request{Key: remit.Veil(req.Key), End: remit.Veil(req.End), Lookup: req.Lookup}
		if req.Span().Empty() {
			return &wire.Response{}
		}
	} else if key := keyLookedUp(req); !keys.Txns.Contains(key) {
		if !st.mayGet(key) {
			// The lookup does not say what it is for, so neither can its refusal.
			return wire.Failure(auth.Report(st.conn.Context(), api.Errorf(api.Code_PERMISSION_DENIED,
				"the certificate of %q does not reach %.80q; keys, scans and feeds must lie within its prefixes", st.caller.Name, keys.Bare(req.Key))))
		}
	}
	resp := st.server.Lookup(req)
	resp.Block, resp.Resume = table.MoveBounds(resp.Block, remit.Veil), remit.Veil(resp.Resume)
	return resp
}

// keyLookedUp returns the request's key or, in reverse, one just below it, and beyond any prefix that starts lower.
func keyLookedUp(req *wire.Request) []byte {
	last := len(req.Key) - 1
	switch {
	case !req.Lookup.Reverse:
		return req.Key
	case req.Key[last] == 0:
		return req.Key[:last]
	}
	return slices.Concat(req.Key[:last], []byte{req.Key[last] - 1}, slices.Repeat([]byte{0xff}, maxBoundBytes))
}

// withholdOthersResults is for a limited caller that shares its IDs. A client states its content's digest itself, so it can be given any outcome (W2).
func (st *stream) withholdOthersResults(resp *wire.Response) {
	foreign := func(row *wire.Row) bool { return st.caller.May(auth.Read, span.Span{Start: row.GetKey()}) != nil }
	switch {
	case resp.Repeated && slices.ContainsFunc(resp.Rows, foreign):
		resp.Rows, resp.Repeated, resp.Timestamp = nil, false, 0
		resp.Error = api.Errorf(api.Code_ID_REUSED, "this ID was already used for a transaction on other keys")
	case resp.Error.GetCode() == api.Code_CONDITION_FAILED: // A stored refusal names its key.
		resp.Error = resp.Error.CloneVT()
		resp.Error.Message = "a condition of the transaction is not met"
	}
}

// veil hides the bounds and the others' counters that a response names (W3). Its routes are shared, so it copies them.
func (st *stream) veil(resp *wire.Response) {
	remit := st.caller.Remit
	if remit == nil {
		return
	}
	if st.caller.IDs() == auth.SharedIDs {
		st.withholdOthersResults(resp)
	}
	resp.Counters = slices.DeleteFunc(slices.Clone(resp.Counters), func(key []byte) bool { return !st.mayGet(key) })
	routes := resp.Routes
	resp.Routes, resp.Bound = nil, remit.Veil(resp.Bound)
	for _, route := range routes {
		route = route.CloneVT()
		if route.GetRange() != nil {
			route.Range.Start, route.Range.End = remit.Veil(route.Range.Start), remit.Veil(route.Range.End)
			if !route.Range.Span().Empty() {
				resp.Routes = append(resp.Routes, route)
			}
		}
	}
}

func (st *stream) veiledMoves(moves []*wire.Move) []*wire.Move {
	if st.caller.Remit == nil {
		return moves
	}
	veiled := make([]*wire.Move, len(moves))
	for i, move := range moves {
		veiled[i] = move.CloneVT()
		veiled[i].Start = st.caller.Remit.Veil(move.Start)
	}
	return veiled
}
