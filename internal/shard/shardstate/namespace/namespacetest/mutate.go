package namespacetest

import (
	"math/rand/v2"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MutateMessage changes a random field of message, at any depth. An integer becomes one of numbers.
func MutateMessage(random *rand.Rand, message proto.Message, numbers []uint64) {
	mutateMessage(random, message.ProtoReflect(), numbers, 0)
}

func mutateMessage(random *rand.Rand, message protoreflect.Message, numbers []uint64, depth int) {
	const maxDepth = 7
	newValue := func(field protoreflect.FieldDescriptor, empty protoreflect.Value) protoreflect.Value {
		number := numbers[random.IntN(len(numbers))]
		switch field.Kind() {
		case protoreflect.MessageKind:
			if depth < maxDepth {
				mutateMessage(random, empty.Message(), numbers, depth+1)
			}
			return empty
		case protoreflect.BoolKind:
			return protoreflect.ValueOfBool(random.IntN(2) == 0)
		case protoreflect.BytesKind:
			return protoreflect.ValueOfBytes([]byte([]string{"", "a", "b", "c", ".."}[random.IntN(5)]))
		case protoreflect.EnumKind:
			return protoreflect.ValueOfEnum(protoreflect.EnumNumber(random.IntN(9) - 1))
		case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
			return protoreflect.ValueOfUint32(uint32(number))
		case protoreflect.Sint64Kind, protoreflect.Int64Kind, protoreflect.Sfixed64Kind:
			return protoreflect.ValueOfInt64(int64(number))
		default:
			return protoreflect.ValueOfUint64(number)
		}
	}
	fields := message.Descriptor().Fields()
	if fields.Len() == 0 {
		return
	}
	field := fields.Get(random.IntN(fields.Len()))
	// Message.Range would make the seed useless: it varies its order with a hash of the executable.
	for index := range fields.Len() {
		if candidate := fields.Get(index); message.Has(candidate) && candidate.Message() != nil && random.IntN(4) > 0 {
			field = candidate
		}
	}
	switch {
	case field.IsList() && field.Message() != nil && message.Has(field) && random.IntN(4) > 0:
		list := message.Mutable(field).List()
		newValue(field, list.Get(random.IntN(list.Len())))
	case field.IsList():
		list := message.Mutable(field).List()
		list.Append(newValue(field, list.NewElement()))
	case field.Message() != nil:
		newValue(field, message.Mutable(field))
	default:
		message.Set(field, newValue(field, protoreflect.Value{}))
	}
}
