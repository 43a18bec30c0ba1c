#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"

namespace twinwarp {

// Whether one of the MQTT topic filters `filters` matches `topic`.
bool matches_any_filter(const std::vector<std::string>& filters,
                        const std::string& topic);

// Returns the MQTT subscription identifier for `filter`, which is the same in
// every run.
std::uint32_t compute_subscription_id(const std::string& filter);

// A broker may deliver a message once for each subscription that matches it.
// Only their subscription identifiers tell such copies from equal messages.
class CopyDetector {
 public:
  // Call this for each message in order of arrival.
  bool is_copy(std::size_t topic_hash, std::size_t content_hash,
               std::uint32_t subscription_id);

 private:
  struct LastMessage {
    std::size_t content_hash = 0;
    std::vector<std::uint32_t> subscription_ids;
  };

  absl::flat_hash_map<std::size_t, LastMessage> messages_by_topic_;
};

}  // namespace twinwarp
