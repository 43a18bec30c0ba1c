#pragma once

#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

// Fixed-size fields at the end of a message, which a layer can add and remove
// without moving the body.
namespace twinwarp {

template <typename Trailer>
void append_trailer(const Trailer& trailer, std::string& message) {
  static_assert(std::has_unique_object_representations_v<Trailer>);
  message.append(reinterpret_cast<const char*>(&trailer), sizeof(trailer));
}

// Returns nothing if `message` is too short.
template <typename Trailer>
std::optional<Trailer> remove_trailer(std::string_view& message) {
  if (message.size() < sizeof(Trailer)) return std::nullopt;
  Trailer trailer;
  std::memcpy(static_cast<void*>(&trailer),
              message.data() + message.size() - sizeof(Trailer),
              sizeof(Trailer));
  message.remove_suffix(sizeof(Trailer));
  return trailer;
}

}  // namespace twinwarp
