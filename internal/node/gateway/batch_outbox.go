package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/account"
)

const (
	// A stream is read no further while unsentBytes of its answers wait, and a message takes no more once it has so many.
	unsentBytes = 256 << 10
	// beatEvery is how often a stream with nothing to say shows that its node is there.
	beatEvery = 400 * time.Millisecond
)

// outbox gathers a stream's answers while its last message is being written, so that the busier it is, the more share one.
type outbox struct {
	ctx            context.Context
	filled, shrunk chan struct{}

	mu     sync.Mutex
	queue  []*parcel
	unsent int
}

// parcel is the answers of one message.
type parcel struct {
	answers []*api.Answer
	bytes   int
	written chan struct{}
}

func newOutbox(ctx context.Context) *outbox {
	return &outbox{ctx: ctx, filled: make(chan struct{}, 1), shrunk: make(chan struct{}, 1)}
}

// add queues some answers, and returns what is closed once they have been written.
func (o *outbox) add(answers ...*api.Answer) (written <-chan struct{}) {
	bytes := 0
	for _, answer := range answers {
		bytes += answer.SizeVT()
	}
	o.mu.Lock()
	if len(o.queue) == 0 || o.queue[len(o.queue)-1].bytes+bytes > unsentBytes {
		o.queue = append(o.queue, &parcel{written: make(chan struct{})})
	}
	p := o.queue[len(o.queue)-1]
	p.answers, p.bytes, o.unsent = append(p.answers, answers...), p.bytes+bytes, o.unsent+bytes
	o.mu.Unlock()
	pace.Signal(o.filled)
	return p.written
}

// awaitRoom returns once the caller has taken most of its answers.
func (o *outbox) awaitRoom() error {
	for {
		o.mu.Lock()
		full := o.unsent > unsentBytes
		o.mu.Unlock()
		if !full {
			return o.ctx.Err()
		}
		select {
		case <-o.shrunk:
		case <-o.ctx.Done():
			return o.ctx.Err()
		}
	}
}

// next returns the next message's answers, or nil, and the bytes of all that wait.
func (o *outbox) next(sent int) (p *parcel, unsent int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unsent -= sent; len(o.queue) > 0 {
		p, o.queue[0], o.queue = o.queue[0], nil, o.queue[1:]
	}
	return p, o.unsent
}

// write sends a greeting, and then the answers until the stream ends. Those that wait are on the connection's account.
func (o *outbox) write(greeting *api.Answers, send func(*api.Answers) error) error {
	hold := account.Of(o.ctx).Hold(account.Answer)
	defer hold.Release()
	beat := time.NewTicker(beatEvery)
	defer beat.Stop()
	for message, p := greeting, (&parcel{written: make(chan struct{})}); ; message = (&api.Answers{Answers: p.answers}) {
		if err := send(message); err != nil {
			return err
		}
		hold.Release()
		close(p.written)
		var unsent int
		p, unsent = o.next(p.bytes)
		pace.Signal(o.shrunk)
		for p == nil {
			select {
			case <-o.filled:
				runtime.Gosched() // Calls that end together then share the message.
				p, unsent = o.next(0)
			case <-beat.C:
				p = &parcel{written: make(chan struct{})}
			case <-o.ctx.Done():
				return o.ctx.Err()
			}
		}
		hold.Send(unsent)
	}
}
