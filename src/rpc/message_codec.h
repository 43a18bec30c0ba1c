#pragma once

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

#include "base/check.h"

namespace twinwarp {

// Unlike SerializeAsString, writes the entries of maps in the order of their
// keys, and not in one that depends on addresses.
inline std::string serialize_message(
    const google::protobuf::MessageLite& message) {
  std::string bytes(message.ByteSizeLong(), 0);
  google::protobuf::io::ArrayOutputStream array(bytes.data(),
                                                static_cast<int>(bytes.size()));
  google::protobuf::io::CodedOutputStream stream(&array);
  stream.SetSerializationDeterministic(true);
  message.SerializeWithCachedSizes(&stream);
  stream.Trim();
  return bytes;
}

// Parses a Protobuf message that a node of this cluster wrote, and that TLS or
// a checksum has covered since.
template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  TWINWARP_CHECK(
      message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return message;
}

}  // namespace twinwarp
