package sinks

import (
	"bytes"
	"context"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/programs/cli"
	"github.com/tallowmere/waybill/test/simulate"
)

func TestMain(m *testing.M) { simulate.Main(m) }

// patience is simulated, and allows for a transaction's timeout.
const patience = 5 * time.Minute

type world struct {
	*servertest.Cluster
	t  *testing.T
	db *waybill.DB
}

func start(t *testing.T) *world {
	w := &world{Cluster: servertest.Start(t, 3), t: t}
	w.prepareSinks()
	w.connect()
	return w
}

func (w *world) prepareSinks() {
	w.t.Setenv("XDG_STATE_HOME", w.t.TempDir())
	w.t.Setenv("WAYBILL_WEBHOOK_SECRET", secret)
}

func (w *world) connect() {
	var err error
	w.db, err = waybill.Open(w.t.Context(), w.Endpoints())
	require.NoError(w.t, err)
	w.t.Cleanup(func() { w.db.Close() })
}

type lockedBuffer struct {
	mu sync.Mutex
	bytes.Buffer
}

func (b *lockedBuffer) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Buffer.Write(p)
}

func (b *lockedBuffer) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.Buffer.String()
}

// running is one command.
type running struct {
	t       *testing.T
	printed lockedBuffer
	cancel  context.CancelFunc
	ended   chan struct{}
	code    int
}

func (w *world) sink(to string, flags ...string) *running {
	ctx, cancel := context.WithCancel(w.t.Context())
	r := &running{t: w.t, cancel: cancel, ended: make(chan struct{})}
	args := append([]string{"sink", "run", "--to", to, "--report-every", "1s", "--json", "--endpoints", strings.Join(w.Endpoints(), ",")}, flags...)
	go func() {
		defer close(r.ended)
		r.code = cli.Run(ctx, args, strings.NewReader(""), &r.printed, &r.printed)
	}()
	w.t.Cleanup(func() { cancel(); <-r.ended })
	return r
}

// says waits for some text in what the command prints.
func (r *running) says(text string) *running {
	r.t.Helper()
	for began := time.Now(); !strings.Contains(r.printed.String(), text); time.Sleep(10 * time.Millisecond) {
		require.Less(r.t, time.Since(began), patience, "no %q in: %s", text, r.printed.String())
	}
	return r
}

// follows waits until the sink has stored a position, and has reported it.
func (r *running) follows() *running { return r.says(`"resolved":"1`) }

func (r *running) fails(code int, text string) {
	r.t.Helper()
	r.says(text)
	<-r.ended
	require.Equal(r.t, code, r.code, r.printed.String())
}

var confirmation = regexp.MustCompile(`--confirm \w+( --cursor [\w-]+)?`)

// wayOn waits for a sink to fail, and returns the flags that its message offers.
func (r *running) wayOn(text string) []string {
	r.t.Helper()
	r.fails(1, text)
	require.Regexp(r.t, confirmation, r.printed.String())
	return strings.Fields(confirmation.FindString(r.printed.String()))
}

// stop ends a sink that must still be running.
func (r *running) stop() {
	r.t.Helper()
	select {
	case <-r.ended:
		require.Fail(r.t, "the sink has ended by itself", r.printed.String())
	default:
	}
	r.cancel()
	<-r.ended
}

func shipment(i int) []byte { return fmt.Appendf(nil, "shipment/%05d", i) }

// load imports shipments whose values have some size.
func (w *world) load(count int, note string, size int, hold bool) (waybill.JobID, error) {
	result, err := w.db.ImportRows(w.t.Context(), func(yield func(waybill.Row, error) bool) {
		for i := range count {
			if !yield(waybill.Row{Key: shipment(i), Value: []byte(note + strings.Repeat(".", size))}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, Hold: hold, Repeatable: true})
	return result.Job, err
}

func (w *world) put(key, value string) {
	_, err := w.db.Put(w.t.Context(), []byte(key), []byte(value))
	require.NoError(w.t, err)
}

func (w *world) now() waybill.Timestamp {
	now, err := w.db.Now(w.t.Context())
	require.NoError(w.t, err)
	return now
}

// byKey has each key's versions in the order in which they came.
type byKey map[string][]string

func (b byKey) add(v waybill.Row) {
	b[string(v.Key)] = append(b[string(v.Key)], fmt.Sprintf("%d %t %d %d %.20q", v.Timestamp, v.Deleted, v.Import, len(v.Value), v.Value))
}

// versions returns all since a time, after the rows as of that time if scan is set.
func (w *world) versions(since waybill.Timestamp, scan bool) byKey {
	want := byKey{}
	for row, err := range w.db.AsOf(since).Unproven().Scan(w.t.Context(), waybill.Span{}) {
		require.NoError(w.t, err)
		if scan {
			want.add(row)
		}
	}
	for e, err := range w.db.Feed(w.t.Context(), waybill.Span{}, waybill.FeedOptions{Since: since, Unproven: true}) {
		require.NoError(w.t, err)
		if e.Resolved == 0 {
			want.add(e.Row)
		}
	}
	return want
}

// requireDelivered waits until a receiver has as many versions as are wanted, and a little longer for any that should not come.
func requireDelivered(t *testing.T, to receiver, want byKey) {
	t.Helper()
	count := func(b byKey) (n int) {
		for _, versions := range b {
			n += len(versions)
		}
		return n
	}
	for began := time.Now(); count(to.got()) < count(want) && time.Since(began) < patience; {
		time.Sleep(time.Second)
	}
	time.Sleep(3 * time.Second)
	got := to.got()
	for key := range want {
		require.Equal(t, want[key], got[key], key)
	}
	require.Len(t, got, len(want))
}
