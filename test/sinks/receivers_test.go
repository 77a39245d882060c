package sinks

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	webhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/socket"
)

type receiver interface {
	url() string
	// got returns the versions that count: in Kafka all that are committed, and at a webhook the first of each.
	got() byKey
	// upset starts a fault that ends by itself.
	upset(*rand.Rand)
}

// eachReceiver returns a new receiver of each kind.
func eachReceiver(t *testing.T) map[string]receiver {
	return map[string]receiver{"kafka": startKafka(t), "webhook": startWebhook(t)}
}

// wires are a server's connections, which can be cut or frozen.
type wires struct {
	mu    sync.Mutex
	conns []net.Conn
	// The server reads nothing before frozen, and its answers are lost before mute. Both are Unix nanoseconds.
	frozen, mute atomic.Int64
	// rate, unless zero, is how many bytes the server reads of a connection in a second. taken counts all that it has read.
	rate, taken atomic.Int64
}

type wiredListener struct {
	net.Listener
	*wires
}

type wire struct {
	net.Conn
	*wires
}

func (w *wires) listen(_, address string) (net.Listener, error) {
	l, err := socket.Listen(address)
	return wiredListener{l, w}, err
}

func (l wiredListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = append(l.conns, conn)
	return wire{conn, l.wires}, nil
}

func (w wire) Read(p []byte) (int, error) {
	n, err := w.Conn.Read(p[:min(len(p), 16<<10)])
	w.taken.Add(int64(n))
	if rate := w.rate.Load(); rate > 0 {
		time.Sleep(time.Duration(int64(n) * int64(time.Second) / rate))
	}
	time.Sleep(time.Until(time.Unix(0, w.frozen.Load())))
	return n, err
}

func (w wire) Write(p []byte) (int, error) {
	if time.Now().UnixNano() < w.mute.Load() {
		w.Close()
	}
	return w.Conn.Write(p)
}

// away has the server answer nothing until back is called.
func (w *wires) away() (back func()) {
	w.mute.Store(math.MaxInt64)
	return func() { w.mute.Store(0) }
}

func (w *wires) upset(random *rand.Rand) {
	switch random.IntN(8) {
	case 0:
		w.frozen.Store(time.Now().Add(time.Duration(random.IntN(50)) * time.Second).UnixNano())
	case 1, 2, 3, 4:
		w.mute.Store(time.Now().Add(time.Duration(random.IntN(1500)) * time.Millisecond).UnixNano())
	default:
		w.mu.Lock()
		defer w.mu.Unlock()
		for _, conn := range w.conns {
			conn.Close()
		}
		w.conns = nil
	}
}

const topic = "shipments"

type kafka struct {
	*kfake.Cluster
	t        *testing.T
	wires    wires
	consumer *kgo.Client
	consumed byKey
}

func startKafka(t *testing.T, options ...kfake.Opt) *kafka {
	k := &kafka{t: t, consumed: byKey{}}
	var err error
	k.Cluster, err = kfake.NewCluster(append(options, kfake.ListenFn(k.wires.listen), kfake.SeedTopics(4, topic))...)
	require.NoError(t, err)
	t.Cleanup(k.Close)
	return k
}

func (k *kafka) url() string { return "kafka://" + strings.Join(k.ListenAddrs(), ",") + "/" + topic }

func (k *kafka) got() byKey {
	if k.consumer == nil {
		var err error
		k.consumer, err = kgo.NewClient(kgo.SeedBrokers(k.ListenAddrs()...), kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()),
			kgo.Dialer(func(ctx context.Context, _, address string) (net.Conn, error) { return socket.Dial(ctx, address) }))
		require.NoError(k.t, err)
		k.t.Cleanup(k.consumer.Close)
	}
	ctx, cancel := context.WithTimeout(k.t.Context(), time.Second)
	defer cancel()
	for ctx.Err() == nil {
		for record := range k.consumer.PollFetches(ctx).RecordsAll() {
			v := waybill.Row{Key: record.Key, Value: record.Value, Deleted: record.Value == nil}
			for _, header := range record.Headers {
				into := map[string]interface{ UnmarshalText([]byte) error }{"timestamp": &v.Timestamp, "import": &v.Import}[header.Key]
				require.NoError(k.t, into.UnmarshalText(header.Value))
			}
			k.consumed.add(v)
		}
	}
	return k.consumed
}

func (k *kafka) upset(random *rand.Rand) {
	fault := func(key kmsg.Key, err *kerr.Error) kfake.Fault {
		return kfake.Fault{Keys: []kmsg.Key{key}, Err: err, Count: 1 + random.IntN(3)}
	}
	// After these timeouts, and after too few replicas, the request has taken effect all the same.
	faults := []kfake.Fault{
		fault(kmsg.Produce, kerr.RequestTimedOut), fault(kmsg.Produce, kerr.NotEnoughReplicasAfterAppend), fault(kmsg.Produce, kerr.UnknownServerError),
		fault(kmsg.EndTxn, kerr.RequestTimedOut), fault(kmsg.EndTxn, kerr.UnknownServerError), fault(kmsg.EndTxn, kerr.ProducerFenced),
		fault(kmsg.InitProducerID, kerr.CoordinatorNotAvailable),
	}
	switch choice := random.IntN(2 * len(faults)); {
	case choice < len(faults):
		k.Fault(faults[choice])
	case choice%3 == 0:
		k.ShufflePartitionLeaders()
		k.RehashCoordinators()
	default:
		k.wires.upset(random)
	}
}

const secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"

type webhook struct {
	address string
	wires   wires
	// answer, unless zero, is the status of so many more refusals. largest is the size of the largest body that is taken.
	answer, refusals, largest atomic.Int64
	// pause is the seconds for which a refusal asks to be left alone, and perByte how long a body takes to process.
	pause, perByte atomic.Int64

	mu       sync.Mutex
	received byKey
	repeats  int
	// resolved has the last time of each sink.
	resolved map[string]waybill.Timestamp
}

func startWebhook(t *testing.T) *webhook {
	h := &webhook{received: byKey{}, resolved: map[string]waybill.Timestamp{}}
	h.largest.Store(1 << 30)
	listener, err := h.wires.listen("", "127.0.0.1:0")
	require.NoError(t, err)
	h.address = listener.Addr().String()
	verifier, err := webhooks.NewWebhook(secret)
	require.NoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch body, err := io.ReadAll(r.Body); {
		case err != nil:
			w.WriteHeader(http.StatusBadRequest)
		case r.Method != http.MethodPost: // A redirect has been followed.
		case h.refusals.Add(-1) >= 0:
			w.Header().Set("Location", "/login")
			w.Header().Set("Retry-After", fmt.Sprint(h.pause.Load()))
			w.WriteHeader(int(h.answer.Load()))
		case int64(len(body)) > h.largest.Load():
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case !pace.Sleep(r.Context(), time.Duration(int64(len(body))*h.perByte.Load())): // The sink has given up.
		case assert.NoError(t, verifier.Verify(body, r.Header)):
			assert.NoError(t, h.take(body))
		}
	})}
	go server.Serve(listener) //nolint:errcheck // It ends with the test.
	t.Cleanup(func() { server.Close() })
	return h
}

func (h *webhook) take(body []byte) error {
	var message struct {
		Versions []struct {
			Key, Value string
			KeyBytes   []byte `json:"key_base64"`
			ValueBytes []byte `json:"value_base64"`
			Timestamp  waybill.Timestamp
			Deleted    bool
			Import     waybill.JobID
		}
		Sink     string
		Resolved waybill.Timestamp
	}
	if err := json.Unmarshal(body, &message); err != nil {
		return err
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, v := range message.Versions {
		one := byKey{}
		one.add(waybill.Row{Key: append(v.KeyBytes, v.Key...), Value: append(v.ValueBytes, v.Value...), Timestamp: v.Timestamp, Deleted: v.Deleted, Import: v.Import})
		for key, version := range one {
			switch {
			case slices.Contains(h.received[key], version[0]):
				h.repeats++
			case v.Timestamp <= h.resolved[message.Sink]:
				return fmt.Errorf("%q at %d came first after the resolved time %d", key, v.Timestamp, h.resolved[message.Sink])
			default:
				h.received[key] = append(h.received[key], version[0])
			}
		}
	}
	h.resolved[message.Sink] = max(h.resolved[message.Sink], message.Resolved)
	return nil
}

func (h *webhook) url() string { return "http://" + h.address + "/hook?token=hush" }

func (h *webhook) got() byKey {
	h.mu.Lock()
	defer h.mu.Unlock()
	return maps.Clone(h.received)
}

func (h *webhook) refuse(status int, times int64) {
	h.answer.Store(int64(status))
	h.refusals.Store(times)
}

func (h *webhook) upset(random *rand.Rand) {
	statuses := []int{http.StatusInternalServerError, http.StatusTooManyRequests, http.StatusFound, http.StatusNotFound}
	if choice := random.IntN(2 * len(statuses)); choice < len(statuses) {
		h.refuse(statuses[choice], 1+random.Int64N(4))
	} else {
		h.wires.upset(random)
	}
}
