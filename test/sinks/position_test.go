package sinks

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASinkIsRefusedAnothersPositionAndLeavesThatOneRunning(t *testing.T) {
	w := start(t)
	since := w.lull()
	for kind, to := range eachReceiver(t) {
		first := w.sink(to.url(), "--name", "billing", "--since", since.String()).follows()
		if kind == "webhook" {
			first.stop()
		}
		w.sink(to.url(), "--name", "billing", "--part", "2/2", "--initial-scan").fails(1, "which is part 1/1 and not 2/2")
		w.sink(to.url(), "--name", "billing", "--prefix", "a").fails(1, "which has another span")
		if kind == "webhook" {
			first = w.sink(to.url(), "--name", "billing")
		}
		w.put("a", kind)
		requireDelivered(t, to, w.versions(since, false))
		first.stop()
	}
}

func TestAWebhookWithAnotherQueryGoesOnOnlyIfThatIsConfirmed(t *testing.T) {
	w := start(t)
	since, h := w.lull(), startWebhook(t)
	w.sink(h.url()).follows().stop()
	w.put("a", "1")
	refused := w.sink(h.url()+"2", "--initial-scan")
	confirm := refused.wayOn("whose receiver's URL is another")
	require.NotContains(t, refused.printed.String(), "hush")
	w.sink(h.url()+"3", confirm...).fails(1, "URL is another")
	for range 2 {
		w.sink(h.url()+"2", confirm...).says(`"resumed":true`).follows().stop()
	}
	requireDelivered(t, h, w.versions(since, false))
	w.sink(h.url(), confirm...).fails(1, "URL is another")
}

func TestANewNameWithTheSameStateFileIsANewSink(t *testing.T) {
	w := start(t)
	w.put("a", "1")
	since, h, state := w.lull(), startWebhook(t), filepath.Join(t.TempDir(), "billing.json")
	w.sink(h.url(), "--state", state).follows().stop()
	w.sink(h.url(), "--state", state, "--name", "second").fails(1, "whose name is another")
	w.sink(h.url(), "--state", state, "--name", "second", "--initial-scan").says(`"resumed":false`).says(`"versions":1`).stop()
	requireDelivered(t, h, w.versions(since, true))

	w.put("a", "2")
	for _, name := range [][]string{nil, {"--name", "second"}} {
		w.sink(h.url(), append(name, "--state", state)...).says(`"resumed":true`).says(`"versions":1`).stop()
	}
}

// withoutOwner leaves of a position what the last release stored.
func withoutOwner(t *testing.T, position []byte) []byte {
	var old struct {
		Cursor   string `json:"cursor"`
		Resolved string `json:"resolved"`
	}
	require.NoError(t, json.Unmarshal(position, &old))
	position, err := json.Marshal(old)
	require.NoError(t, err)
	return position
}

func TestAPositionThatNamesNoOwnerGoesToTheFirstSinkThatItFits(t *testing.T) {
	w := start(t)
	since, h, state := w.lull(), startWebhook(t), filepath.Join(t.TempDir(), "billing.json")
	w.sink(h.url(), "--state", state).follows().stop()
	position, err := os.ReadFile(state)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(state, withoutOwner(t, position), 0o600))
	w.put("a", "1")

	w.sink(h.url(), "--state", state, "--prefix", "b").fails(1, "the cursor is of another span")
	w.sink(h.url(), "--state", state, "--name", "billing").says(`"adopted_by":"billing"`).says(`"versions":1`).stop()
	requireDelivered(t, h, w.versions(since, false))
	w.sink(h.url(), "--state", state).fails(1, "belongs to the sink billing")
}

func TestAWebhooksPositionThatIsGoneIsNoNewSink(t *testing.T) {
	w := start(t)
	h, state := startWebhook(t), filepath.Join(t.TempDir(), "billing.json")
	w.sink(h.url(), "--state", state).follows().stop()
	require.NoError(t, os.Remove(state))
	w.sink(h.url(), "--state", state).fails(1, "is gone")
	require.NoError(t, os.Remove(state+".lock"))
	w.sink(h.url(), "--state", state).says(`"resumed":false`)
}

func TestASinkThatLosesItsTopicOfCursorsStopsAndNamesTheWayOn(t *testing.T) {
	for _, sent := range []int{0, 1} { // With nothing sent, only the sink itself knows that it had a position.
		w, k := start(t), startKafka(t)
		since := w.lull()
		sink := w.sink(k.url()).follows()
		for range sent {
			w.put("a", "1")
			sink.says(`"versions":1`)
		}
		time.Sleep(time.Second)
		require.NoError(t, k.DeleteTopic(topic+"-cursors"))
		wayOn := sink.wayOn("has lost the position")
		w.put("a", "2")
		w.sink(k.url()).fails(1, "may have lost it")
		sink = w.sink(k.url(), wayOn...)
		requireDelivered(t, k, w.versions(since, false))
		sink.stop()
	}
}

func TestNoPartTakesALostPositionForANewSink(t *testing.T) {
	w, k := start(t), startKafka(t)
	part := func(which string, flags ...string) *running {
		return w.sink(k.url(), append(flags, "--part", which, "--initial-scan")...)
	}
	_, err := w.load(20, "imported", 10, false)
	require.NoError(t, err)
	part("1/2").follows().stop()
	part("2/2").follows().stop()
	require.NoError(t, k.DeleteTopic(topic+"-cursors"))
	require.NoError(t, k.CreateTopic(topic+"-cursors", 1, map[string]string{"cleanup.policy": "compact"}))

	confirm := part("1/2").wayOn("may have lost it")
	part("1/2", confirm...).follows().stop()
	part("2/2").fails(1, "may have lost it")
	part("1/2").says(`"resumed":true`).stop()

	require.NoError(t, k.DeleteTopic(topic+"-cursors"))
	part("1/2", confirm...).fails(1, "may have lost it")
}
