package ledger

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// shares is a run of three ledgers over one store.
type shares []bench

func newShares(t *testing.T, mix Mix) (all shares) {
	store := &fake{}
	for i := range uint32(3) {
		l := New(store, Config{Prefix: "run/", Seed: 7, Shipments: 100, Mix: mix, Ranges: 12, Share: Share{Index: i, Of: 3}})
		_, err := l.Load(t.Context())
		require.NoError(t, err)
		all = append(all, bench{Ledger: l, T: t, store: store})
	}
	return all
}

// traffic has any share send any request. Each comes to a round at a time of its own.
func (all shares) traffic(random *rand.Rand, requests int) {
	var sent [][]Notes
	for range requests {
		b := all[random.IntN(len(all))]
		require.NoError(b, (&client{Ledger: b.Ledger, store: b.Ledger.store}).do(b.Context(), b.draw(random, time.Now())))
		if random.IntN(10) == 0 {
			sent = append(sent, all[len(sent)].mail.collect(false))
		}
		if len(sent) == len(all) {
			all.endRound(sent, false)
			sent = nil
		}
	}
	all.endRound(sent, false)
	all.endRound(nil, true)
}

// endRound takes the notes of the shares that have not sent theirs yet, and delivers them all.
func (all shares) endRound(sent [][]Notes, last bool) {
	for _, b := range all[len(sent):] {
		sent = append(sent, b.mail.collect(last))
	}
	for i, b := range all {
		var in []Notes
		for _, out := range sent {
			in = append(in, out[i])
		}
		b.receive(in)
	}
}

func TestSharesCatchWrongAnswersAboutEachOthersWrites(t *testing.T) {
	refuse := func(apply func() uint64) (uint64, error) { apply(); return 0, errRefused }
	later := func(rows []Row) []Row { rows[0].Timestamp++; return rows }
	for name, planted := range map[string]struct {
		finding string
		run     func(all shares, store *fake)
	}{
		"stale header":             {"stale read", func(all shares, s *fake) { all.endRound(nil, false); s.readLag = 1; all[2].send(track) }},
		"stale timeline":           {"stale read", func(all shares, s *fake) { all.endRound(nil, false); s.readLag = 1; all[2].send(timeline) }},
		"stale locking read":       {"stale read", func(all shares, s *fake) { all.endRound(nil, false); s.txnLag = 1; all[2].send(post) }},
		"own write missed at once": {"stale read", func(all shares, s *fake) { s.readLag = 1; all[1].send(track) }},
		"lost update":              {"both count as version 1", func(all shares, s *fake) { s.txnLag = 1; all[2].send(post) }},
		"changed timestamp":        {"two timestamps", func(all shares, s *fake) { s.tamper = later; all[2].send(track) }},
		"refused, then read":       {"refused", func(all shares, s *fake) { s.end = refuse; all[1].send(post); all[2].send(track) }},
		"read, then refused":       {"refused", func(all shares, s *fake) { s.end = refuse; all[2].send(post); all[1].send(track) }},
		"built on a refused write": {"refused", func(all shares, s *fake) { s.end = refuse; all[1].send(post); s.end = nil; all[2].send(post) }},
	} {
		t.Run(name, func(t *testing.T) {
			all := newShares(t, Mixes()[0])
			all[1].send(post)
			planted.run(all, all[0].store)
			all.endRound(nil, true)
			require.Contains(t, all[0].found()+all[1].found()+all[2].found(), planted.finding)
		})
	}
}

// audit returns how many rows the shares read, and what they have found so far.
func (all shares) audit(at uint64) (rows int, found string) {
	var pooled []Move
	for _, b := range all {
		b.share.Pool = func(_ context.Context, mine []Move) ([]Move, error) {
			pooled = append(pooled, mine...)
			return slices.Clone(pooled), nil
		}
		_, _ = b.moves(b.Context(), at)
	}
	for _, b := range all {
		b.share.Pool = func(context.Context, []Move) ([]Move, error) { return slices.Clone(pooled), nil }
		n, err := b.AuditAsOf(b.Context(), "restore", at, b.store.asOf(at))
		require.NoError(b, err)
		rows, found = rows+int(n), found+b.found()
	}
	return rows, found
}

func TestSharesCompareEveryRowOnceAtEveryMoment(t *testing.T) {
	for _, mix := range Mixes() {
		all, random := newShares(t, mix), rand.New(rand.NewPCG(1, 2))
		store := all[0].store
		loaded := store.clock
		all.traffic(random, 1000)
		imported := all[0].ingest(func(yield func(key, value []byte) bool) {
			for _, b := range all {
				b.skipExisting()(yield)
			}
		})
		for i, b := range all {
			b.Imported(imported)
			_, err := b.Purge(t.Context())
			require.NoError(t, err)
			all[i].Ledger = New(store, b.config)
			all[i].Resume(b.Record())
		}
		all.traffic(random, 1000)
		for at := loaded; at <= store.clock; at++ {
			rows, found := all.audit(at)
			require.Empty(t, found)
			require.Len(t, store.read([]byte("run/"), []byte("run0"), at), rows)
		}
	}
}

func TestSomeShareMissesEachLostRowAndSeesEachStrayOne(t *testing.T) {
	for _, mix := range Mixes() {
		all := newShares(t, mix)
		all.traffic(rand.New(rand.NewPCG(1, 2)), 500)
		store := all[0].store
		violations := func(planted, undo Row) (count int) {
			all.audit(store.apply([]Row{planted}))
			store.apply([]Row{undo})
			for _, b := range all {
				count, b.violations = count+b.violations, 0
			}
			return count
		}
		strays := []string{"run/", "run/a", "run/e", "run/s/", "run/\xff"}
		for _, row := range store.read([]byte("run/"), []byte("run0"), store.clock) {
			if key := string(row.Key); strings.HasSuffix(key, "h") || strings.HasPrefix(key, "run/d/") {
				require.Equal(t, 1, violations(Row{Key: row.Key}, row), key)
				strays = append(strays, key+"x")
			}
		}
		for _, key := range strays {
			require.Equal(t, 1, violations(Row{Key: []byte(key), Value: []byte("x")}, Row{Key: []byte(key)}), key)
		}
	}
}

func TestStretchesHoldWhatLoadWrites(t *testing.T) {
	all := newShares(t, Mixes()[0])
	loaded, imported := all[0].store, &fake{}
	for _, b := range all {
		for _, stretch := range b.Stretches() {
			for key, value := range stretch {
				imported.apply([]Row{{Key: slices.Clone(key), Value: slices.Clone(value)}})
			}
		}
	}
	require.EqualValues(t, loaded.keys.Len(), imported.clock)
	for i := range all {
		all[i].store = imported
	}
	_, found := all.audit(imported.clock)
	require.Empty(t, found)
}

func TestASpreadRoundsUpByAnEighthAtMost(t *testing.T) {
	for latency := 10 * time.Microsecond; latency <= missLatency; latency += latency / 7 {
		var s Spread
		s.add(0)
		s.add(latency)
		require.Greater(t, s.Percentile(99), latency)
		require.LessOrEqual(t, s.Percentile(99), latency+latency/8)
		require.Equal(t, time.Microsecond, s.Percentile(50))
	}
}

func TestSeveralPurgersDeleteWhatOneWould(t *testing.T) {
	purged := map[int]int{}
	for _, purgers := range []int{1, 3} {
		all := newShares(t, Mixes()[0])
		all.traffic(rand.New(rand.NewPCG(1, 2)), 3000)
		for _, b := range all {
			b.config.Purgers = purgers
			n, err := b.Purge(t.Context())
			require.NoError(t, err)
			purged[purgers] += n
		}
		_, found := all.audit(all[0].store.clock)
		require.Empty(t, found)
	}
	require.Positive(t, purged[1])
	require.Equal(t, purged[1], purged[3])
}
