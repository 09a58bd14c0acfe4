package raftgroup

import (
	"context"
	"fmt"
	"log/slog"
)

func logFormatted(logger *slog.Logger, level slog.Level, format string, arguments []any) {
	if logger.Enabled(context.Background(), level) {
		logger.Log(context.Background(), level, fmt.Sprintf(format, arguments...))
	}
}

// raftLogger implements raft.Logger. Raft reports each step of an election, so
// everything below an error is a debug message; replicas log the outcomes.
type raftLogger struct{ logger *slog.Logger }

func (logger raftLogger) Debugf(format string, arguments ...any) {
	logFormatted(logger.logger, slog.LevelDebug-1, format, arguments)
}

func (logger raftLogger) Infof(format string, arguments ...any) {
	logFormatted(logger.logger, slog.LevelDebug, format, arguments)
}

func (logger raftLogger) Errorf(format string, arguments ...any) {
	logFormatted(logger.logger, slog.LevelError, format, arguments)
}

func (logger raftLogger) Warningf(format string, arguments ...any) {
	logger.Infof(format, arguments...)
}
func (logger raftLogger) Fatalf(format string, arguments ...any) { logger.Panicf(format, arguments...) }
func (raftLogger) Panicf(format string, arguments ...any)        { panic(fmt.Sprintf(format, arguments...)) }
func (logger raftLogger) Debug(arguments ...any)                 { logger.Debugf("%s", fmt.Sprint(arguments...)) }
func (logger raftLogger) Info(arguments ...any)                  { logger.Infof("%s", fmt.Sprint(arguments...)) }
func (logger raftLogger) Warning(arguments ...any)               { logger.Info(arguments...) }
func (logger raftLogger) Error(arguments ...any)                 { logger.Errorf("%s", fmt.Sprint(arguments...)) }
func (logger raftLogger) Fatal(arguments ...any)                 { logger.Panic(arguments...) }
func (raftLogger) Panic(arguments ...any)                        { panic(fmt.Sprint(arguments...)) }
