package cli

import (
	"io"
	"strconv"
	"text/tabwriter"
)

// newTable returns a writer that aligns tab-separated columns when it is flushed.
func newTable(output io.Writer) *tabwriter.Writer {
	return tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
}

// escapeText writes control characters and invalid UTF-8 as Go escapes.
func escapeText(text []byte) string {
	quoted := strconv.Quote(string(text))
	return quoted[1 : len(quoted)-1]
}
