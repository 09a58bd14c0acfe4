package namespace_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kivane/kivo/internal/client/writebuffer"
	"github.com/kivane/kivo/internal/pb/metapb"
	"github.com/kivane/kivo/internal/shard/shardstate/namespace"
)

func TestWriteKeepsOnlyARecentChangeTimeThatWasShown(t *testing.T) {
	for name, test := range map[string]struct {
		fileAge, changeAge time.Duration
		isShown, isKept    bool
	}{
		"recent":             {time.Second, 250 * time.Millisecond, true, true},
		"not shown":          {time.Second, time.Millisecond, false, false},
		"old":                {time.Second, 251 * time.Millisecond, true, false},
		"same as the file's": {time.Millisecond, time.Millisecond, true, false},
		"before the file's":  {time.Millisecond, 2 * time.Millisecond, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				f.requireErrno(0, f.write(writer, newCreate(10, "name", "x")))
				time.Sleep(test.fileAge)
				changeTime, expected := time.Now().Add(-test.changeAge), time.Now()
				if test.isKept {
					expected = changeTime
				}
				f.requireErrno(0, f.write(writer, &metapb.Write{
					Inode: 10, TruncateSize: new(uint64), IsChangeTimeShown: test.isShown,
					Attributes: &metapb.AttributeChange{ChangeTime: writebuffer.EncodeTime(changeTime)},
				}))
				attributes, _ := namespace.GetAttributes(f.GetStore(0), 10)
				require.Equal(t, expected.UnixNano(), attributes.ChangeTime.Seconds*1e9+int64(attributes.ChangeTime.Nanoseconds))
			})
		})
	}
}
