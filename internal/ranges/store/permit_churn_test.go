package store_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/short"
)

var permitSeeds = flag.Int("permit-seeds", 2, "how many seeds TestReadsMissNoWriteWhileHoldersAreOusted plays")

// L11 to L14: every store is asked for reads and writes, while holders are cut off for about as long as a permit lasts.
// Even seeds have three voters, and odd ones five.
func TestReadsMissNoWriteWhileHoldersAreOusted(t *testing.T) {
	short.Skip(t)
	for seed := range *permitSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			voters := 3 + 2*(seed%2)
			onPermittedRange(t, voters, func(c *Cluster) {
				p := &permitChurn{Cluster: c, voters: voters, random: rand.New(rand.NewPCG(uint64(seed), 1))}
				p.play()
				p.check()
			})
		})
	}
}

// permitChurn is one history of that test.
type permitChurn struct {
	*Cluster
	voters int
	random *rand.Rand
	// old is the only store whose disk may be put back.
	old wire.StoreID
	// blamed is the store that callers say is silent, and loss says which messages are lost.
	blamed  atomic.Uint32
	loss    atomic.Int32
	callers sync.WaitGroup
	stopped atomic.Bool

	mu            sync.Mutex
	reads, writes []servedCall
}

// servedCall is a read or a write that succeeded at a timestamp. A read saw version.
type servedCall struct {
	key          string
	began, ended time.Time
	at, version  hlc.Timestamp
	store        wire.StoreID
	kind         callKind
}

type callKind int

const (
	plainRead callKind = iota
	plainWrite
	hedgedRead
)

// Any other value of loss loses nothing.
const (
	losePromises = iota + 1
	loseReleasesAndMore
	loseVotes
)

func (p *permitChurn) play() {
	keys := []string{"k", "p"}
	p.Split("m")
	for id := range wire.StoreID(p.voters) {
		p.Skew(time.Duration(p.random.IntN(2))*-200*time.Millisecond, id+1)
	}
	time.Sleep(3 * time.Second)
	for id := range wire.StoreID(p.voters) {
		for _, kind := range []callKind{plainRead, plainWrite, hedgedRead} {
			for _, key := range keys {
				p.callers.Go(func() { p.keepCalling(id+1, kind, key) })
			}
		}
	}
	p.SetFilter(p.delivers)
	p.old = p.anyStore()
	for range 20 {
		key := keys[p.random.IntN(len(keys))]
		if holder := p.Store(p.anyStore()).Lookup(Key(key), false).GetHolder(); holder != 0 {
			p.disturb(holder, key)
			p.cutBriefly(holder)
		} else {
			p.sleepUpTo(400, time.Millisecond)
		}
	}
	p.stopped.Store(true)
	p.callers.Wait()
}

func (p *permitChurn) anyStore() wire.StoreID { return wire.StoreID(1 + p.random.IntN(p.voters)) }

func (p *permitChurn) sleepUpTo(n int, unit time.Duration) {
	time.Sleep(time.Duration(p.random.IntN(n)) * unit)
}

func (p *permitChurn) keepCalling(store wire.StoreID, kind callKind, key string) {
	for !p.stopped.Load() {
		req := Get(key, 0)
		if kind == plainWrite {
			req = Put(key, "v")
		}
		if kind == hedgedRead {
			req.Hedge, req.AnyTime = true, true
		} else if blamed := p.blamed.Load(); blamed != store {
			req.Silent = blamed
		}
		began := time.Now()
		if r := <-p.Start(store, req); !r.Redirect && r.Error == nil && !r.Yielded {
			p.record(servedCall{key: key, began: began, ended: time.Now(), at: r.Timestamp, store: store, kind: kind}, r)
		}
		time.Sleep(time.Duration(2+rand.IntN(12+int(kind)*20)) * time.Millisecond)
	}
}

func (p *permitChurn) record(call servedCall, r *wire.Response) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if call.kind == plainWrite {
		p.writes = append(p.writes, call)
		return
	}
	if len(r.Rows) > 0 {
		call.version = r.Rows[0].Timestamp
	}
	p.reads = append(p.reads, call)
}

func (p *permitChurn) delivers(_, _ wire.StoreID, m *wire.RangeMessage) bool {
	switch p.loss.Load() {
	case losePromises:
		return !isRaft(m, raftpb.MsgPreVoteResp)
	case loseReleasesAndMore:
		return m.Kind != wire.RangeMessage_RELEASE && (m.Permit != nil || rand.IntN(3) > 0)
	case loseVotes:
		return !isRaft(m, raftpb.MsgVoteResp)
	}
	return true
}

// disturb may start something for the cut to interrupt.
func (p *permitChurn) disturb(holder wire.StoreID, key string) {
	switch p.random.IntN(8) {
	case 0:
		store := p.Store(p.anyStore())
		store.SetPermits(false)
		p.sleepUpTo(100, time.Millisecond)
		store.SetPermits(true)
	case 1:
		p.Start(holder, &wire.Request{Key: Key(key), TransferLease: &wire.TransferLease{Store: p.anyStore()}})
		p.sleepUpTo(800, time.Microsecond)
	case 2:
		p.Start(holder, &wire.Request{Key: Key(key + fmt.Sprint(p.random.IntN(99))), Split: &wire.Split{}})
		p.sleepUpTo(800, time.Microsecond)
	case 3, 4:
		if id := p.anyStore(); id != holder && !p.FoundOld(id) {
			p.restart(id)
		}
	case 5:
		p.startMerge(holder, key)
	}
}

func (p *permitChurn) restart(id wire.StoreID) {
	switch how := p.random.IntN(3); {
	case how == 0:
		p.Stop(id)
	case how == 1 && id == p.old:
		putBack := p.CopyDisk(id)
		p.sleepUpTo(30, time.Millisecond)
		putBack()
	default:
		p.Crash(id)
	}
	p.Restart(id)
	p.sleepUpTo([]int{200, 4000}[p.random.IntN(2)], time.Millisecond)
}

func (p *permitChurn) startMerge(holder wire.StoreID, key string) {
	left := p.Store(holder).Lookup(Key(key), false)
	if left == nil {
		return
	}
	p.callers.Go(func() {
		if right := p.Store(holder).Lookup(left.Range.End, false); right != nil {
			_, _ = p.DoWithin(2*time.Second, &wire.Request{Key: Key(key), MergeStep: &wire.MergeStep{Right: right.Range}})
		}
	})
	p.sleepUpTo(3000, time.Microsecond)
}

// cutBriefly cuts the holder off. It may come back with its clock moved, and to all but one of the other stores.
func (p *permitChurn) cutBriefly(holder wire.StoreID) {
	p.loss.Store(int32(p.random.IntN(7)))
	p.blamed.Store(holder)
	p.Cut(holder, true)
	if p.random.IntN(2) == 0 {
		p.Skew(time.Duration(p.random.IntN(5))*-50*time.Millisecond, holder)
	}
	p.sleepUpTo(250, time.Millisecond)
	other := p.anyStore()
	if p.random.IntN(2) == 0 && other != holder {
		p.Sever(holder, other, true)
	}
	p.loss.Store(int32(p.random.IntN(5)))
	p.Cut(holder, false)
	p.sleepUpTo([]int{100, 100, 100, 2600}[p.random.IntN(4)], time.Millisecond)
	if other != holder {
		p.Sever(holder, other, false)
	}
	p.loss.Store(0)
	p.sleepUpTo(300, time.Millisecond)
}

func (p *permitChurn) check() {
	var ousted uint64
	for id := range wire.StoreID(p.voters) {
		ousted += p.Store(id + 1).Ousted()
	}
	p.T.Logf("%d reads, %d writes, and %d revocations heard", len(p.reads), len(p.writes), ousted)
	require.NotEmpty(p.T, p.reads)
	require.NotEmpty(p.T, p.writes)
	for _, read := range p.reads {
		for _, write := range p.writes {
			if write.at > read.version && write.key == read.key && (write.at <= read.at || write.ended.Before(read.began)) {
				p.T.Fatalf("read %+v misses write %+v", read, write)
			}
		}
		for _, earlier := range p.reads {
			if earlier.version > read.version && earlier.key == read.key && earlier.ended.Before(read.began) {
				p.T.Fatalf("read %+v goes back on %+v", read, earlier)
			}
		}
	}
}
