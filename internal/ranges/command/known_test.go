package command

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// U2: a field that is added later must not let unknown ones pass inside it.
func TestRoutineLooksIntoEveryNestedMessage(t *testing.T) {
	fields := (&Command{}).ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		field, c := fields.Get(i), &Command{}
		require.Nil(t, field.Enum(), field.Name())
		switch {
		case field.Message() == nil:
			continue
		case field.IsList():
			element := c.ProtoReflect().Mutable(field).List().AppendMutable().Message()
			for inner, j := field.Message().Fields(), 0; j < inner.Len(); j++ {
				require.True(t, inner.Get(j).Message() == nil && inner.Get(j).Enum() == nil, inner.Get(j).FullName())
			}
			require.True(t, c.Routine())
			element.SetUnknown([]byte{0xf8, 0x7f, 1})
		default:
			c.ProtoReflect().Mutable(field)
		}
		require.False(t, c.Routine(), field.Name())
	}
}
