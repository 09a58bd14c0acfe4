package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/client"
)

func TestWatchPrintsOneLineForEachEvent(t *testing.T) {
	name := escapeText([]byte("a\t\n\xff<"))
	for isJSON, expected := range map[bool]string{
		false: "renamed\t" + `a\t\n\xff</` + "\told/\ngap\n",
		true: `{"event":"ready","cursor":"1"}
{"event":"renamed","name":"a\\t\\n\\xff<","old_name":"old","directory":true,"cursor":"2"}
{"event":"gap","cursor":"3"}
{"event":"progress","cursor":"4"}
`,
	} {
		var output strings.Builder
		command := &cobra.Command{}
		command.SetOut(&output)
		command.SetErr(t.Output())
		printLine := newLinePrinter(command, "spool", isJSON)
		for _, line := range []watchLine{
			{Event: eventReady, Cursor: "1"}, {client.EventRenamed, name, "old", true, "2"}, {Event: client.EventGap, Cursor: "3"}, {Event: eventProgress, Cursor: "4"},
		} {
			require.NoError(t, printLine(line))
		}
		require.Equal(t, expected, output.String())
	}
}
