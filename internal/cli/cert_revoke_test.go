package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/pb/controlpb"
)

func TestSessionOfUnknownCertificateIsAwaitedUntilItsRenewal(t *testing.T) {
	revocation, build := &controlpb.Revocation{CertificateId: "1", Name: "web", CoversName: true}, &controlpb.ClientBuild{}
	isAwaited := func(id, name string, build *controlpb.ClientBuild, idleTime time.Duration) bool {
		record := &controlpb.SessionRecord{Opening: &controlpb.OpenCommand{Caller: &controlpb.Caller{CertificateId: id, CertificateName: []byte(name)}}}
		return mayBeRevoked(&controlpb.SessionStatus{Record: record, Build: build, IdleNanoseconds: int64(idleTime)}, revocation, time.Second)
	}
	assert.True(t, isAwaited("1", "web", build, 0))
	assert.True(t, isAwaited("2", "web", build, 2*time.Second))
	assert.True(t, isAwaited("", "", build, 2*time.Second))
	assert.True(t, isAwaited("", "", nil, 0), "a new leader has seen no renewal")
	assert.False(t, isAwaited("", "", build, 0))
	assert.False(t, isAwaited("2", "web", build, 0))
	assert.False(t, isAwaited("2", "other", nil, time.Minute))
}
