package history

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLastRecordOfAnOperationWins(t *testing.T) {
	directory := t.TempDir()
	writer, err := CreateWriter(directory, "worker")
	require.NoError(t, err)
	completed := &Operation{ID: 2, Start: 5, End: 6, Outcome: Completed, Result: Result{Values: []Value{1 << 60}}}
	pending := &Operation{ID: 3, Start: 4, Outcome: Pending}
	fault := &Fault{Kind: "kill-node", Start: 1, End: 2}
	for _, operation := range []*Operation{{ID: 2, Start: 5, Outcome: Pending}, pending, completed} {
		require.NoError(t, writer.WriteOperation(operation))
	}
	require.NoError(t, writer.WriteFault(fault))
	require.NoError(t, writer.Close())

	loaded, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, &History{Operations: []*Operation{pending, completed}, Faults: []*Fault{fault}}, loaded)
	_, err = Load(directory, directory)
	require.ErrorContains(t, err, "is in two files")
}

func FuzzDecode(f *testing.F) {
	f.Add("{\"version\":1}\n{\"operation\":{\"id\":2}}\n{\"fault\":{}}\n")
	f.Add("{\"version\":1}\nnull\n")
	f.Fuzz(func(t *testing.T, text string) {
		var decoded History
		if decoded.decode(strings.NewReader(text)) == nil {
			require.NotContains(t, decoded.Operations, (*Operation)(nil))
			require.NotContains(t, decoded.Faults, (*Fault)(nil))
		}
	})
}
