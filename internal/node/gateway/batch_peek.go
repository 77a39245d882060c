package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A value over peekBytes is not peeked, since it would be in memory before there is room for it.
	peekBytes = 2 << 10
	// peekCalls bounds the gets that are answered together, and so a peeker's size.
	peekCalls = 64
)

// peeker is the memory in which gets are answered. Each answer is encoded at once, so one set of messages does for all.
type peeker struct {
	tagged  [peekCalls][]byte
	row     api.KeyValue
	answer  api.Answer
	message api.Answers
}

var peekers = sync.Pool{New: func() any {
	p := &peeker{}
	p.message.Answers, p.answer.Rows = []*api.Answer{&p.answer}, []*api.KeyValue{&p.row}
	return p
}}

func peekable(get *api.GetRequest) bool {
	return get != nil && get.AsOf == 0 && len(get.Keys) == 0 && len(get.Key) > 0 && len(get.Key) <= api.MaxKeyBytes
}

// peek answers what gets it can from the store's memory, and returns the others in the same slice. That costs less
// than to refuse them, so it takes no budget.
func (b *batchStream) peek(calls []*api.Call) (left []*api.Call) {
	p := peekers.Get().(*peeker)
	defer peekers.Put(p)
	began := time.Now()
	for some := range slices.Chunk(calls, peekCalls) {
		for i, call := range some {
			p.tagged[i] = keys.AppendUser(p.tagged[i][:0], call.Get.Key)
		}
		found := rpc.NewFrame()
		b.local.Peek(p.tagged[:len(some)], func(i int, v rows.Entry, at hlc.Timestamp) {
			if len(v.Value) <= peekBytes {
				p.encode(found, some[i], v, at)
				some[i] = nil
			}
		})
		b.out.addEncoded(found)
	}
	left = slices.DeleteFunc(calls, func(call *api.Call) bool { return call == nil })
	if answered := len(calls) - len(left); answered > 0 {
		b.local.CountGets(answered, time.Since(began))
	}
	return left
}

func (p *peeker) encode(into *rpc.Frame, call *api.Call, v rows.Entry, at hlc.Timestamp) {
	p.answer.Id, p.answer.Timestamp = call.Id, at
	if p.row.Key, p.row.Absent = call.Get.Key, v.Deleted; !v.Deleted {
		p.row.Value, p.row.Timestamp = v.Value, v.Timestamp
	}
	into.Append(&p.message, p.message.SizeVT())
	p.row = api.KeyValue{}
}
