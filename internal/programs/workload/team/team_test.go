package team

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// together runs three members, and returns their errors.
func together(t *testing.T, member func(context.Context, *Team) error) []error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	errs := make([]error, 3)
	var members sync.WaitGroup
	for i := range errs {
		members.Go(func() {
			team, ctx, err := Join(t.Context(), Config{Address: listener.Addr().String(), Index: i, Size: len(errs)})
			if err == nil {
				err = member(ctx, team)
				team.Leave(err)
			}
			errs[i] = err
		})
	}
	members.Wait()
	return errs
}

func TestEveryMemberGetsEveryValue(t *testing.T) {
	require.NoError(t, errors.Join(together(t, func(ctx context.Context, team *Team) error {
		for round := range 50 {
			all, err := Gather(ctx, team, make([]int, team.Index+round))
			if err != nil {
				return err
			}
			assert.Equal(t, []int{round, round + 1, round + 2}, []int{len(all[0]), len(all[1]), len(all[2])})
		}
		worker, err := Once(ctx, team, func() (int, error) { return 10 + team.Index, nil })
		assert.Equal(t, 10, worker)
		return err
	})...))
}

func TestEveryMemberGetsTheFoldOfLargeValues(t *testing.T) {
	part := func(member int) string { return strings.Repeat(strconv.Itoa(member), pieceBytes*member+1) }
	require.NoError(t, errors.Join(together(t, func(ctx context.Context, team *Team) error {
		sum, err := Fold(ctx, team, part(team.Index), func(sum, next string) string { return sum + next })
		assert.True(t, sum == part(0)+part(1)+part(2))
		all, gatherErr := Gather(ctx, team, part(team.Index))
		assert.True(t, slices.Equal([]string{part(0), part(1), part(2)}, all))
		return errors.Join(err, gatherErr)
	})...))
}

func TestAMeshGivesEachMemberItsOwnValuesUntilOneCloses(t *testing.T) {
	require.NoError(t, errors.Join(together(t, func(ctx context.Context, team *Team) error {
		mesh, err := Connect(ctx, team)
		if err != nil {
			return err
		}
		defer mesh.Close()
		for me, round := team.Index, 0; round < 50; round++ {
			in, err := Swap(mesh, [][3]int{{round, me, 0}, {round, me, 1}, {round, me, 2}})
			assert.NoError(t, err)
			assert.Equal(t, [][3]int{{round, 0, me}, {round, 1, me}, {round, 2, me}}, in)
		}
		if team.Index > 0 {
			_, err := Swap(mesh, make([][3]int, 3))
			assert.Error(t, err)
		}
		return nil
	})...))
}

func TestOneMembersFailureEndsTheBusyOthers(t *testing.T) {
	errs := together(t, func(ctx context.Context, team *Team) error {
		if team.Index == 2 {
			return errors.New("no disk")
		}
		<-ctx.Done()
		return context.Cause(ctx)
	})
	for _, err := range errs {
		require.ErrorContains(t, err, "no disk")
	}
}

func TestMeetingBeyondLoopbackNeedsInsecure(t *testing.T) {
	_, _, err := Join(t.Context(), Config{Address: "0.0.0.0:0", Size: 2})
	require.ErrorContains(t, err, "--insecure")
}
