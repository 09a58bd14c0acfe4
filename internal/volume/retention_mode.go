package volume

import "fmt"

// RetentionMode selects when a node's replicas retain subtree leases. It affects speed only. The zero value is RetentionAuto.
type RetentionMode string

const (
	// RetentionAuto retains a subtree while that saves more time than it costs.
	RetentionAuto RetentionMode = "auto"
	// RetentionOff retains nothing, so a region's loss stalls only the writers of what it owns or has cached.
	// It is not the default because each lookup in a written directory then crosses the WAN (journal/retained-leases.md).
	RetentionOff RetentionMode = "off"
	// RetentionChurn retains at the first read and returns within a second. It is slow, and meant for `kivo verify`.
	RetentionChurn RetentionMode = "churn"
)

// Validate returns an error if the mode is unknown.
func (mode RetentionMode) Validate() error {
	switch mode {
	case "", RetentionAuto, RetentionOff, RetentionChurn:
		return nil
	default:
		return fmt.Errorf("lease_retention is %q: expected %s, %s or %s", string(mode), RetentionAuto, RetentionOff, RetentionChurn)
	}
}
