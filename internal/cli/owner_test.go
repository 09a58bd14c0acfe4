package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func TestOwnerShowsWhichRegionsRetainAPath(t *testing.T) {
	regions := []string{"east", "west", "europe"}
	retention := &metapb.Retention{Region: 2, UnixNanoseconds: time.Date(2027, 1, 8, 8, 30, 0, 0, time.UTC).UnixNano()}
	report := newOwnerReport(&metapb.Owner{
		Location: &metapb.Location{Retentions: []*metapb.Retention{retention}}, RetentionPaths: [][]byte{[]byte("/site")},
	}, regions)
	var output strings.Builder
	command := &cobra.Command{}
	command.SetOut(&output)
	require.NoError(t, printOwner(command, report, regions))
	require.Regexp(t, `Retained: +europe, for the entries of /site since 2027-01-08T08:30:00Z: its reads outweigh`, output.String())

	encoded, err := json.Marshal(report)
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"retained_by":[{"region":"europe","path":"/site","recursive":false,"reason":"its reads outweigh`)
	encoded, err = json.Marshal(newOwnerReport(&metapb.Owner{}, regions))
	require.NoError(t, err)
	require.Contains(t, string(encoded), `"retained_by":[]`)
	require.Len(t, retentionReasons, len(metapb.RetentionReason_name))
}
