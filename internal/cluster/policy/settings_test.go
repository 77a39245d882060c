package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

func TestSettingIsSetAndReset(t *testing.T) {
	p := &wire.Policy{}
	require.NoError(t, Set(p, "history", "90m"))
	require.Equal(t, 90*time.Minute, Defaults().With(p).History)
	require.Equal(t, []string{"1h30m", "25h"}, []string{Defaults().List(p)[0].Value, Defaults().List(p)[0].DefaultValue})
	require.NoError(t, Set(p, "history", "default"))
	require.Equal(t, Defaults(), Defaults().With(p))
}

func TestBadSettingChangesNothing(t *testing.T) {
	p := &wire.Policy{}
	for _, bad := range [][2]string{
		{"history", "-1h"}, {"history", "25"}, {"history", "900000h"}, {"range_size", "1"}, {"split_load", "1.5"}, {"dead_after", ""}, {"colour", "default"},
	} {
		require.True(t, api.HasCode(Set(p, bad[0], bad[1]), api.Code_INVALID), bad)
	}
	require.Empty(t, p.Settings)
}

func FuzzShownValuesReadBackTheSame(f *testing.F) {
	for _, text := range []string{"10m0.5s", "1h0m10s", "20m", "100MB", "3GiB", "2500"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		stored, shown := &wire.Policy{Settings: map[string]string{"history": text, "range_size": text, "split_load": text}}, &wire.Policy{}
		for _, s := range Defaults().List(stored) {
			require.NoError(t, Set(shown, s.Name, s.Value))
		}
		require.Equal(t, Defaults().With(stored), Defaults().With(shown))
	})
}
