package main

import (
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"

	"github.com/kivane/kivo/internal/testing/simulation/virtual"
)

// trace prints one line with the true time and the calling process. It must not affect the run.
func (run *scenario) trace(format string, arguments ...any) {
	if run.isTraced {
		fmt.Fprintf(os.Stderr, "%10.6f %-14s %s\n", virtual.GetElapsed().Seconds(), virtual.GetProcess().Name, fmt.Sprintf(format, arguments...))
	}
}

// newLogger returns a logger into the trace. It formats its records even without one, since that can run code of the product.
func (run *scenario) newLogger() *slog.Logger {
	omitTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(logWriter{run}, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: omitTime}))
}

type logWriter struct{ run *scenario }

func (writer logWriter) Write(line []byte) (int, error) {
	text, process := strings.TrimSuffix(string(line), "\n"), virtual.GetProcess()
	writer.run.trace("%s", text)
	// A node repairs some faults that only a bug can cause here, such as a replica that differs. A client logs lost writes.
	if strings.HasPrefix(text, "level=ERROR") && slices.ContainsFunc(writer.run.nodes, func(node *nodeMachine) bool { return node.process == process }) {
		writer.run.reportViolation("%s logged %s", process.Name, text)
	}
	return len(line), nil
}
