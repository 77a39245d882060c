package panics

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPanicReachesAWaiterThatPassesOverErrors(t *testing.T) {
	err := Catch(func() error {
		outer, ctx := WithContext(t.Context())
		outer.Go(func() error {
			<-ctx.Done()
			return ctx.Err()
		})
		outer.Go(func() error {
			var inner Group
			inner.SetLimit(1)
			inner.Go(func() error { return errors.New("an earlier failure") })
			inner.Go(buggy)
			_ = inner.Wait()
			return nil
		})
		_ = outer.Wait()
		return nil
	})
	caught, _ := errors.AsType[*Panic](err)
	require.ErrorContains(t, err, "planted")
	require.Contains(t, string(caught.stack), "buggy")
}

func buggy() error { panic("planted") }
