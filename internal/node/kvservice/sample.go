package kvservice

import "github.com/tallowmere/waybill/api/wire"

// sampledKeys bounds the keys that are counted of one commit.
const sampledKeys = 16

// sample shows the meter some of a client's requests, for the lists of the busiest keys and callers.
func (st *stream) sample(in *wire.RequestBatch, requests int) {
	meter := st.server.meter
	if meter == nil || !st.fromClient || requests == 0 {
		return
	}
	i, weight := meter.Pick(requests)
	if weight == 0 {
		return
	}
	var req *wire.Request
	switch gets := len(in.Gets); {
	case i < gets:
		req = wire.ParseGet(in.Gets[i]).Request()
	case i < gets+len(in.Requests):
		req = in.Requests[i-gets]
	default:
		req = in.Forwarded[i-gets-len(in.Requests)]
	}
	var reads, writes [][]byte
	if req.Get != nil || req.Scan != nil || req.History != nil {
		reads = [][]byte{req.Key}
	}
	all := req.Commit.GetTxn().GetWrites()
	for _, w := range all[:min(len(all), sampledKeys)] {
		writes = append(writes, w.Key)
	}
	meter.CountCall(st.label, weight, reads, writes)
}
