package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kivane/kivo/internal/pb/metapb"
)

// delayTolerance covers the time in which a change reaches another region's replica, and the skew of two nodes' answers.
const delayTolerance = 500 * time.Millisecond

// clientLoad has the rates per second that a client has reported for the last 2 s.
type clientLoad struct {
	Reads        float32 `json:"reads_per_second"`
	Writes       float32 `json:"writes_per_second"`
	ReadBytes    float32 `json:"read_bytes_per_second"`
	WrittenBytes float32 `json:"written_bytes_per_second"`
}

type topClient struct {
	sessionClient
	Certificate string `json:"certificate"`
	// Load is absent for a client that reports none.
	Load *clientLoad `json:"load"`
}

func (row topClient) getRequestRate() float32 {
	load := cmp.Or(row.Load, &clientLoad{})
	return load.Reads + load.Writes
}

// findAwaitedSession returns the session of the longest recall that lies within request, in its shard, and explains at least half
// of its duration. A recall on the request's own path comes first. The result is 0 if there is none.
func findAwaitedSession(request *metapb.SlowRequest, delays []*metapb.ClientDelay) (session uint64) {
	var bestScore time.Duration
	for _, delay := range delays {
		overlap := min(request.AgeNanoseconds+request.DurationNanoseconds, delay.AgeNanoseconds+delay.DurationNanoseconds) -
			max(request.AgeNanoseconds, delay.AgeNanoseconds)
		endsInTime := delay.AgeNanoseconds+int64(delayTolerance) >= request.AgeNanoseconds
		if delay.Shard != request.Shard || delay.Session == request.Session || !endsInTime || 2*overlap < request.DurationNanoseconds {
			continue
		}
		score := time.Duration(overlap)
		if slices.Equal(delay.Path, request.Path) {
			score += time.Hour
		}
		if score > bestScore {
			session, bestScore = delay.Session, score
		}
	}
	return session
}

// addClients lists the clients by their request rates, and names the mounts that requests have waited for.
func (report *topReport) addClients(ctx context.Context, global *globalOptions) error {
	return callSessionAdmin(ctx, global, sessionQueryTimeout, func(ctx context.Context, admin sessionAdmin) error {
		rows, err := admin.listSessionRows(ctx)
		report.Clients = []topClient{}
		for _, row := range rows {
			report.Clients = append(report.Clients, topClient{row.sessionClient, row.Certificate, row.load})
			for index, request := range report.Requests {
				if request.AwaitedSession == row.Session {
					report.Requests[index].AwaitedMount = row.Mount
				}
			}
		}
		slices.SortStableFunc(report.Clients, func(left, right topClient) int { return cmp.Compare(right.getRequestRate(), left.getRequestRate()) })
		return err
	})
}

func printClients(table io.Writer, clients []topClient) {
	fmt.Fprintln(table, "READS/S\tWRITES/S\tREAD/S\tWRITTEN/S\tSESSION\tREGION\tCERTIFICATE\tMOUNT")
	for _, row := range clients {
		rates := "-\t-\t-\t-"
		if load := row.Load; load != nil {
			rates = fmt.Sprintf("%.1f\t%.1f\t%s\t%s", load.Reads, load.Writes, humanize.IBytes(uint64(load.ReadBytes)), humanize.IBytes(uint64(load.WrittenBytes)))
		}
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", rates, row.Session, row.Region, cmp.Or(row.Certificate, "unknown"), row.Mount)
	}
}

func (row topRequest) formatAwaitedClient() string {
	switch {
	case row.AwaitedSession == 0:
		return "-"
	case row.AwaitedMount == "":
		return fmt.Sprintf("session %d", row.AwaitedSession)
	}
	return fmt.Sprintf("%s (session %d)", row.AwaitedMount, row.AwaitedSession)
}
