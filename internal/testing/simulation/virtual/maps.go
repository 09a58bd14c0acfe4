package virtual

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"reflect"
	"slices"
	"unsafe"
)

// pointerIDs numbers the pointers and channels in map keys in the order of their first insertion. Their addresses differ between runs.
var pointerIDs = map[unsafe.Pointer]uint64{nil: 0}

// RegisterKey wraps a key that may contain pointers, where it is stored in a map.
func RegisterKey[Key any](key Key) Key {
	hashKey(0, reflect.ValueOf(key), true)
	return key
}

// hashKey mixes key into hash. It panics at a pointer that has no ID, unless isRegistration.
func hashKey(hash uint64, key reflect.Value, isRegistration bool) uint64 {
	switch kind := key.Kind(); {
	case key.CanInt():
		return mixHash(hash, uint64(key.Int()))
	case key.CanUint():
		return mixHash(hash, key.Uint())
	case key.CanFloat():
		return mixHash(hash, math.Float64bits(key.Float()))
	case kind == reflect.Bool && key.Bool():
		return mixHash(hash, 1)
	case kind == reflect.String:
		for _, character := range []byte(key.String()) {
			hash = mixHash(hash, uint64(character))
		}
	case kind == reflect.Array:
		for index := range key.Len() {
			hash = hashKey(hash, key.Index(index), isRegistration)
		}
	case kind == reflect.Struct:
		for index := range key.NumField() { //nolint:modernize // Value.Fields also builds a StructField, which is slow.
			hash = hashKey(hash, key.Field(index), isRegistration)
		}
	case kind == reflect.Interface && !key.IsNil():
		return hashKey(hashKey(hash, reflect.ValueOf(key.Elem().Type().String()), false), key.Elem(), isRegistration)
	case kind == reflect.Pointer || kind == reflect.Chan || kind == reflect.UnsafePointer:
		id, isKnown := pointerIDs[key.UnsafePointer()]
		if !isKnown && !isRegistration {
			panic(fmt.Sprintf("a map key contains a %v that no assignment inserted, so the map has no deterministic order", key.Type()))
		} else if !isKnown {
			id = uint64(len(pointerIDs))
			pointerIDs[key.UnsafePointer()] = id
		}
		return mixHash(hash, id)
	}
	return mixHash(hash, 0)
}

// All replaces maps.All, and a map in a range clause. It sorts the keys by a hash whose salt comes from the seed.
func All[Map ~map[Key]Value, Key comparable, Value any](pairs Map) iter.Seq2[Key, Value] {
	type hashedKey struct {
		key  Key
		hash uint64
	}
	return func(yield func(Key, Value) bool) {
		keys := make([]hashedKey, 0, len(pairs))
		for key := range pairs {
			keys = append(keys, hashedKey{key: key})
		}
		if len(keys) > 1 {
			salt := random.Uint64()
			for index := range keys {
				keys[index].hash = hashKey(salt, reflect.ValueOf(&keys[index].key).Elem(), false)
			}
			slices.SortFunc(keys, func(left, right hashedKey) int { return cmp.Compare(left.hash, right.hash) })
		}
		for _, next := range keys {
			if value, isPresent := pairs[next.key]; isPresent && !yield(next.key, value) {
				return
			}
		}
	}
}

// Keys replaces maps.Keys.
func Keys[Map ~map[Key]Value, Key comparable, Value any](pairs Map) iter.Seq[Key] {
	return func(yield func(Key) bool) { All(pairs)(func(key Key, _ Value) bool { return yield(key) }) }
}

// Values replaces maps.Values.
func Values[Map ~map[Key]Value, Key comparable, Value any](pairs Map) iter.Seq[Value] {
	return func(yield func(Value) bool) { All(pairs)(func(_ Key, value Value) bool { return yield(value) }) }
}

// DeleteFunc replaces maps.DeleteFunc, whose predicate may have side effects.
func DeleteFunc[Map ~map[Key]Value, Key comparable, Value any](pairs Map, isDeleted func(Key, Value) bool) {
	for key, value := range All(pairs) {
		if isDeleted(key, value) {
			delete(pairs, key)
		}
	}
}
