package kvservice

import (
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/serving"
)

// peekBatch is how many gets are answered between looks at a stream's congestion.
const peekBatch = 64

// Room for their answers is reserved at least reserveBytes at a time. One takes up to foundBytes more than its value.
const reserveBytes, foundBytes = 8 << 10, 64

// peeker answers plain gets from the store's memory, on the goroutine that read them. Such a get costs
// less than refusing it would, so it takes no budget and no overload turns it away.
type peeker struct {
	gets     [peekBatch]wire.PlainGet
	keys     [peekBatch][]byte
	answered [peekBatch]bool
	found    *rpc.Frame
	count    int
	out      *outbox
	reserved int
	// answerer is answer, which would otherwise be allocated for each batch.
	answerer func(int, rows.Entry, hlc.Timestamp)
}

func newPeeker() any {
	p := &peeker{}
	p.answerer = p.answer
	return p
}

// peek answers what gets it can, and appends the others to requests.
func (st *stream) peek(gets [][]byte, requests []*wire.Request) []*wire.Request {
	if len(gets) == 0 {
		return requests
	}
	s, p := st.server, st.server.peekers.Get().(*peeker)
	defer s.peekers.Put(p)
	began, total := s.mono(), 0
	for batch := range slices.Chunk(gets, peekBatch) {
		n, barred := 0, st.out.congested() || s.may(serving.HoldKeys) != nil || st.checkTrusted() != nil
		for _, encoded := range batch {
			if get := wire.ParseGet(encoded); barred || !peekable(get) || !st.mayGet(get.Key) {
				requests = append(requests, get.Request())
			} else {
				p.gets[n], p.keys[n], p.answered[n] = get, get.Key, false
				n++
			}
		}
		p.found, p.count, p.out, p.reserved = rpc.NewFrame(), 0, &st.out, 0
		s.store.Peek(p.keys[:n], p.answerer)
		st.out.addFound(p.found, p.count, p.reserved)
		total += p.count
		for i, get := range p.gets[:n] {
			if !p.answered[i] {
				requests = append(requests, get.Request())
			}
		}
	}
	if s.meter != nil && total > 0 {
		s.meter.CountGets(total, s.mono()-began)
	}
	return requests
}

// peekable admits only gets that would pass every check but that of a remit.
func peekable(get wire.PlainGet) bool {
	return get.Timestamp == 0 && len(get.Key) > 1 && len(get.Key) <= 1+api.MaxKeyBytes && keys.Users.Contains(get.Key)
}

// answer leaves a get unanswered if its value finds no room.
func (p *peeker) answer(i int, v rows.Entry, at hlc.Timestamp) {
	if lacking := p.found.Size() + len(v.Value) + foundBytes - p.reserved; lacking > 0 {
		more := max(lacking, reserveBytes)
		if ok := p.out.reserve(more); !ok {
			return
		}
		p.reserved += more
	}
	found := wire.Found{ReadAt: at, Timestamp: v.Timestamp, Deleted: v.Deleted, Value: v.Value}
	p.found.Bytes = found.AppendTo(p.found.Bytes, p.gets[i].ID)
	p.answered[i] = true
	p.count++
}
