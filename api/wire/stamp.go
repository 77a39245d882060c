package wire

import "github.com/tallowmere/waybill/internal/base/keys"

// ReadsAsOf reports whether the request reads at a time that it names.
func (r *Request) ReadsAsOf() bool {
	return r.Get.GetTimestamp()|r.Scan.GetTimestamp()|r.History.GetTimestamp()|r.Export.GetEnd() != 0
}

// Stamp returns the run in which the request must be served, or zero for any. The cluster's own tables are read in any.
func (r *Request) Stamp() uint64 {
	if r.Commit == nil && r.Prepare == nil && !keys.IsData(r.Key) {
		return 0
	}
	return r.Run
}
