package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// setBack is further than a failover takes, so that only the floor can keep a later write above an
// earlier read.
const setBack = -10 * time.Second

// successions are the ways in which store 1 can stop serving key "m". Each is called with all clocks
// set back.
var successions = map[string]func(*Cluster){
	"handoff":  func(c *Cluster) { c.Transfer("m", 2) },
	"failover": func(c *Cluster) { c.Crash(1) },
	"cut off":  func(c *Cluster) { c.Cut(1, true) },
	"step down": func(c *Cluster) {
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool { return from != 1 || len(m.Entries) == 0 })
		<-c.Start(1, &wire.Request{Key: Key("m"), TransferLease: &wire.TransferLease{Store: 2}})
		time.Sleep(2 * time.Second)
	},
	// Otherwise the same store may be elected again, whose clock has seen the read.
	"step down for another": func(c *Cluster) {
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			return from != 1 || len(m.Entries) == 0 && !isRaft(m, raftpb.MsgPreVote)
		})
		<-c.Start(1, &wire.Request{Key: Key("m"), TransferLease: &wire.TransferLease{Store: 2}})
		time.Sleep(2 * time.Second)
	},
	"restart of all": func(c *Cluster) {
		for id := range wire.StoreID(3) {
			c.Crash(id + 1)
		}
		for id := range wire.StoreID(3) {
			c.Restart(id + 1)
		}
	},
	"split": func(c *Cluster) { c.Split("k") },
	"merge": func(c *Cluster) {
		// A merge is given up rather than wait long for the clock.
		for c.Route("a").Range.Id != c.Route("m").Range.Id {
			_, _ = c.Do(c.Merge("a"))
		}
	},
	"handoff, then failover": func(c *Cluster) {
		c.Transfer("m", 2)
		c.Crash(2)
	},
}

// reads are the kinds of read of the absent key "m" that a later write must respect (P3).
var reads = map[string]func() *wire.Request{
	"get":    func() *wire.Request { return Get("m", 0) },
	"gap":    func() *wire.Request { return &wire.Request{Key: Key("h"), End: Key("z"), Scan: &wire.Scan{}} },
	"export": func() *wire.Request { return &wire.Request{Key: Key("h"), End: Key("z"), Export: &wire.Export{}} },
}

// readLate serves a read at store 1, well above every write so far, and returns its timestamp.
func readLate(c *Cluster, req *wire.Request) uint64 {
	start := c.Must(Put("h", "first")).Timestamp
	time.Sleep(time.Second)
	if req.Export != nil {
		req.Export.Start, req.Export.End = start, uint64(time.Now().UnixNano())
	}
	response := <-c.Start(1, req)
	require.NoError(c.T, response.Err())
	require.NotZero(c.T, response.Timestamp)
	return response.Timestamp
}

func requireWriteAbove(c *Cluster, read uint64) {
	written := c.Must(Put("m", "late")).Timestamp
	require.Greater(c.T, written, read, "a write committed beneath a read")
	require.Empty(c.T, Value(c.Must(Get("m", read))), "a read as of T changed its answer")
}

// L5 to L9: whichever way a lease ends, and whatever the clocks say, no write lands beneath a read that
// the last holder served.
func TestNoWriteBeneathPredecessorsRead(t *testing.T) {
	for how, succeed := range successions {
		for kind, read := range reads {
			t.Run(how+"/"+kind, func(t *testing.T) {
				t.Parallel()
				// The order of two messages decides whether the successor goes by ceilings or by the last holder's word.
				rounds := 5
				if how == "step down" || how == "step down for another" {
					rounds = 20 // It goes by that word in under a quarter of these.
				}
				for range rounds {
					Run(t, 3, func(c *Cluster) {
						c.Split("g")
						time.Sleep(-setBack)
						at := readLate(c, read())
						c.Skew(setBack, 1, 2, 3)
						succeed(c)
						requireWriteAbove(c, at)
					})
				}
			})
		}
	}
}

// L6: a replica that learns of a succession by snapshot has the same floor as one that read the log. Here
// it is the first holder of a split's new range, so nothing else can tell it of the read.
func TestSnapshotCarriesFloor(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		const right = 100
		time.Sleep(-setBack)
		c.Crash(3)
		at := readLate(c, reads["get"]())
		c.Skew(setBack, 1, 2, 3)
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			return m.Range != right || to == 3 || !isRaft(m, raftpb.MsgPreVoteResp)
		})
		<-c.Start(1, &wire.Request{Key: Key("k"), Split: &wire.Split{Range: right}})
		c.Outrun()
		c.Restart(3)
		requireWriteAbove(c, at)
		require.Equal(t, wire.StoreID(3), c.Route("m").Holder)
	})
}

// L8: the ceilings under which a read was served may leave the range with the replicas that granted them.
func TestReplicaChangeRaisesFloor(t *testing.T) {
	Run(t, 5, func(c *Cluster) {
		time.Sleep(-setBack)
		at := readLate(c, reads["get"]())
		c.Skew(setBack, 1, 2, 3, 4, 5)
		c.ChangeReplicas("m", 4, 2)
		c.ChangeReplicas("m", 5, 3)
		c.Crash(1)
		requireWriteAbove(c, at)
	})
}
