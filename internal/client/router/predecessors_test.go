package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/volume"
)

func TestShardGetsNoRequestBeforeItHasFencedThePredecessor(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.locked(func() { f.refusesFence = true })
		f.router.Session().end(errExpired)
		time.Sleep(time.Second)
		session, replies := f.router.Session(), make(chan Reply, 1)
		submitOperation(t, session, 0, replies)
		_, err := session.Call(t.Context(), &metapb.Request{Shard: 1}, nil)
		require.NoError(t, err)
		time.Sleep(2 * volume.SessionTerm)
		require.Empty(t, replies)

		f.locked(func() { f.refusesFence = false })
		require.NoError(t, (<-replies).Err)
	})
}
