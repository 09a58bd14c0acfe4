package lease

import "time"

// minResponsiveTerm is less than what remains of the term of a client that sends its heartbeats and acknowledges its recalls.
const minResponsiveTerm = 1250 * time.Millisecond

// HasUnresponsiveHolder reports whether a recall might last until a holder's term runs out, as far as is known at now.
func (table *Subleases) HasUnresponsiveHolder(now time.Time) bool {
	for _, holder := range table.holders {
		if !holder.isExpired(now) && (holder.isDisconnected || holder.getRemainingTerm(now) < minResponsiveTerm) {
			return true
		}
	}
	return false
}

func (current *term) getRemainingTerm(now time.Time) time.Duration {
	current.mu.Lock()
	defer current.mu.Unlock()
	return current.expiry.Sub(now)
}
