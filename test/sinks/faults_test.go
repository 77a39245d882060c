package sinks

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/pace"
)

var seed = flag.Uint64("seed", 1, "of the faults")

// write puts, deletes and imports until ctx ends. A failure is the faults' doing, and the feed says what has committed.
func (w *world) write(ctx context.Context, random *rand.Rand) {
	for i := 0; pace.Sleep(ctx, 50*time.Millisecond); i++ {
		switch key := shipment(random.IntN(40) * 50); {
		case i%150 == 149:
			if job, err := w.load(2000, fmt.Sprint("import ", i), 300, i%300 == 299); err == nil && i%300 == 299 {
				_ = w.db.AbortImport(w.t.Context(), job)
			}
		case i%5 == 0:
			_, _ = w.db.Delete(w.t.Context(), key)
		default:
			_, _ = w.db.Put(w.t.Context(), key, fmt.Append(nil, i))
		}
	}
}

func killAtRandom(t *testing.T, to receiver) {
	w, random := start(t), rand.New(rand.NewPCG(*seed, 1))
	for i := 1; i < 6; i++ {
		require.NoError(t, w.db.Split(t.Context(), shipment(i*330)))
	}
	_, err := w.load(2000, "first", 1000, false)
	require.NoError(t, err)
	since := w.now()
	flags := []string{"--since", since.String(), "--initial-scan", "--name", "sink"}
	state := filepath.Join(os.Getenv("XDG_STATE_HOME"), "waybill", "sink.json")

	writing, stopWriting := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	writer.Go(func() { w.write(writing, rand.New(rand.NewPCG(*seed, 2))) })
	for round := range 40 {
		sink := w.sink(to.url(), flags...)
		for range random.IntN(4) {
			// Most waits are short, since a delivery takes milliseconds.
			time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(13))))
			switch node := random.IntN(3); random.IntN(6) {
			case 0:
				w.Crash(node)
				w.Restart(node)
			case 1:
				require.NoError(t, w.db.MoveLease(t.Context(), shipment(random.IntN(2000))))
			default:
				to.upset(random)
			}
		}
		time.Sleep(time.Duration(random.Int64N(int64(time.Millisecond) << random.IntN(12))))
		if round == 20 {
			time.Sleep(time.Minute) // All faults end, and the sink goes on by itself.
		}
		// An interrupt leaves Kafka's transaction open, as a kill does, but saves a webhook's position.
		saved, unread := os.ReadFile(state)
		sink.stop()
		if unread == nil {
			require.NoError(t, os.WriteFile(state, saved, 0o600))
		}
	}
	stopWriting()
	writer.Wait()
	w.sink(to.url(), flags...)
	want := w.versions(since, true)
	require.Greater(t, len(want[string(shipment(0))]), 10)
	requireDelivered(t, to, want)
}

func TestASinkToKafkaThatIsKilledAmongFaultsDeliversTheFeedExactlyOnce(t *testing.T) {
	killAtRandom(t, startKafka(t))
}

func TestASinkToAWebhookThatIsKilledAmongFaultsDeliversTheFeed(t *testing.T) {
	killAtRandom(t, startWebhook(t))
}

// Kills at random times seldom fall between two requests of one delivery.
func TestASinkThatIsKilledAtEachOfItsRequestsToKafkaDeliversTheFeedExactlyOnce(t *testing.T) {
	w, k := start(t), startKafka(t)
	since := w.now()
	for requests := 1; requests <= 16; requests++ {
		w.put("a", fmt.Sprint(requests))
		w.put(fmt.Sprint(requests), "b")
		sink, left := w.sink(k.url(), "--since", since.String()), requests
		var last kmsg.Request // The brokers ask once for each of its partitions.
		watch := k.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.InitProducerID, kmsg.Produce, kmsg.EndTxn}, Observe: true, Count: -1, When: func(req kmsg.Request) bool {
			if req != last {
				last, left = req, left-1
			}
			if left == 0 {
				sink.cancel()
			}
			return false
		}})
		<-sink.ended
		watch.Remove()
		require.Zero(t, sink.code, sink.printed.String())
	}
	w.sink(k.url(), "--since", since.String())
	requireDelivered(t, k, w.versions(since, false))
}

// stopAll crashes every node, and starts them again on some disks, or on their own.
func (w *world) stopAll(disks ...*crashfs.FS) {
	for i := range 3 {
		w.Crash(i)
	}
	for i, disk := range disks {
		w.SetDisk(i, disk)
	}
	for i := range 3 {
		w.Launch(i)
	}
	for i := range 3 {
		w.AwaitReady(i)
	}
}

func TestASinkOutlastsAStopOfAllNodesAndStopsAtLostHistory(t *testing.T) {
	w := start(t)
	since, receivers, sinks := w.now(), eachReceiver(t), []*running{}
	for _, to := range receivers {
		sinks = append(sinks, w.sink(to.url()).follows())
	}
	w.put("a", "before")
	w.stopAll()
	w.put("a", "after")
	old := []*crashfs.FS{w.CopyDisk(0), w.CopyDisk(1), w.CopyDisk(2)}
	w.put("a", "lost")
	want := w.versions(since, false)
	for _, to := range receivers {
		requireDelivered(t, to, want)
	}

	w.stopAll(old...)
	w.put("a", "of another history")
	for _, sink := range sinks {
		sink.fails(1, "not_covered")
	}
	for _, to := range receivers {
		w.sink(to.url(), "--initial-scan").fails(1, "not_covered")
		requireDelivered(t, to, want)
	}
}

func TestAnInitialScanGoesOnAfterAStopOfAllNodesUnlessThatLostHistory(t *testing.T) {
	w := start(t)
	old := []*crashfs.FS{w.CopyDisk(0), w.CopyDisk(1), w.CopyDisk(2)}
	_, err := w.load(3000, "first", 3000, false)
	require.NoError(t, err)
	since := w.now()
	kept, lost := startWebhook(t), startWebhook(t)
	for _, to := range []*webhook{kept, lost} {
		to.refuse(500, 1<<30)
		sink := w.sink(to.url(), "--initial-scan").says(`"scanning":true,"problem"`)
		if to == lost {
			sink.stop()
		}
	}
	w.stopAll()
	w.put(string(shipment(2999)), "later")
	kept.refuse(0, 0)
	requireDelivered(t, kept, w.versions(since, true))

	w.stopAll(old...)
	lost.refuse(0, 0)
	w.sink(lost.url()).fails(1, "not_covered")
	require.Empty(t, lost.got())
}
