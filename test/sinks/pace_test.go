package sinks

import (
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallowmere/waybill"
)

// loadNoise imports shipments whose values do not compress.
func (w *world) loadNoise(count, size int) {
	noise := rand.NewChaCha8([32]byte{})
	_, err := w.db.ImportRows(w.t.Context(), func(yield func(waybill.Row, error) bool) {
		for i := range count {
			value := make([]byte, size)
			_, _ = noise.Read(value) // It never fails.
			if !yield(waybill.Row{Key: shipment(i), Value: value}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting})
	require.NoError(w.t, err)
}

func TestASlowBrokerGetsBatchesThatItCanTake(t *testing.T) {
	const rows, size, rate = 8000, 1000, 100_000
	w, k := start(t), startKafka(t, kfake.NumBrokers(1))
	w.loadNoise(rows, size)
	since := w.lull()
	k.wires.rate.Store(rate)
	began := time.Now()
	sink := w.sink(k.url(), "--initial-scan").says(`"versions":8000`)
	require.Less(t, time.Since(began), 3*rows*size/rate*time.Second/2)
	require.Less(t, k.wires.taken.Load(), int64(3*rows*size/2))

	// The batches have grown to their largest when the broker becomes slow again.
	k.wires.rate.Store(0)
	w.loadNoise(rows, size)
	sink.says(`"versions":16000`)
	k.wires.rate.Store(rate)
	w.loadNoise(rows, size)
	sink.says(`"versions":24000`)
	k.wires.rate.Store(0)
	requireDelivered(t, k, w.versions(since, true))
}

// It takes 36 s. More cannot be tried, since kfake keeps the first timeout of a transactional ID, where Kafka takes the latest.
func TestOneValueThatTakesABrokerTooLongGetsMoreTime(t *testing.T) {
	w, k := start(t), startKafka(t, kfake.NumBrokers(1))
	since := w.lull()
	sink := w.sink(k.url()).follows()
	k.wires.rate.Store(25_000)
	w.loadNoise(1, 900_000)
	sink.says("a commit timed out").says(`"versions":1`)
	requireDelivered(t, k, w.versions(since, false))
}

func TestASlowWebhookGetsSmallerMessages(t *testing.T) {
	w, h := start(t), startWebhook(t)
	since := w.lull()
	w.sink(h.url()).follows()
	h.perByte.Store(int64(time.Millisecond))
	_, err := w.load(500, "imported", 10, false)
	require.NoError(t, err)
	requireDelivered(t, h, w.versions(since, false))
}

func TestAWebhookGetsThePauseThatItAsksFor(t *testing.T) {
	w, h := start(t), startWebhook(t)
	sink := w.sink(h.url()).follows()
	h.pause.Store(100)
	h.refuse(http.StatusTooManyRequests, 1)
	began := time.Now()
	w.put("a", "1")
	sink.says(`"versions":1`)
	require.GreaterOrEqual(t, time.Since(began), 100*time.Second)
}

func TestAFinalRefusalEndsASinkWithItsCause(t *testing.T) {
	w := start(t)
	w.put("a", "1")
	for cause, fault := range map[string]kfake.Fault{
		"making the topic shipments-cursors": {Keys: []kmsg.Key{kmsg.CreateTopics}, Err: kerr.PolicyViolation},
		"transaction.max.timeout.ms":         {Keys: []kmsg.Key{kmsg.InitProducerID}, Err: kerr.InvalidTransactionTimeout},
		"INVALID_RECORD":                     {Keys: []kmsg.Key{kmsg.Produce}, Topic: topic, Err: kerr.InvalidRecord},
	} {
		k := startKafka(t)
		fault.Count = -1
		k.Fault(fault)
		w.sink(k.url(), "--initial-scan").fails(1, cause)
	}
	h := startWebhook(t)
	h.largest.Store(10)
	w.sink(h.url(), "--initial-scan").fails(1, "answers 413 to a version")
}

func TestASinkOutlastsARuleOnSegmentsAndATopicThatIsUnknownForAMoment(t *testing.T) {
	w, k := start(t), startKafka(t)
	w.put("a", "1")
	k.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.DescribeConfigs}, Err: kerr.UnknownTopicOrPartition, Count: 1})
	k.Fault(kfake.Fault{Keys: []kmsg.Key{kmsg.CreateTopics}, Err: kerr.PolicyViolation, Count: -1, When: func(req kmsg.Request) bool {
		return len(req.(*kmsg.CreateTopicsRequest).Topics[0].Configs) > 1
	}})
	w.sink(k.url(), "--initial-scan").says(`"versions":1`)
}
