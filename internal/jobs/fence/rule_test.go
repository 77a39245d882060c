package fence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
)

const url = "s3://backups/ledger"

func word(kind chainpb.Word_Kind, number uint64) *chainpb.Word {
	return &chainpb.Word{Kind: kind, Number: number, Standby: "b", Order: 1, Once: true}
}

// S12.
func TestPrimarysRule(t *testing.T) {
	stop := func(phase wire.Stop_Phase) *wire.Stop {
		return &wire.Stop{Phase: phase, Url: url, Word: word(chainpb.Word_SWITCH, 5)}
	}
	lifted, stopping, offered, fenced := stop(wire.Stop_LIFTED), stop(wire.Stop_STOPPING), stop(wire.Stop_OFFERED), stop(wire.Stop_FENCED)
	elsewhere := &wire.Stop{Phase: wire.Stop_OFFERED, Url: url + "2", Word: &chainpb.Word{Number: 5, Standby: "c"}}
	for name, c := range map[string]struct {
		stop    *wire.Stop
		last    *chainpb.Word
		overdue bool
		want    step
	}{
		"no standby":                      {nil, &chainpb.Word{}, false, nothing},
		"asked":                           {nil, word(chainpb.Word_ASK, 2), false, answer},
		"answered":                        {nil, word(chainpb.Word_ALIVE, 3), false, nothing},
		"ordered":                         {nil, word(chainpb.Word_SWITCH, 5), false, record},
		"stopping":                        {stopping, word(chainpb.Word_SWITCH, 5), false, offer},
		"an offer may have been lost":     {offered, word(chainpb.Word_SWITCH, 5), false, offer},
		"offered":                         {offered, word(chainpb.Word_STOPPED, 6), false, nothing},
		"overdue, but a fence may follow": {offered, word(chainpb.Word_STOPPED, 6), true, decline},
		"called off":                      {offered, word(chainpb.Word_CALLED_OFF, 7), false, lift},
		"asked instead":                   {offered, word(chainpb.Word_ASK, 7), false, lift},
		"the same order tries again":      {offered, word(chainpb.Word_SWITCH, 10), false, lift},
		"the words are gone":              {offered, &chainpb.Word{}, true, nothing},
		"given up without the storage":    {lifted, word(chainpb.Word_SWITCH, 5), false, decline},
		"put back to before the offer":    {stopping, word(chainpb.Word_STOPPED, 6), true, record},
		"put back to before the switch":   {nil, word(chainpb.Word_STOPPED, 6), false, record},
		"fence":                           {nil, word(chainpb.Word_FENCE, 3), false, record},
		"fence after the offer":           {offered, word(chainpb.Word_FENCE, 7), true, record},
		"fenced":                          {stopFor(offered, url, word(chainpb.Word_FENCE, 7), 0), word(chainpb.Word_FENCE, 7), false, nothing},
		"fenced, and the words are gone":  {fenced, &chainpb.Word{}, false, nothing},
		"fenced, and asked by another":    {fenced, word(chainpb.Word_ASK, 9), false, decline},
		"ordered by an earlier release":   {nil, &chainpb.Word{Kind: chainpb.Word_SWITCH, Number: 5}, false, decline},
		"fence beside a rejoin":           {&wire.Stop{Phase: wire.Stop_FENCED}, word(chainpb.Word_FENCE, 3), false, record},
		"ordered at a second URL":         {elsewhere, word(chainpb.Word_SWITCH, 9), false, decline},
		"asked at a second URL":           {elsewhere, word(chainpb.Word_ASK, 9), false, answer},
		"called off at a second URL":      {elsewhere, word(chainpb.Word_CALLED_OFF, 9), false, nothing},
	} {
		require.Equal(t, c.want, next(c.stop, url, c.last, c.overdue), name)
	}
}

// S13.
func TestGateHeedsThePolicyTheRangeAndItsOwnLook(t *testing.T) {
	policy := &wire.Policy{}
	g := NewGate(&gossip{policy: policy})
	verdict := func(stopped uint64) string {
		switch wait, refusal := g.Writable(stopped); {
		case api.HasCode(refusal, api.Code_READ_ONLY):
			return "refused"
		case wait:
			return "waits"
		}
		return "taken"
	}
	require.Equal(t, "waits", verdict(0))
	g.looked.Store(true)
	require.Equal(t, "taken", verdict(0))
	require.Equal(t, "refused", verdict(10), "gossip has yet to bring the stop")
	policy.Stop = stopFor(nil, url, word(chainpb.Word_SWITCH, 5), 10)
	require.Equal(t, "refused", verdict(0), "the range has yet to store the stop")
	policy.Stop = &wire.Stop{Since: 10, Lifted: 20}
	require.Equal(t, "taken", verdict(10))
	require.Equal(t, "refused", verdict(stopFor(policy.Stop, url, word(chainpb.Word_SWITCH, 9), 5).Since), "a later stop by a slow clock")
	g.seen.Store(stopFor(nil, url, word(chainpb.Word_FENCE, 9), 30))
	require.Equal(t, "refused", verdict(10))
}
