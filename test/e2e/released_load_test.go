//go:build released

package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
)

// runProgram adds to two accounts at a time with another program's command line. It sends each transaction twice, under one ID.
func (l *restartLoad) runProgram(ctx context.Context, program, endpoints string) error {
	for !l.stop.Load() {
		first, id := rand.N(accounts/2), fmt.Sprint("load-", rand.Uint64())
		txn := fmt.Sprintf(`{"then":[{"add":{"key":%q,"delta":1}},{"add":{"key":%q,"delta":1}}]}`, account(first), account(first+1+rand.N(accounts/2)))
		for range 2 {
			cmd := exec.CommandContext(ctx, program, "txn", "--id", id, "--endpoints", endpoints)
			cmd.Stdin = strings.NewReader(txn)
			if output, err := cmd.CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
		}
		l.committed.Add(1)
	}
	return nil
}
