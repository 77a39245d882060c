package gateway

import (
	"bytes"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/slab"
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

// waitingGet is all that counts of a call whose get is peekable.
type waitingGet struct {
	id             uint64
	tagged         []byte
	timeoutMs      uint32
	hint, answered bool
}

func copyGet(call *api.Call) waitingGet {
	key := call.Get.Key
	return waitingGet{id: call.Id, tagged: keys.AppendUser(slab.Make(1+len(key)), key), timeoutMs: call.TimeoutMs, hint: call.Hint}
}

// call has a key of its own, since it may wait long, and a slab's would keep a whole block.
func (g waitingGet) call() *api.Call {
	return &api.Call{Id: g.id, TimeoutMs: g.timeoutMs, Hint: g.hint, Get: &api.GetRequest{Key: bytes.Clone(keys.Bare(g.tagged))}}
}

// peek answers what gets it can from the store's memory, and starts the others, until a message is full. It returns those that
// it has not come to. An answer from memory costs less than a refusal, so it takes no budget.
func (b *batchStream) peek(gets []waitingGet, found *rpc.Frame) (rest []waitingGet) {
	p := peekers.Get().(*peeker)
	defer peekers.Put(p)
	for len(gets) > 0 && found.Size() < unsentBytes {
		some := gets[:min(len(gets), peekCalls)]
		if b.local.Peek != nil {
			p.answerFrom(b.local, some, found)
		}
		for _, get := range some {
			if !get.answered {
				b.start(get.call(), &message{}) // Its key is covered by what it takes of the account.
			}
		}
		gets = gets[len(some):]
	}
	return gets
}

func (p *peeker) answerFrom(local Local, gets []waitingGet, found *rpc.Frame) {
	began, answered, tagged := time.Now(), 0, p.tagged[:len(gets)]
	defer clear(tagged)
	for i, get := range gets {
		tagged[i] = get.tagged
	}
	local.Peek(tagged, func(i int, v rows.Entry, at hlc.Timestamp) {
		if len(v.Value) <= peekBytes {
			p.encode(found, &gets[i], v, at)
			answered++
		}
	})
	if answered > 0 {
		local.CountGets(answered, time.Since(began))
	}
}

func (p *peeker) encode(into *rpc.Frame, get *waitingGet, v rows.Entry, at hlc.Timestamp) {
	p.answer.Id, p.answer.Timestamp, get.answered = get.id, at, true
	p.row.Key, p.row.Absent = keys.Bare(get.tagged), v.Deleted
	if !v.Deleted {
		p.row.Value, p.row.Timestamp = v.Value, v.Timestamp
	}
	into.Append(&p.message, p.message.SizeVT())
	p.row = api.KeyValue{}
}
