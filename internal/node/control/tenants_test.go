package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/pb/controlpb"
)

func TestSessionOfUnknownBuildDelaysATenant(t *testing.T) {
	newSession := func(state controlpb.SessionState, build *controlpb.ClientBuild) *controlpb.SessionStatus {
		return &controlpb.SessionStatus{Record: &controlpb.SessionRecord{State: state}, Build: build}
	}
	current, previous := &controlpb.ClientBuild{SupportedVersion: 4}, &controlpb.ClientBuild{SupportedVersion: 3}

	isComplete, err := checkSessionBuilds([]*controlpb.SessionStatus{newSession(stateLive, current), newSession(stateExpired, nil), newSession(stateClosed, previous)})
	require.NoError(t, err)
	require.True(t, isComplete)

	isComplete, err = checkSessionBuilds([]*controlpb.SessionStatus{newSession(stateLive, nil), newSession(stateLive, current)})
	require.NoError(t, err)
	require.False(t, isComplete)

	_, err = checkSessionBuilds([]*controlpb.SessionStatus{newSession(stateLive, nil), newSession(stateLive, previous)})
	require.ErrorContains(t, err, "cluster version 3")
}
