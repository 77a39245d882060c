//go:build unix

package blob

import (
	"context"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

func TestCredentialProcessMayBeQuotedOrHaveNoArgument(t *testing.T) {
	dir := t.TempDir()
	for name, line := range map[string]string{"plain": dir + "/plain", "a b": `"` + dir + `/a b"`, "c d": `"` + dir + `/c d" --role "x y"`} {
		const script = "#!/bin/sh\n" + `echo '{"Version":1,"AccessKeyId":"own","SecretAccessKey":"made-up"}'`
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(script), 0o700))
		signature, err := signerWith(t, "", "[default]\ncredential_process = "+line+"\n")
		require.NoError(t, err, line)
		require.Contains(t, signature, "=own/")
	}
}

func TestCredentialProcessThatHangsIsEnded(t *testing.T) {
	_, err := runProcess("sleep 600", time.Millisecond, true)
	require.ErrorIs(t, err, errProcessHung)
}

func TestCredentialProcessThatIsEndedLeavesNoChild(t *testing.T) {
	ctx, end := context.WithCancel(t.Context())
	defer end()
	process := exec.CommandContext(ctx, "sh", "-c", "sleep 60 & echo; wait")
	endWithChildren(process)
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	began := time.Now()
	end()
	_, err = io.ReadAll(output) // The child has the pipe too.
	require.NoError(t, err)
	require.Less(t, time.Since(began), 50*time.Second)
	require.Error(t, process.Wait())
}

// hungSource gives its key only once it is let go.
type hungSource struct {
	credentials.Static
	asked func()
	letGo <-chan struct{}
}

func (s *hungSource) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	s.asked()
	<-s.letGo
	return credentials.Value{AccessKeyID: "own", SecretAccessKey: "made-up", SignerType: credentials.SignatureV4}, nil
}

func TestRequestEndsWithItsContextWhileCredentialsAreFetched(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	hung, letGo := context.WithTimeout(t.Context(), 30*time.Second)
	store := storeAt(t, mock(t, func(http.ResponseWriter, *http.Request) {}), false, &hungSource{asked: cancel, letGo: hung.Done()})
	require.Error(t, store.Put(ctx, "x", nil))
	later, stop := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer stop()
	require.Error(t, store.Put(later, "x", nil))
	require.NoError(t, hung.Err())
	letGo()
	require.NoError(t, store.Put(t.Context(), "x", nil))
}
