package gateway

import (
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

// peek answers what gets it can from the store's memory, and starts the others, until a message is full. It returns those that
// it has not come to. An answer from memory costs less than a refusal, so it takes no budget.
func (b *batchStream) peek(calls []*api.Call, found *rpc.Frame) (rest []*api.Call) {
	p := peekers.Get().(*peeker)
	defer peekers.Put(p)
	for len(calls) > 0 && found.Size() < unsentBytes {
		began, some, answered := time.Now(), calls[:min(len(calls), peekCalls)], 0
		for i, call := range some {
			p.tagged[i] = keys.AppendUser(p.tagged[i][:0], call.Get.Key)
		}
		b.local.Peek(p.tagged[:len(some)], func(i int, v rows.Entry, at hlc.Timestamp) {
			if len(v.Value) <= peekBytes {
				p.encode(found, some[i], v, at)
				some[i] = nil
				answered++
			}
		})
		if answered > 0 {
			b.local.CountGets(answered, time.Since(began))
		}
		for _, call := range some {
			if call != nil {
				b.start(call, &message{}, 0) // Its key is covered by what it takes of the account.
			}
		}
		calls = calls[len(some):]
	}
	return calls
}

func (p *peeker) encode(into *rpc.Frame, call *api.Call, v rows.Entry, at hlc.Timestamp) {
	p.answer.Id, p.answer.Timestamp = call.Id, at
	p.row.Key, p.row.Absent = call.Get.Key, v.Deleted
	if !v.Deleted {
		p.row.Value, p.row.Timestamp = v.Value, v.Timestamp
	}
	into.Append(&p.message, p.message.SizeVT())
	p.row = api.KeyValue{}
}
