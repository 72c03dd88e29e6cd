package agent

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// protoCodec replaces Connect's binary codec, to apply maxElementCount before decoding.
type protoCodec struct{}

func (protoCodec) Name() string { return "proto" }

func (protoCodec) Marshal(message any) ([]byte, error) { return proto.Marshal(message.(proto.Message)) }

// MarshalAppend lets Connect reuse its buffers.
func (protoCodec) MarshalAppend(buffer []byte, message any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, message.(proto.Message))
}

func (protoCodec) Unmarshal(data []byte, message any) error {
	request := message.(proto.Message)
	if countElements(data, request.ProtoReflect().Descriptor()) > maxElementCount {
		return errTooManyElements
	}
	return proto.Unmarshal(data, request)
}

// countElements counts the values in an encoded message. It stops above maxElementCount, and at
// malformed data, which the decoder reports.
func countElements(data []byte, message protoreflect.MessageDescriptor) (count int) {
	for len(data) > 0 && count <= maxElementCount {
		number, wireType, fieldLength := protowire.ConsumeField(data)
		if fieldLength < 0 {
			break
		}
		count++
		if field := message.Fields().ByNumber(number); field != nil && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(data)
			content, _ := protowire.ConsumeBytes(data[tagLength:])
			count += countNestedElements(content, field)
		}
		data = data[fieldLength:]
	}
	return count
}

// countNestedElements counts the values inside a length-delimited field.
func countNestedElements(content []byte, field protoreflect.FieldDescriptor) (count int) {
	switch field.Kind() {
	case protoreflect.StringKind, protoreflect.BytesKind:
		return 0
	case protoreflect.MessageKind:
		return countElements(content, field.Message())
	case protoreflect.Fixed64Kind:
		return len(content) / protowire.SizeFixed64()
	default: // Packed varints, each of which ends with a byte below 0x80.
		for _, value := range content {
			if value < 0x80 {
				count++
			}
		}
		return count
	}
}
