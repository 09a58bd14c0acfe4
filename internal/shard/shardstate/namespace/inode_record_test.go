package namespace

import (
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

// A new field of InodeRecord or Attributes that holds a pointer fails this test until clone copies it, or it is listed as immutable.
func TestCloneOfInodeSharesOnlyImmutableFields(t *testing.T) {
	immutableFields := []string{"Layers", "AccessTime", "ModifyTime", "ChangeTime", "SymlinkTarget"}
	record := allocateInode()
	for _, message := range []any{&record.InodeRecord, record.Attributes} {
		for field, value := range reflect.ValueOf(message).Elem().Fields() {
			switch {
			case !field.IsExported() || !value.IsZero():
			case value.Kind() == reflect.Pointer:
				value.Set(reflect.New(field.Type.Elem()))
			case value.Kind() == reflect.Slice:
				if value.Set(reflect.MakeSlice(field.Type, 1, 1)); field.Type.Elem().Kind() == reflect.Pointer {
					value.Index(0).Set(reflect.New(field.Type.Elem().Elem()))
				}
			case value.CanUint():
				value.SetUint(7)
			}
		}
	}
	cloned := record.clone()
	require.True(t, proto.Equal(&record.InodeRecord, &cloned.InodeRecord))
	requireSeparate := func(original, other any) {
		for field, value := range reflect.ValueOf(original).Elem().Fields() {
			otherValue := reflect.ValueOf(other).Elem().FieldByIndex(field.Index)
			if !field.IsExported() || slices.Contains(immutableFields, field.Name) {
				continue
			}
			require.NotEqual(t, reflect.Map, value.Kind(), field.Name)
			if value.Kind() == reflect.Slice {
				require.NotEqual(t, value.Pointer(), otherValue.Pointer(), field.Name)
				value, otherValue = value.Index(0), otherValue.Index(0)
			}
			if value.Kind() == reflect.Pointer {
				require.NotEqual(t, value.Pointer(), otherValue.Pointer(), field.Name)
			}
		}
	}
	requireSeparate(&record.InodeRecord, &cloned.InodeRecord)
	requireSeparate(record.Attributes, cloned.Attributes)
}
