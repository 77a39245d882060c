package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
)

func TestKeysArePlainOnlyIfEveryFieldSaysSo(t *testing.T) {
	bounds, target := span.Span{Start: []byte("ua"), End: []byte("uz")}, span.Span{Start: []byte("um"), End: []byte("un")}
	importing := func(phase Import_Phase, mode wire.ImportStep_OnExisting) *State {
		return &State{Imports: []*Import{{Id: 1, Phase: phase, OnExisting: mode, Spans: []*wire.Span{wire.NewSpan(target)}}}}
	}
	for name, c := range map[string]struct {
		state *State
		want  span.Set
	}{
		"an old range":          {&State{Oldest: 5, Horizon: 4, Merged: 2, LostUntil: 3, Indexes: []*IndexState{{Index: &wire.Index{}}}}, nil},
		"an open import":        {importing(Import_OPEN, wire.ImportStep_REPLACE), nil},
		"a promised import":     {importing(Import_PROMISED, wire.ImportStep_REPLACE), span.Set{target}},
		"a phase that is new":   {importing(99, wire.ImportStep_REPLACE), span.Set{target}},
		"a restore that fills":  {importing(Import_OPEN, wire.ImportStep_RESERVE), span.Set{target}},
		"a restore that ended":  {importing(Import_COMMITTED, wire.ImportStep_RESERVE), nil},
		"a frozen range":        {&State{FrozenFor: 1}, span.Set{bounds}},
		"an index that is lost": {&State{Indexes: []*IndexState{{Index: &wire.Index{}, WentBack: true}}}, span.Set{bounds}},
	} {
		c.state.Range = &wire.Descriptor{Start: bounds.Start, End: bounds.End}
		require.ElementsMatch(t, c.want, c.state.Unplain(), name)
		require.Equal(t, span.Set{bounds}, c.state.unplainBy("a_new_field"), name)
	}
}
