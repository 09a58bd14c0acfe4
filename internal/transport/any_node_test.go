package transport

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestCallAnyNode(t *testing.T) {
	type node struct {
		latency time.Duration
		code    codes.Code
	}
	var (
		fast        = node{time.Second, codes.OK}
		slow        = node{time.Minute, codes.OK}
		unavailable = node{time.Second, codes.Unavailable}
		denying     = node{time.Second, codes.PermissionDenied}
	)
	for name, test := range map[string]struct {
		nodes            []node
		hedgeDelay       time.Duration
		expectedTime     time.Duration
		expectedResponse node
		expectedFailures []node
	}{
		"a failure starts the next call":   {[]node{unavailable, fast}, time.Hour, 2 * time.Second, fast, nil},
		"a slow call is hedged":            {[]node{slow, fast}, 5 * time.Second, 6 * time.Second, fast, nil},
		"a hedged call can still succeed":  {[]node{slow, unavailable}, 5 * time.Second, time.Minute, slow, nil},
		"NoHedging waits for a slow call":  {[]node{slow, fast}, NoHedging, time.Minute, slow, nil},
		"a final code skips further nodes": {[]node{unavailable, denying, fast}, NoHedging, 2 * time.Second, node{}, []node{unavailable, denying}},
		"every node fails":                 {[]node{unavailable, unavailable}, 0, time.Second, node{}, []node{unavailable, unavailable}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				isFinal := func(code codes.Code) bool { return code == codes.PermissionDenied }
				response, failures := CallAnyNode(test.nodes, test.hedgeDelay, isFinal, func(called node) (node, error) {
					select {
					case <-time.After(called.latency):
					case <-t.Context().Done():
					}
					return called, status.Error(called.code, "injected")
				})
				require.Equal(t, test.expectedTime, time.Since(start))
				require.Equal(t, test.expectedResponse, response)
				require.Len(t, failures, len(test.expectedFailures))
				for index, expected := range test.expectedFailures {
					require.Equal(t, expected, failures[index].Node)
					require.Equal(t, expected.code, failures[index].Code())
				}
			})
		})
	}
}
