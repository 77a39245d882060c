package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// queueAcross has a commit wait for its coordinator. It puts "pending" under a key, and has more to do in another range.
func queueAcross(c *Cluster, key string, rest *wire.Txn) *wire.TxnID {
	t := rest.CloneVT()
	t.Writes = append([]*wire.Write{{Key: Key(key), Value: []byte("pending")}, {Key: Key("y" + key)}}, t.Writes...)
	req := Commit(t)
	require.True(c.T, (<-c.Start(1, req)).CrossesRanges)
	return req.Commit.Id
}

func readEarly(c *Cluster, key string) string {
	req := lockingGet(9, true)
	req.Key = Key(key)
	return Value(c.Must(req))
}

func ifValue(key, value string) *wire.Txn {
	return &wire.Txn{Conditions: []*wire.Condition{{Key: Key(key), Value: []byte(value)}}}
}

// X8: no serial order gives the write of a transaction whose condition is false, or whose add fails.
func TestEarlyReadSeesNoWriteThatAnotherRangeHasYetToAllow(t *testing.T) {
	for name, rest := range map[string]*wire.Txn{
		"a condition":               ifValue("z", "never"),
		"an add":                    {Writes: []*wire.Write{{Key: Key("text"), Kind: wire.Write_ADD, Delta: 1}}},
		"a shared add":              {Writes: []*wire.Write{{Key: Key("text"), Kind: wire.Write_ADD, Delta: 1, Commutes: true}}},
		"a shared add in its range": {Writes: []*wire.Write{{Key: Key("c"), Kind: wire.Write_ADD, Delta: 1, Commutes: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				startChains(c)
				c.Must(Put("c", "no number"))
				c.Must(Put("text", "no number"))
				queueAcross(c, "a", rest)
				require.Equal(t, "0", readEarly(c, "a"))
			})
		})
	}
}

func TestEarlyReadSeesNoWriteThatRestsOnSuchAWrite(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		startChains(c)
		queueAcross(c, "a", ifValue("z", "never"))
		next := Put("a", "built on it")
		next.Commit.Txn.Conditions = ifValue("a", "pending").Conditions
		c.Start(1, next)
		require.Equal(t, "0", readEarly(c, "a"))
	})
}

// X8, P4: an abort is final, so its transaction is not "still committing".
func TestEarlyReadSeesNoWriteOfABarredCommit(t *testing.T) {
	for _, key := range []string{"a", "b"} {
		for _, ofAttempt := range []bool{false, true} {
			Run(t, 3, func(c *Cluster) {
				startChains(c)
				c.Must(Put("b", "0"))
				bar := &wire.Settle{Id: queueAcross(c, "a", &wire.Txn{}), Bar: true}
				queueAcross(c, "b", ifValue("a", "pending"))
				if ofAttempt {
					bar.Attempt = &wire.Attempt{Nonce: 1, Born: bar.Id.Born}
				}
				began := time.Now()
				require.Equal(t, "pending", readEarly(c, "a"))
				requireCode(c, api.Code_ABORTED, &wire.Request{Key: Key("a"), Settle: bar})
				require.Less(t, time.Since(began), 100*time.Millisecond, "the commit's place must not have expired")
				require.Equal(t, "0", readEarly(c, key))
			})
		}
	}
}

// X8: the key ends with the value that was seen, whether its writer commits or not.
func TestCommitAfterAnEarlyReadNeedsThatVeryWrite(t *testing.T) {
	for name, test := range map[string]struct{ queued, lost bool }{
		"it was queued and commits": {queued: true}, "it was queued and fails": {queued: true, lost: true},
		"it was proposed and commits": {}, "it was proposed and is lost": {lost: true},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				startChains(c)
				c.Delay(time.Millisecond)
				c.Cut(1, test.lost)
				first := startLink(c, "1", test.queued)
				read := <-c.Start(1, lockingGet(9, true))
				require.True(t, read.Early)
				if test.lost {
					c.Must(Put("a", Value(read)))
				} else if test.queued {
					first.prepare()
					c.Must(first.decision())
				}
				c.Transfer("a", 2)
				next := Put("a", "next")
				next.Commit.Txn.Conditions = []*wire.Condition{{Key: Key("a"), Value: []byte(Value(read)), Early: true, Source: read.Source}}
				next.Commit.Txn.LockOwner = 9
				if test.lost {
					requireCode(c, api.Code_CONFLICT, next)
				} else {
					c.Must(next)
				}
			})
		})
	}
}
