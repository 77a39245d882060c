package simulate_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/network/socket/sockettest"
	"github.com/tallowmere/waybill/test/bubble"
	"github.com/tallowmere/waybill/test/short"
	"github.com/tallowmere/waybill/test/simulate"
)

func TestMain(m *testing.M) {
	if !short.SkipsPackage() {
		simulate.Main(m, "TestVerdictsReachTheCaller")
	}
}

func TestTimeAndNetworkAreSimulated(t *testing.T) {
	t.Parallel()
	require.Greater(t, time.Now().Year(), 2025)
	server := sockettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(5 * time.Minute)
		_, _ = io.WriteString(w, "late")
	}))
	t.Run("subtest", func(t *testing.T) {
		began := time.Now()
		reply, err := http.Get(server.URL)
		require.NoError(t, err)
		require.NoError(t, reply.Body.Close())
		require.InDelta(t, 5*time.Minute, time.Since(began), float64(10*time.Millisecond))
	})
	server.Close()
	_, err := socket.Dial(t.Context(), server.Listener.Addr().String())
	require.ErrorIs(t, err, syscall.ECONNREFUSED)
}

// TestSubject ends in the way that TestVerdictsReachTheCaller asks for.
func TestSubject(t *testing.T) {
	switch os.Getenv("SUBJECT") {
	case "subtest":
		t.Run("inner", func(t *testing.T) { t.Parallel(); t.Error("the subtest's failure") })
	case "panic":
		go panic("the goroutine's panic")
		time.Sleep(time.Second)
	case "bubble":
		bubble.Test(t, func(t *testing.T) { t.Errorf("a bubble of its own in %d", time.Now().Year()) })
	case "hang":
		<-t.Context().Done()
	case "socket":
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		_, _ = listener.Accept()
	case "spin":
		for began := time.Now(); time.Since(began) == 0; {
			continue
		}
	}
}

func TestVerdictsReachTheCaller(t *testing.T) {
	for subject, want := range map[string]string{
		"subtest": "the subtest's failure", "panic": "the goroutine's panic", "bubble": "a bubble of its own in 2000",
		"hang": "test timed out", "socket": "Accept.*time stands still", "spin": "time stands still",
	} {
		t.Run(subject, func(t *testing.T) {
			cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=TestSubject")
			if subject == "socket" || subject == "spin" {
				cmd.Args = append(cmd.Args, "-standstill=300ms")
			}
			cmd.Env = append(os.Environ(), "SUBJECT="+subject, "WAYBILL_ONLY_REAL_TIME=")
			output, err := cmd.CombinedOutput()
			require.Error(t, err)
			require.Regexp(t, "(?s)--- FAIL: TestSubject.*"+want, string(output))
		})
	}
}
