package blob

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/kballard/go-shellquote"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

// processLimit is how long a credential_process may run.
const processLimit = 20 * time.Second

var errProcessHung = errors.New("the credential_process did not end in time")

// slowError tells a job that a node whose credential_process works may need a while to show that.
type slowError struct{ error }

func (e slowError) Unwrap() error          { return e.error }
func (slowError) TakesUpTo() time.Duration { return processLimit }

// runProcess asks a credential_process for a key. Its errors quote neither the arguments nor the output, which may be secret.
func runProcess(line string, limit time.Duration, mayAsk bool) (credentials.Value, error) {
	words, err := shellquote.Split(line)
	if err != nil || len(words) == 0 {
		return credentials.Value{}, errors.New("its credential_process is no whole command")
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	process := exec.CommandContext(ctx, words[0], words[1:]...)
	if !mayAsk {
		endWithChildren(process)
	}
	process.WaitDelay = time.Second // A child of the process may keep its output open.
	output, err := process.Output()
	if ctx.Err() != nil {
		return credentials.Value{}, errProcessHung
	}
	if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return credentials.Value{}, fmt.Errorf("its credential_process failed: %w", err)
	}
	value := credentials.Value{SignerType: credentials.SignatureV4}
	if json.Unmarshal(output, &value) != nil {
		return credentials.Value{}, errors.New("the output of its credential_process is not the JSON of a key")
	}
	return value, nil
}

// hasTerminal reports whether there may be a person whom a credential_process can ask.
func hasTerminal() bool {
	terminal, err := os.Open("/dev/tty")
	return err == nil && terminal.Close() == nil
}
