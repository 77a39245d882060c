package sinks

import (
	"crypto/tls"
	"encoding/pem"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kfake"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/network/socket"
)

func TestPartsOfASinkGiveEachVersionOnceAndGoOnWhereTheyStopped(t *testing.T) {
	w := start(t)
	w.put("before", "the start")
	since, receivers := w.now(), eachReceiver(t)
	for round := range 2 {
		var sinks []*running
		for _, to := range receivers {
			sinks = append(sinks, w.sink(to.url(), "--part", "1/2").follows(), w.sink(to.url(), "--part", "2/2").follows())
		}
		w.put("empty", "")
		w.put("\xff\x00", "\xfe")
		_, err := w.db.Delete(t.Context(), []byte("before"))
		require.NoError(t, err)
		_, err = w.load(300, "imported", 10, false)
		require.NoError(t, err)
		for _, to := range receivers {
			requireDelivered(t, to, w.versions(since, false))
		}
		for _, sink := range sinks {
			sink.says([]string{`"resumed":false`, `"resumed":true`}[round]).stop()
			require.Zero(t, sink.code)
		}
		w.put("while", "no sink runs")
	}
	require.Zero(t, receivers["webhook"].(*webhook).repeats)
}

func TestASecondCopyFencesTheFirstInKafkaAndIsRefusedAtAWebhook(t *testing.T) {
	w := start(t)
	since, k, h := w.now(), startKafka(t), startWebhook(t)
	first := w.sink(k.url()).follows()
	w.put("a", "1")
	second := w.sink(k.url()).follows()
	w.put("a", "2")
	first.fails(1, "another copy of the sink")
	w.put("a", "3")
	requireDelivered(t, k, w.versions(since, false))
	second.stop()

	w.sink(h.url()).follows()
	w.sink(h.url()).fails(1, "another copy of the sink")
}

func TestAWebhookGetsSmallerBodiesIfItAsksAndNoMoreOnceItIsGone(t *testing.T) {
	w := start(t)
	since, h := w.now(), startWebhook(t)
	h.largest.Store(20_000)
	h.refuse(http.StatusFound, 8)
	sink := w.sink(h.url(), "--name", "billing").follows()
	_, err := w.load(300, "imported", 1000, false)
	require.NoError(t, err)
	sink.says("it answered 302")
	requireDelivered(t, h, w.versions(since, false))
	require.Greater(t, h.resolved["billing"], since)

	h.refuse(http.StatusGone, 1)
	w.put("a", "1")
	sink.fails(1, "410 Gone")
	require.NotContains(t, sink.printed.String(), "hush")
}

func TestTheLargestValueNeedsATopicThatTakesIt(t *testing.T) {
	w := start(t)
	since, k := w.now(), startKafka(t)
	sink := w.sink(k.url()).follows()
	noise := make([]byte, waybill.MaxValueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	w.put(strings.Repeat("k", 1000), string(noise))
	sink.fails(1, "raise max.message.bytes")

	require.NoError(t, k.DeleteTopic(topic))
	require.NoError(t, k.CreateTopic(topic, 1, map[string]string{"max.message.bytes": "1100000"}))
	w.sink(k.url()).says(`"versions":1`)
	requireDelivered(t, k, w.versions(since, false))
}

func TestASinkReachesKafkaWithTLSAndEachKindOfSASL(t *testing.T) {
	w := start(t)
	// The standard library has a certificate for tests, which it hands out only with a server.
	unused, err := socket.Listen("127.0.0.1:0")
	require.NoError(t, err)
	lender := &httptest.Server{Listener: unused, Config: &http.Server{}}
	lender.StartTLS()
	defer lender.Close()
	authority, password := filepath.Join(t.TempDir(), "ca.pem"), filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: lender.Certificate().Raw}), 0o600))
	t.Setenv("WAYBILL_KAFKA_USER", "sink")
	t.Setenv("WAYBILL_KAFKA_PASSWORD_FILE", password)
	for _, mechanism := range []string{"plain", "scram-sha-256", "scram-sha-512"} {
		k := startKafka(t, kfake.TLS(&tls.Config{Certificates: lender.TLS.Certificates}), kfake.EnableSASL(), kfake.Superuser(strings.ToUpper(mechanism), "sink", "hush"))
		url := k.url() + "?tls=true&sasl=" + mechanism
		require.NoError(t, os.WriteFile(password, []byte("hush\r\n"), 0o600))
		w.sink(url).fails(1, "certificate")
		sink := w.sink(url, "--receiver-ca", authority).follows()
		w.put("a", mechanism)
		sink.says(`"versions":1`).stop()
	}
}

func TestASinkRefusesWhatItCannotDo(t *testing.T) {
	w := start(t)
	k, h := startKafka(t), startWebhook(t)
	require.NoError(t, k.CreateTopic("expiring", 1, nil))
	require.NoError(t, k.CreateTopic("expiring-cursors", 1, nil))
	damaged := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(damaged, nil, 0o600))
	for message, args := range map[string][]string{
		"no user or password":   {"kafka://sink:hush@localhost/topic"},
		"its only options":      {k.url() + "?password=hush"},
		"WAYBILL_KAFKA_USER":    {k.url() + "?sasl=scram-sha-512"},
		"has no topic":          {k.url() + "-misspelt"},
		"needs compact":         {strings.Replace(k.url(), topic, "expiring", 1)},
		"a sink's receiver is":  {"ftp://localhost/x"},
		"holds no position":     {h.url(), "--state", damaged},
		"cursor":                {h.url(), "--cursor", "nonsense"},
		"not_covered":           {h.url(), "--since", "1999-01-01T00:00:00Z"},
		"a sink's name has up ": {h.url(), "--name", "../x"},
	} {
		sink := w.sink(args[0], args[1:]...)
		sink.fails(1, message)
		require.NotContains(t, sink.printed.String(), "hush")
	}
	w.sink("shipment/9").fails(2, "--to-key")
	w.sink(h.url()).says(`"resumed":false`).stop()
	t.Setenv("WAYBILL_WEBHOOK_SECRET", "")
	w.sink(h.url()).fails(1, "needs a secret")
}
