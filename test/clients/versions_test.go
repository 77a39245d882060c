//go:build clients

package clients

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

func TestVersions(t *testing.T) {
	t.Parallel()
	playScenes(t, languages, time.Second, map[string]func(*stage){"history": keyHistory, "wait": waitForKey, "many waits": manyWaits})
}

// versionWords are those by which a driver gives a version. A deletion has no value.
func versionWords(key, value []byte, at waybill.Timestamp) []string {
	if value == nil {
		return []string{fmt.Sprintf("x%x", key), "-", at.String()}
	}
	return []string{fmt.Sprintf("x%x", key), fmt.Sprintf("x%x", value), at.String()}
}

// write deletes the key if the value is nil.
func (s *stage) write(key, value []byte) (words []string) {
	txn := waybill.NewTxn().Put(key, value)
	if value == nil {
		txn = waybill.NewTxn().Delete(key)
	}
	result, err := s.cluster.db.Exec(s.Context(), txn)
	require.NoError(s, err)
	return versionWords(key, value, result.Timestamp)
}

func keyHistory(s *stage) {
	key, large := s.key("\xff"), bytes.Repeat([]byte{0xfe}, 700<<10)
	var want, got [][]string
	for _, value := range [][]byte{[]byte("first"), nil, large, large, large, {}} { // These take several pages.
		want = append(want, s.write(key, value))
	}
	slices.Reverse(want)
	_, err := s.start("history", key).end(func(item []string) { got = append(got, item) })
	require.NoError(s, err)
	require.True(s, slices.EqualFunc(want, got, slices.Equal), "%.40q", got)

	sum, err := s.cluster.db.Fingerprint(s.Context(), waybill.Prefix(s.prefix))
	require.NoError(s, err)
	words, err := s.start("fingerprint", []byte(s.prefix)).end(nil)
	require.NoError(s, err)
	require.Equal(s, []string{"1", sum.Sum}, words)
}

func waitForKey(s *stage) {
	key := s.key("\xff")
	first := s.write(key, []byte("first"))
	got, err := s.start("wait", key, first[2], 2000).end(nil)
	require.NoError(s, err)
	require.Empty(s, got)

	waiting := s.start("wait", key, first[2], patient.Milliseconds())
	time.Sleep(5 * time.Second) // A node may be silent for far less.
	deleted := s.write(key, nil)
	got, err = waiting.end(nil)
	require.NoError(s, err)
	require.Equal(s, deleted, got)

	again := s.write(key, []byte{0xfe})
	s.write(key, []byte("later"))
	got, err = s.start("wait", key, deleted[2], patient.Milliseconds()).end(nil)
	require.NoError(s, err)
	require.Equal(s, again, got)

	_, err = s.start("wait", key, 1, patient.Milliseconds()).end(nil)
	require.Equal(s, "not_covered", codeOf(err))
}

// The nodes together take 192 feeds.
func manyWaits(s *stage) {
	began := s.write(s.key("began"), []byte{})[2]
	txn, waiting := waybill.NewTxn(), make([]*talk, 200)
	for i := range waiting {
		waiting[i] = s.start("wait", s.key(fmt.Sprint(i)), began, patient.Milliseconds())
		txn.Put(s.key(fmt.Sprint(i)), []byte("new"))
	}
	time.Sleep(time.Second)
	result, err := s.cluster.db.Exec(s.Context(), txn)
	require.NoError(s, err)
	for i, c := range waiting {
		got, err := c.end(nil)
		require.NoError(s, err)
		require.Equal(s, versionWords(s.key(fmt.Sprint(i)), []byte("new"), result.Timestamp), got)
	}
}
