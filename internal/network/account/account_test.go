package account

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

const (
	bookBytes   = 12 << 20
	answersRoom = bookBytes * 2 / 3
)

// caller is an account, and the other end of its connection.
type caller struct {
	*Account
	far net.Conn
}

func arrive(b *Book) caller {
	near, far := net.Pipe()
	return caller{b.Open(near), far}
}

func connect(t *testing.T, b *Book, s Standing) caller {
	c := arrive(b)
	require.True(t, c.Raise(s))
	return c
}

func (c caller) closed() bool {
	synctest.Wait()
	return c.far.SetDeadline(time.Time{}) != nil
}

// leaveUnread returns a caller for whom an answer waits.
func leaveUnread(t *testing.T, b *Book, s Standing, bytes int) caller {
	c := connect(t, b, s)
	c.Hold(Answer).Send(bytes)
	return c
}

func withBook(t *testing.T, places int, test func(*testing.T, *Book)) {
	bubble.Test(t, func(t *testing.T) {
		test(t, NewBook(Limits{Bytes: bookBytes, Places: func() int { return places }}, nil))
	})
}

func waitForMiB(t *testing.T, c caller, limit time.Duration) error {
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	defer cancel()
	return c.Hold(Answer).Wait(ctx, 1<<20)
}

func TestOnlyTheLargestDebtorIsClosedAndOnlyForAnother(t *testing.T) {
	withBook(t, 100, func(t *testing.T, b *Book) {
		small, large := leaveUnread(t, b, Client, answersRoom/4), leaveUnread(t, b, Client, answersRoom*3/4)
		time.Sleep(time.Hour)
		require.False(t, large.closed())
		require.NoError(t, waitForMiB(t, connect(t, b, Client), time.Second))
		require.True(t, large.closed())
		require.False(t, small.closed())
	})
}

func TestCallerThatKeepsReadingIsNotClosed(t *testing.T) {
	withBook(t, 100, func(t *testing.T, b *Book) {
		slow, other := leaveUnread(t, b, Client, answersRoom), connect(t, b, Client)
		go slow.Write(make([]byte, answersRoom)) //nolint:errcheck // It ends with the connection.
		for range 20 {
			require.ErrorIs(t, waitForMiB(t, other, patience-time.Second), errNoRoom)
			_, err := io.CopyN(io.Discard, slow.far, stepBytes)
			require.NoError(t, err)
		}
		require.NoError(t, waitForMiB(t, other, patience+time.Second))
		require.True(t, slow.closed())
	})
}

func TestAnswerThatIsPassedOverLosesItsConnection(t *testing.T) {
	withBook(t, 100, func(t *testing.T, b *Book) {
		choosy := leaveUnread(t, b, Client, stepBytes)
		choosy.Hold(Answer).Send(answersRoom)
		go io.Copy(io.Discard, choosy.far) //nolint:errcheck // It ends with the connection.
		var writer sync.WaitGroup
		writer.Go(func() {
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = choosy.Write(make([]byte, stepBytes))
			}
		})
		other := connect(t, b, Client)
		require.ErrorIs(t, waitForMiB(t, other, passedOver), errNoRoom)
		require.NoError(t, waitForMiB(t, other, 2*patience))
		writer.Wait()
	})
}

func TestAnswersThatCouldNotWaitStayWithinTheOverdraft(t *testing.T) {
	withBook(t, 1000, func(t *testing.T, b *Book) {
		oldest := leaveUnread(t, b, Client, 1<<20)
		for range 100 {
			time.Sleep(time.Millisecond)
			require.False(t, leaveUnread(t, b, Client, 1<<20).closed())
			require.LessOrEqual(t, b.Usage()[Client].Bytes, int64(overdraft*answersRoom))
		}
		require.True(t, oldest.closed())
	})
}

func TestClientsLeaveRoomForSmallAnswersOperatorsAndPeers(t *testing.T) {
	withBook(t, 100, func(t *testing.T, b *Book) {
		require.True(t, leaveUnread(t, b, Client, answersRoom).Full())
		require.False(t, connect(t, b, Client).Hold(Answer).Try(ownBytes+1))
		require.True(t, connect(t, b, Client).Hold(Answer).Try(ownBytes))
		require.True(t, connect(t, b, Operator).Hold(Answer).Try(512<<10))
		require.True(t, connect(t, b, Peer).Hold(Answer).Try(512<<10))
	})
}

func TestPeerIsNeverClosed(t *testing.T) {
	withBook(t, 100, func(t *testing.T, b *Book) {
		stalled := leaveUnread(t, b, Peer, 2*bookBytes)
		require.ErrorIs(t, waitForMiB(t, connect(t, b, Peer), 2*passedOver), errNoRoom)
		require.False(t, stalled.closed())
	})
}

func TestConnectionsTakeTurnsForRoom(t *testing.T) {
	withBook(t, 100, func(t *testing.T, b *Book) {
		all := connect(t, b, Client).Hold(Answer)
		require.True(t, all.Try(answersRoom))
		busy, modest := connect(t, b, Client), connect(t, b, Client)
		for range 10 {
			go waitForMiB(t, busy, time.Hour) //nolint:errcheck // Most never get their turn.
		}
		synctest.Wait()
		time.AfterFunc(time.Second, func() { all.Try(answersRoom - 2<<20) })
		require.NoError(t, waitForMiB(t, modest, 2*time.Second))
	})
}

func TestOpenCallsAreBoundedByTheirHeadersToo(t *testing.T) {
	admitted := func(values ...string) (calls int, err error) {
		c := connect(t, NewBook(Limits{Bytes: bookBytes}, nil), Client)
		for ; err == nil; calls++ {
			_, err = c.OpenCall(map[string][]string{"a": values})
		}
		return calls - 1, err
	}
	ordinary, err := admitted("ordinary")
	require.ErrorIs(t, err, errManyCalls)
	require.InEpsilon(t, bookBytes/3*4/5/CallBytes, ordinary, 0.02)
	calls, _ := admitted(strings.Repeat("v", 30<<10))
	require.Less(t, calls, ordinary/4)
	calls, err = admitted(slices.Repeat([]string{""}, MaxHeaders+1)...)
	require.Zero(t, calls)
	require.ErrorIs(t, err, ErrManyHeaders)
}

func TestCallerWithManyUnsentAnswersIsRefusedUntilItReadsOrIsClosed(t *testing.T) {
	withBook(t, 100, func(t *testing.T, b *Book) {
		c := connect(t, b, Client)
		var unsent []*Hold
		answer := func() error {
			call, err := c.OpenCall(nil)
			if err != nil {
				call.Release()
				return err
			}
			call.Send(CallBytes)
			unsent = append(unsent, call)
			return nil
		}
		for answer() == nil {
			require.Less(t, len(unsent)*CallBytes, bookBytes/3)
		}
		go io.Copy(io.Discard, c.far) //nolint:errcheck // It ends with the connection.
		for _, read := range unsent[:3] {
			time.Sleep(patience - time.Second)
			require.ErrorIs(t, answer(), errManyCalls)
			time.Sleep(2 * sweepEvery)
			_, err := c.Write(make([]byte, stepBytes))
			require.NoError(t, err)
			read.Release()
			require.NoError(t, answer())
		}
		time.Sleep(patience)
		require.ErrorIs(t, answer(), errManyCalls)
		time.Sleep(sweepEvery)
		require.True(t, c.closed())
	})
}

func TestClientsLeavePlacesForOperatorsAndPeers(t *testing.T) {
	const places = 64
	withBook(t, places, func(t *testing.T, b *Book) {
		working := connect(t, b, Client)
		_, err := working.OpenCall(nil)
		require.NoError(t, err)
		for range places - places/keptShare - 1 {
			connect(t, b, Client)
		}
		require.False(t, arrive(b).Raise(Client), "none has been idle for long")
		operator := connect(t, b, Operator)
		for range places / 2 {
			time.Sleep(time.Millisecond)
			connect(t, b, Peer)
		}
		time.Sleep(patience)
		connect(t, b, Client)
		for range 2 * places {
			arrive(b)
		}
		require.False(t, working.closed() || operator.closed())
		require.Equal(t, places/2, b.Usage()[Peer].Connections)
		require.Equal(t, places, b.count(Arriving, Stranger, Operator, Client, Peer))
	})
}

func TestEverythingIsGivenBackInAnyOrder(t *testing.T) {
	withBook(t, 16, func(t *testing.T, b *Book) {
		var callers sync.WaitGroup
		for i := range uint64(200) {
			c := arrive(b)
			c.Raise(Operator)
			defer c.Close()
			for j := range uint64(3) {
				callers.Go(func() { useAtRandom(t, c, rand.New(rand.NewPCG(i, j))) })
			}
			time.Sleep(5 * time.Second)
		}
		callers.Wait()
		for standing, usage := range b.Usage() {
			require.Zero(t, usage.Bytes, Standing(standing))
		}
	})
}

func useAtRandom(t *testing.T, c caller, random *rand.Rand) {
	hold := c.Hold(Answer)
	defer hold.Release()
	for range 20 {
		bytes, pause := random.IntN(2<<20), time.Duration(random.IntN(5000))*time.Millisecond
		ctx, cancel := context.WithTimeout(t.Context(), pause)
		switch random.IntN(20) {
		case 0:
			c.Raise(Standing(random.IntN(int(Standings))))
		case 1, 2, 3:
			hold.Send(bytes)
		case 4, 5, 6:
			hold.Try(bytes)
		default:
			_ = hold.Wait(ctx, bytes) // Either outcome will do.
		}
		<-ctx.Done()
		cancel()
	}
}

func TestTheIdlestOfManyLosesItsPlace(t *testing.T) {
	withBook(t, 10*MaxStrangers, func(t *testing.T, b *Book) {
		var callers []caller
		for range MaxStrangers + 100 {
			time.Sleep(time.Millisecond)
			callers = append(callers, connect(t, b, Stranger))
		}
		for i, c := range callers {
			require.Equal(t, i < 100, c.closed(), i)
		}
		for _, c := range callers[100 : 100+2*sampled] {
			_, err := c.OpenCall(nil)
			require.NoError(t, err)
		}
		time.Sleep(sweepEvery)
		connect(t, b, Stranger)
		require.True(t, callers[100+2*sampled].closed())
	})
}
