package holder

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// scriptedLog is a pipeline for the keys from "c" to "p", at the monotonic time of one second.
type scriptedLog struct {
	pipeline
	t *testing.T
}

func (l *scriptedLog) propose(p *proposal) (ask bool) {
	cmd := p.command
	if cmd == nil {
		cmd = &command.Command{}
	}
	return l.add(p, cmd, span.Span{Start: []byte("c"), End: []byte("p")}, func() time.Duration { return time.Second })
}

func (l *scriptedLog) taken() (commands []*command.Command) {
	for _, p := range l.take(nil) {
		if p.Command == nil {
			p.Command = &command.Command{}
			require.NoError(l.t, p.Command.UnmarshalVT(p.Encoded))
		}
		commands = append(commands, p.Command)
	}
	return commands
}

func (l *scriptedLog) sequences() (numbers []uint64) {
	for _, c := range l.taken() {
		numbers = append(numbers, c.Sequence)
	}
	return numbers
}

func TestIdleProposalsWaitForCompany(t *testing.T) {
	l := scriptedLog{t: t}
	first := &proposal{idle: true}
	require.False(t, l.propose(first))
	require.False(t, l.propose(&proposal{idle: true}))
	require.Empty(t, l.sequences())
	require.Equal(t, time.Second+keepTime, l.nextTick(1))

	require.True(t, l.propose(&proposal{command: &command.Command{}}))
	require.False(t, l.propose(&proposal{}), "the replica has been asked already")
	require.Equal(t, []uint64{1, 2, 3, 4}, l.sequences())
	require.False(t, l.release())

	require.False(t, l.propose(&proposal{idle: true}))
	require.EqualValues(t, 1, l.nextTick(1), "entries are in flight")
	require.True(t, l.release())
	require.Equal(t, []uint64{5}, l.sequences())

	ended := first.ended()
	require.Same(t, first, l.pop())
	<-ended
	for range 4 {
		require.NotNil(t, l.pop())
	}
	require.Nil(t, l.pop())
	require.Zero(t, l.nextTick(1))
	require.Zero(t, l.bytes)
}

// X2: a record that is no longer the range's would have the command rejected.
func TestObsoleteRecordsGoWithTheNextTransactionOrTheLease(t *testing.T) {
	for _, next := range []*proposal{{intent: &txn.Intent{}}, {command: &command.Command{ReleaseTo: 2}}} {
		l := scriptedLog{t: t}
		l.obsolete = []*command.Record{{Key: []byte("m")}, {Key: []byte("z")}}
		l.propose(&proposal{command: &command.Command{Collect: &wire.Span{}}})
		l.propose(next)
		l.propose(&proposal{intent: &txn.Intent{}})
		commands := l.taken()
		require.Empty(t, commands[0].Records)
		require.Len(t, commands[1].Records, 1)
		require.Equal(t, "m", string(commands[1].Records[0].Key))
		require.Empty(t, commands[2].Records)
	}
}

func TestFullPipelineAndExclusiveProposalsMakeOthersWait(t *testing.T) {
	l := scriptedLog{t: t}
	l.exclusive = &proposal{command: &command.Command{Table: make([]byte, maxWaitingBytes)}}
	l.propose(l.exclusive)
	require.True(t, l.room().stops() && l.awaitExclusive().stops())
	l.taken()
	l.pop()
	require.False(t, l.room().stops() || l.awaitExclusive().stops())
}

// P4: only a commit that may be in a log is left in doubt.
func TestAbandonedCommitsAreInDoubtOnlyIfTheyMayApply(t *testing.T) {
	for lost, want := range map[bool][]bool{false: {true, false, false}, true: {false, false, false}} {
		l := scriptedLog{t: t}
		commit, prepare := &Call{Request: &wire.Request{Commit: &wire.Commit{}}}, &Call{Request: &wire.Request{Prepare: &wire.Prepare{}}}
		l.propose(&proposal{call: commit})
		l.propose(&proposal{call: prepare})
		l.taken()
		l.propose(&proposal{})
		l.propose(&proposal{call: commit})
		var doubts []bool
		for _, p := range l.abandon(lost, &wire.Route{Range: &wire.Descriptor{}}) {
			doubts = append(doubts, api.HasCode(p.response.Err(), api.Code_OUTCOME_UNKNOWN))
			require.NotEqual(t, doubts[len(doubts)-1], p.response.Redirect)
		}
		require.Equal(t, want, doubts)
		require.Empty(t, l.taken())
	}
}

func TestACommandIsEncodedAroundItsTableIfThereIsRoom(t *testing.T) {
	fields := new(command.Command).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		require.LessOrEqual(t, fields.Get(i).Number(), fields.ByName("table").Number(), "this field would be written over the table")
	}
	table := bytes.Repeat([]byte("table"), 200)
	for head, fits := range map[int]bool{2: false, 100: true} {
		l, room := scriptedLog{t: t}, append(make([]byte, head), table...)
		l.propose(&proposal{command: &command.Command{Ingest: &command.Ingest{Import: 7}, Table: room[head:]}, encoded: room})
		taken := l.take(nil)[0]
		require.Equal(t, table, taken.Command.Table)
		if !fits {
			require.Nil(t, taken.Encoded)
			continue
		}
		require.Equal(t, command.Encode(taken.Command), taken.Encoded)
		require.Same(t, &room[len(room)-1], &taken.Encoded[len(taken.Encoded)-1])
	}
}
