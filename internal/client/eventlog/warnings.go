package eventlog

import (
	"context"
	"log/slog"
	"slices"
	"strings"
)

// Warnings returns a handler that makes an event of each warning and error, so no fault that a node logs needs code of its own.
func (l *Log) Warnings() slog.Handler { return warnings{log: l} }

type warnings struct {
	log   *Log
	attrs []slog.Attr
}

func (warnings) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

func (w warnings) WithGroup(string) slog.Handler { return w }

func (w warnings) WithAttrs(attrs []slog.Attr) slog.Handler {
	return warnings{w.log, slices.Concat(w.attrs, attrs)}
}

func (w warnings) Handle(_ context.Context, r slog.Record) error {
	parts := []string{r.Message}
	r = r.Clone()
	r.AddAttrs(w.attrs...)
	for attr := range r.Attrs {
		parts = append(parts, attr.String())
	}
	w.log.Count(Node, "", r.Message, strings.Join(parts, "; "))
	return nil
}
