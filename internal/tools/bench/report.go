package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// String formats a table of the totals and a summary.
func (r *Result) String() string {
	var text strings.Builder
	rows := []string{"OPERATION\tREGION\tCOUNT\tFLOOR ms\tP50 ms\tP99 ms\tP99.9 ms\tMAX ms\tP50/FLOOR\tP99/FLOOR"}
	for _, series := range r.Totals {
		floorText, ratios := "-", "-\t-"
		if floor := series.FloorMilliseconds; floor > 0 {
			floorText, ratios = fmt.Sprint(floor), fmt.Sprintf("%.2f\t%.2f", series.P50Milliseconds/floor, series.P99Milliseconds/floor)
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%d\t%s\t%.2f\t%.2f\t%.2f\t%.2f\t%s", series.Operation, series.Region, series.Count,
			floorText, series.P50Milliseconds, series.P99Milliseconds, series.P999Milliseconds, series.MaxMilliseconds, ratios))
	}
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, strings.Join(rows, "\n")) // A strings.Builder returns no errors.
	_ = table.Flush()
	fmt.Fprintf(&text, "\n%s: %d clients offered %.0f requests/s for %v s\n", r.Workload, r.ClientCount, r.OfferedRate, r.DurationSeconds)
	fmt.Fprintf(&text, "completed: %.0f operations/s, %.0f durable mutations/s, %.1f MB/s written\n", float64(r.CompletedCount)/r.DurationSeconds,
		float64(r.MutationCount)/r.DurationSeconds, float64(r.WrittenByteCount)/1e6/r.DurationSeconds)
	r.formatCounters(&text)
	if r.DepartureCount > 0 {
		fmt.Fprintf(&text, "client processes replaced: %d, %d of them by SIGKILL\n", r.DepartureCount, r.KillCount)
	}
	fmt.Fprintf(&text, "read back: %d changes; wrong answers: %d; errors: %d; never started: %d\n", r.AuditedCount, r.WrongAnswerCount, r.ErrorCount, r.MissedCount)
	for _, message := range r.Failures {
		fmt.Fprintf(&text, "  %s\n", message)
	}
	return text.String()
}

// GetServerRates returns the requests per second that reached the nodes, by kind. The rest were cache hits.
func (r *Result) GetServerRates() map[string]float64 {
	rates := make(map[string]float64)
	for name, count := range r.NodeCounters {
		if kind, isRequest := strings.CutPrefix(name, requestMetric+":"); isRequest {
			rates[kind] = count / r.DurationSeconds
		}
	}
	return rates
}

func (r *Result) formatCounters(text *strings.Builder) {
	rates := r.GetServerRates()
	for _, kind := range slices.Sorted(maps.Keys(rates)) {
		fmt.Fprintf(text, "reached the servers: %.0f %s/s\n", rates[kind], kind)
	}
	if nodes := r.NodeCounters; len(nodes) > 0 {
		fmt.Fprintf(text, "takeovers: %.0f; expired sessions: %.0f; shed requests: %.0f\n",
			nodes["kivo_shard_takeovers_total"], nodes["kivo_session_expiries_total"], nodes["kivo_shard_shed_requests_total"])
	}
	if len(r.MountCounters) > 0 {
		const revalidations = "kivo_client_revalidations_total"
		fmt.Fprintf(text, "revalidation requests: %.0f, at most %.0f from one mount\n", r.MountCounters[revalidations], r.MaxMountCounters[revalidations])
	}
}
