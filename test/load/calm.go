package load

import (
	"context"
	"runtime"
	"strings"
	"time"
)

// Calm tells a running Load that the cluster is healthy, and is left alone until Calm returns. The calls of the next
// stretch of time get more than bound as their deadline, and the checker holds them to bound. Calm returns once they have
// ended or overrun it. The load goes on meanwhile, since that may be what starves them.
func (l *Load) Calm(ctx context.Context, stretch, bound time.Duration) {
	defer l.recorder.Calm(bound)()
	l.patience.Store(int64(bound + bound/4))
	sleep(ctx, stretch)
	l.patience.Store(0)
	last := l.recorder.Time()
	for l.recorder.WaitsSince(last) && l.recorder.Time() <= last+bound && sleep(ctx, 20*time.Millisecond) {
		continue
	}
}

// callerName names the function that called its caller.
func callerName() string {
	pc, _, _, _ := runtime.Caller(2)
	name := runtime.FuncForPC(pc).Name()
	return name[strings.LastIndexByte(name, '/')+1:]
}
