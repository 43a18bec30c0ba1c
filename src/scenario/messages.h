#pragma once

#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "base/status.h"

// Protobuf messages that this cluster's nodes wrote, and that a checksum has
// covered since.
namespace twinwarp {

template <typename Message>
Message parse_message(std::string_view bytes) {
  Message message;
  TWINWARP_CHECK(
      message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())));
  return message;
}

// Adapts `done` to the reply of a remote call.
template <typename Message>
Callback<std::string> parse_reply(Callback<Message> done) {
  return [done = std::move(done)](absl::StatusOr<std::string> reply) {
    if (!reply.ok()) return done(reply.status());
    done(parse_message<Message>(*reply));
  };
}

// The inverse of parse_reply.
template <typename Message>
Callback<Message> serialize_reply(Callback<std::string> reply) {
  return [reply = std::move(reply)](absl::StatusOr<Message> message) {
    if (!message.ok()) return reply(message.status());
    reply(message->SerializeAsString());
  };
}

}  // namespace twinwarp
