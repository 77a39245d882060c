package gateway

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// A stream is read no further while unsentBytes of its answers wait, and a message takes no more once it has so many.
	unsentBytes = 256 << 10
	// getBytes is what a decoded get takes beyond its encoding.
	getBytes = 256
	// piecesHeader asks for large messages in pieces.
	piecesHeader = "waybill-pieces"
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
	beat    *api.Beat
	// gets are answered only when it is their turn to be written. However many messages brought them, they then wait for
	// memory together, and the reader has got further, so that fewer packets leave.
	gets    []*api.Call
	bytes   int
	written chan struct{}
}

// peekFunc appends answers to some of the gets, as the fields of an api.Answers, and returns those that it has not dealt with.
type peekFunc func(gets []*api.Call, found *rpc.Frame) (rest []*api.Call)

// send has the parcel written, with all that is unsent on the account meanwhile.
func (p *parcel) send(peek peekFunc, hold *account.Hold, unsent int, send func(*api.Answers) error) (err error) {
	for more := true; more && err == nil; more = len(p.gets) > 0 {
		message, found := &api.Answers{Answers: p.answers, Beat: p.beat}, rpc.NewFrame()
		p.answers, p.gets = nil, peek(p.gets, found)
		if p.beat != nil || len(message.Answers)+found.Size() > 0 {
			message.ProtoReflect().SetUnknown(found.Payload()) // Protobuf copies unknown fields as they are.
			hold.Send(unsent + found.Size())
			err = send(message)
			hold.Release()
		}
		found.Release()
	}
	return err
}

func newOutbox(ctx context.Context) *outbox {
	return &outbox{ctx: ctx, filled: make(chan struct{}, 1), shrunk: make(chan struct{}, 1)}
}

// add queues an answer, and returns what is closed once it has been written.
func (o *outbox) add(answer *api.Answer) (written <-chan struct{}) {
	bytes := answer.SizeVT()
	defer pace.Signal(o.filled)
	o.mu.Lock()
	defer o.mu.Unlock()
	p := o.parcelFor(bytes)
	p.answers = append(p.answers, answer)
	return p.written
}

// addGets queues plain gets, of which there may be none.
func (o *outbox) addGets(gets []*api.Call) {
	if len(gets) == 0 {
		return
	}
	defer pace.Signal(o.filled)
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, call := range gets {
		p := o.parcelFor(getBytes + call.SizeVT())
		p.gets = append(p.gets, call)
	}
}

// parcelFor returns the parcel that takes so many more bytes, and counts them. It needs mu.
func (o *outbox) parcelFor(bytes int) *parcel {
	if len(o.queue) == 0 || o.queue[len(o.queue)-1].bytes+bytes > unsentBytes {
		o.queue = append(o.queue, &parcel{written: make(chan struct{})})
	}
	p := o.queue[len(o.queue)-1]
	p.bytes, o.unsent = p.bytes+bytes, o.unsent+bytes
	return p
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
	o.unsent -= sent
	if len(o.queue) > 0 {
		p, o.queue[0], o.queue = o.queue[0], nil, o.queue[1:]
	}
	return p, o.unsent
}

// write sends a greeting, and then the answers until the stream ends. Those that wait are on the connection's account.
func (o *outbox) write(greeting *api.Answers, beat func() *api.Beat, peek peekFunc, send func(*api.Answers) error) error {
	hold := account.Of(o.ctx).Hold(account.Answer)
	defer hold.Release()
	due := time.NewTicker(beatEvery)
	defer due.Stop()
	if err := send(greeting); err != nil {
		return err
	}
	for sent := 0; ; {
		p, unsent := o.next(sent)
		pace.Signal(o.shrunk)
		for p == nil {
			select {
			case <-o.filled:
				runtime.Gosched() // Calls that end together then share the message.
				p, unsent = o.next(0)
			case <-due.C:
				p = &parcel{beat: beat(), written: make(chan struct{})}
			case <-o.ctx.Done():
				return o.ctx.Err()
			}
		}
		if err := p.send(peek, hold, unsent, send); err != nil {
			return err
		}
		close(p.written)
		sent = p.bytes
	}
}

// inPieces cuts up the messages that a slow network would take long to deliver.
func inPieces(send func(*api.Answers) error) func(*api.Answers) error {
	return func(message *api.Answers) error {
		if message.SizeVT() <= 2*unsentBytes {
			return send(message)
		}
		rest, err := message.MarshalVT()
		for len(rest) > 0 && err == nil {
			size := min(len(rest), unsentBytes)
			err = send(&api.Answers{Piece: rest[:size], LastPiece: size == len(rest)})
			rest = rest[size:]
		}
		return err
	}
}
