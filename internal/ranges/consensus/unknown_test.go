package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// U2
func TestCommandThatIsOnlyPartlyKnownIsRefused(t *testing.T) {
	extend := func(m proto.Message) {
		m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	}
	for want, change := range map[string]func(*command.Command){
		"":                       func(*command.Command) {},
		"Command with field 999": func(c *command.Command) { extend(c) },
		"Version with field 999": func(c *command.Command) { extend(c.Writes[1]) },
		"Replica with field 999": func(c *command.Command) { extend(c.State.Range.Replicas[0]) },
		"Replica with role 77":   func(c *command.Command) { c.State.Range.Replicas[0].Role = 77 },
	} {
		c := &command.Command{
			Writes: []*command.Version{{Key: []byte("a")}, {Key: []byte("b")}},
			State:  &command.State{Range: &wire.Descriptor{Replicas: []*wire.Replica{{Store: 1, Role: wire.Replica_LEARNER}}}},
		}
		change(c)
		_, err := Decode(raftlog.Entry{Data: command.Encode(c)})
		if want == "" {
			require.NoError(t, err)
		} else {
			require.True(t, api.HasCode(err, api.Code_REFUSED), want)
			require.ErrorContains(t, err, want)
		}
	}
}
