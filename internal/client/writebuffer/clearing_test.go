package writebuffer

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/kivane/kivo/internal/pb/metapb"
)

func TestSetGroupIDSurvivesOnlyIfEachWriterIsInTheGroup(t *testing.T) {
	newWrite := func(groups ...uint32) *metapb.AttributeChange {
		return &metapb.AttributeChange{ClearsPrivileges: true, RetainingGroups: &metapb.GroupSet{Ids: groups}}
	}
	setGroup := &metapb.AttributeChange{Gid: new(uint32(2))}
	for name, test := range map[string]struct {
		changes      []*metapb.AttributeChange
		expectedMode uint32
	}{
		"members":                {[]*metapb.AttributeChange{newWrite(1, 2), newWrite(3, 1)}, 0o2666},
		"first writer outside":   {[]*metapb.AttributeChange{newWrite(2), newWrite(1)}, 0o666},
		"last writer outside":    {[]*metapb.AttributeChange{newWrite(1), newWrite(2)}, 0o666},
		"member of each group":   {[]*metapb.AttributeChange{newWrite(1), setGroup, newWrite(2)}, 0o2666},
		"outside the next group": {[]*metapb.AttributeChange{setGroup, newWrite(1)}, 0o666},
		"later mode":             {[]*metapb.AttributeChange{newWrite(2), {Mode: new(uint32(0o2666))}}, 0o2666},
	} {
		var batch Batch
		for _, change := range test.changes {
			batch.SetAttributes(change)
		}
		var summary Summary
		summary.Add(&batch)
		assert.Equal(t, test.expectedMode, summary.Apply(&metapb.Attributes{Mode: 0o2666, Gid: 1}).Mode, name)
	}
}
