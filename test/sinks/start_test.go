package sinks

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// lull returns a time that lies well after all earlier writes.
func (w *world) lull() waybill.Timestamp {
	time.Sleep(5 * time.Second)
	return w.now()
}

func TestANewSinkSendsWhatWasWrittenWhileKafkaWasAway(t *testing.T) {
	for name, flags := range map[string][]string{"present": nil, "scan": {"--initial-scan"}, "relative": {"--since", "-1s"}} {
		w, k := start(t), startKafka(t)
		w.put("a", "before")
		since, back := w.lull(), k.wires.away()
		first := w.sink(k.url(), flags...).says(`"versions":0`)
		w.put("a", "while it waits")
		first.says(`"problem"`).stop()
		w.put("a", "while it restarts")
		time.Sleep(time.Minute)
		second := w.sink(k.url(), flags...).says(`"problem"`)
		back()
		second.follows()
		requireDelivered(t, k, w.versions(since, name == "scan"))
		second.stop()
	}
}

func TestANewSinkWaitsForAClusterThatIsDownAndSendsAllSinceItsFirstRun(t *testing.T) {
	w := start(t)
	w.put("a", "before")
	since, receivers := w.lull(), eachReceiver(t)
	for i := range 3 {
		w.Crash(i)
	}
	for _, to := range receivers {
		w.sink(to.url()).says(`"problem"`).stop()
	}
	for i := range 3 {
		w.Launch(i)
	}
	for i := range 3 {
		w.AwaitReady(i)
	}
	w.put("a", "while no sink runs")
	time.Sleep(time.Minute)
	for _, to := range receivers {
		w.sink(to.url()).follows()
		requireDelivered(t, to, w.versions(since, false))
	}
}

func TestANewSinkWithARelativeStartWaitsForAClusterThatIsDown(t *testing.T) {
	w, h := start(t), startWebhook(t)
	w.put("a", "before")
	since := w.lull()
	time.Sleep(5 * time.Second)
	w.put("a", "just before the stop")
	for i := range 3 {
		w.Crash(i)
	}
	sink := w.sink(h.url(), "--since", "-3s").says(`"problem"`)
	for i := range 3 {
		w.Launch(i)
	}
	for i := range 3 {
		w.AwaitReady(i)
	}
	w.put("a", "after")
	sink.follows()
	requireDelivered(t, h, w.versions(since, false))

	// A stop that was over before the sink's first run is the operator's to judge.
	time.Sleep(5 * time.Second)
	w.sink(h.url(), "--name", "later", "--since", "-"+time.Since(since.Time()).String()).fails(1, "--unproven")
}

func TestASinkMayBeRunBeforeItsClusterIsFounded(t *testing.T) {
	w := &world{Cluster: servertest.New(t, 3), t: t}
	w.prepareSinks()
	h := startWebhook(t)
	sink := w.sink(h.url(), "--initial-scan").says(`"problem"`)
	for i := range 3 {
		w.Launch(i)
	}
	require.NoError(t, w.Init(0))
	w.connect()
	w.put("a", "1")
	sink.says(`"versions":1`)
	require.Len(t, h.got()["a"], 1)
}

func TestANewSinkThatHasWaitedBeyondTheHistoryStops(t *testing.T) {
	// The history that is set by then says nothing of what has been removed.
	for _, later := range []string{"10s", "25h"} {
		w, k := start(t), startKafka(t)
		_, err := w.db.SetSetting(t.Context(), "history", "10s")
		require.NoError(t, err)
		back := k.wires.away()
		sink := w.sink(k.url()).says(`"versions":0`)
		w.put("a", "1")
		_, err = w.db.Delete(t.Context(), []byte("a"))
		require.NoError(t, err)
		emptied := w.now()
		require.Eventually(t, func() bool {
			w.put("b", "1") // A range is collected only while it is written.
			_, err := w.db.Delete(t.Context(), []byte("b"))
			require.NoError(t, err)
			_, err = w.db.AsOf(emptied).Get(t.Context(), []byte("a"))
			return errors.Is(err, waybill.ErrNotCovered)
		}, patience, time.Second)
		_, err = w.db.SetSetting(t.Context(), "history", later)
		require.NoError(t, err)
		back()
		sink.fails(1, "goes by its first run")
		w.sink(k.url()).fails(1, "goes by its first run")
	}
}

func TestASinkSaysThatItsClusterIsFenced(t *testing.T) {
	w, h := start(t), startWebhook(t)
	sink := w.sink(h.url()).follows()
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	standby, err := waybill.Open(t.Context(), servertest.Start(t, 1).Endpoints())
	require.NoError(t, err)
	defer standby.Close()
	_, err = w.db.Backup(t.Context(), url, waybill.BackupOptions{})
	require.NoError(t, err)
	_, err = standby.StartStandby(t.Context(), url)
	require.NoError(t, err)
	require.NotContains(t, sink.printed.String(), "problem")
	_, err = standby.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Switch})
	require.NoError(t, err)
	sink.says(`"problem":"the cluster is fenced`)
}
