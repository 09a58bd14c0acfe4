package router

import (
	"github.com/kivane/kivo/internal/pb/controlpb"
	"github.com/kivane/kivo/internal/volume"
)

// openInodeReporter answers collection rounds, with one page of the open inodes in each renewal.
type openInodeReporter struct {
	// listOpenInodes may be nil.
	listOpenInodes func() []volume.InodeID
	// remaining holds the inodes that have yet to be reported in round.
	round     uint64
	remaining []volume.InodeID
}

// buildNextReport takes the round that the last renewal's response awaits, and returns nil if that is 0.
func (reporter *openInodeReporter) buildNextReport(round uint64) *controlpb.OpenInodeReport {
	if round != reporter.round {
		reporter.round, reporter.remaining = round, nil
		if round != 0 && reporter.listOpenInodes != nil {
			reporter.remaining = reporter.listOpenInodes()
		}
	}
	if round == 0 {
		return nil
	}
	count := min(len(reporter.remaining), controlpb.MaxReportedInodeCount)
	report := &controlpb.OpenInodeReport{Round: round, HasMore: count < len(reporter.remaining)}
	for _, inode := range reporter.remaining[:count] {
		report.Inodes = append(report.Inodes, uint64(inode))
	}
	reporter.remaining = reporter.remaining[count:]
	return report
}
