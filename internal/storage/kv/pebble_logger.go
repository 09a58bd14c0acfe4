package kv

import (
	"fmt"
	"log/slog"
)

// PebbleLogger implements pebble.Logger with slog.
type PebbleLogger struct {
	Logger *slog.Logger
	// OnFatal must not return, because Pebble would continue after the failure.
	OnFatal func(error)
}

func (adapter PebbleLogger) Infof(format string, arguments ...any) {
	adapter.Logger.Debug(fmt.Sprintf(format, arguments...))
}

func (adapter PebbleLogger) Errorf(format string, arguments ...any) {
	adapter.Logger.Error(fmt.Sprintf(format, arguments...))
}

func (adapter PebbleLogger) Fatalf(format string, arguments ...any) {
	adapter.OnFatal(fmt.Errorf(format, arguments...))
}
