package main

import (
	"bufio"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

// ratePerLane is what one goroutine schedules with ease.
const ratePerLane = 25_000

type config struct {
	servers         []string
	handles         int
	rate            float64
	every, duration time.Duration
}

// figures is how one rate fared, over all clients. Latencies are in milliseconds.
type figures struct {
	Servers   int     `json:"servers"`
	Handles   int     `json:"handles"`
	Every     string  `json:"every"`
	PerSecond float64 `json:"requests_per_s"`
	P50       float64 `json:"p50_ms"`
	P99       float64 `json:"p99_ms"`
	P999      float64 `json:"p999_ms"`
}

func newHistogram() *hdrhistogram.Histogram { return hdrhistogram.New(1, time.Hour.Microseconds(), 2) }

// measure sends one rate on new connections. Its first second does not count.
func measure(ctx context.Context, members *team.Team, c config) (figures, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var conns []*conn
	for range c.handles * len(c.servers) {
		tcp, err := new(net.Dialer).DialContext(ctx, "tcp", c.servers[len(conns)%len(c.servers)])
		if err != nil {
			return figures{}, err
		}
		defer tcp.Close()
		conns = append(conns, &conn{Conn: tcp, due: make(chan struct{}, 1)})
	}
	for handle := range slices.Chunk(conns, len(c.servers)) {
		go run(ctx, handle, c.every, cancel)
	}
	if err := members.Wait(ctx); err != nil {
		return figures{}, err
	}
	mine, took := send(ctx, conns, c.rate/float64(members.Size), c.duration)
	if ctx.Err() != nil {
		return figures{}, context.Cause(ctx)
	}
	all, err := team.Gather(ctx, members, mine.Export())
	sum := newHistogram()
	for _, snapshot := range all {
		sum.Merge(hdrhistogram.Import(snapshot))
	}
	ms := func(percentile float64) float64 { return float64(sum.ValueAtPercentile(percentile)) / 1000 }
	return figures{len(c.servers), c.handles * members.Size, c.every.String(), math.Round(float64(sum.TotalCount()) / took.Seconds()), ms(50), ms(99), ms(99.9)}, err
}

// send returns the latencies in microseconds, and how long those requests took in all.
func send(ctx context.Context, conns []*conn, rate float64, duration time.Duration) (*hdrhistogram.Histogram, time.Duration) {
	began := time.Now()
	counted := began.Add(time.Second)
	lanes := make([]*hdrhistogram.Histogram, int(math.Ceil(rate/ratePerLane)))
	var running sync.WaitGroup
	for i := range lanes {
		var mu sync.Mutex
		lanes[i] = newHistogram()
		running.Go(func() {
			loadgen.OpenLoop(ctx, began, time.Second+duration, rate/float64(len(lanes)), func(due time.Time) {
				conns[rand.IntN(len(conns))].call()
				if due.After(counted) {
					mu.Lock()
					defer mu.Unlock()
					_ = lanes[i].RecordValue(time.Since(due).Microseconds()) // fails only after an hour
				}
			})
		})
	}
	running.Wait()
	for _, lane := range lanes[1:] {
		lanes[0].Merge(lane)
	}
	return lanes[0], time.Since(counted)
}

// run works a handle's connections until ctx ends.
func run(ctx context.Context, handle []*conn, every time.Duration, fail func(error)) {
	for _, c := range handle {
		go func() { fail(c.write(ctx)) }()
		go func() { fail(c.read()) }()
	}
	for ticks := time.Tick(every); ctx.Err() == nil; <-ticks {
		for _, c := range handle {
			if c.unsent.Load() > 0 {
				pace.Signal(c.due)
			}
		}
	}
}

// conn is a handle's connection to one server, which answers in order.
type conn struct {
	net.Conn
	unsent atomic.Int64
	due    chan struct{}

	mu      sync.Mutex
	waiting []*sync.WaitGroup
	broken  bool
}

func (c *conn) call() {
	var answered sync.WaitGroup
	c.mu.Lock()
	if !c.broken {
		answered.Add(1)
		c.waiting = append(c.waiting, &answered)
	}
	c.mu.Unlock()
	c.unsent.Add(1)
	answered.Wait()
}

func (c *conn) write(ctx context.Context) error {
	defer c.Close()
	for requests := []byte(nil); ; {
		select {
		case <-c.due:
		case <-ctx.Done():
			return nil
		}
		size := int(c.unsent.Swap(0)) * requestBytes
		requests = slices.Grow(requests, size)
		if _, err := c.Write(requests[:size]); err != nil {
			return err
		}
	}
}

// read wakes the callers one by one, and all of them when the connection breaks.
func (c *conn) read() error {
	for in := bufio.NewReaderSize(c.Conn, 64<<10); ; {
		_, err := in.Discard(answerBytes)
		c.mu.Lock()
		woken := c.waiting
		if c.broken = err != nil; !c.broken {
			woken, c.waiting = c.waiting[:1], c.waiting[1:]
		}
		c.mu.Unlock()
		for _, caller := range woken {
			caller.Done()
		}
		if err != nil {
			return fmt.Errorf("read from %v: %w", c.RemoteAddr(), err)
		}
	}
}
