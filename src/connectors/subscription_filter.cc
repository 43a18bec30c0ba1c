#include "connectors/subscription_filter.h"

#include <mosquitto.h>
#include <zlib.h>

#include <algorithm>

namespace twinwarp {

bool matches_any_filter(const std::vector<std::string>& filters,
                        const std::string& topic) {
  return std::ranges::any_of(filters, [&](const std::string& filter) {
    // A shared subscription is "$share/GROUP/FILTER".
    constexpr std::string_view kSharePrefix = "$share/";
    const std::size_t offset = filter.starts_with(kSharePrefix)
                                   ? filter.find('/', kSharePrefix.size()) + 1
                                   : 0;
    bool is_match = false;
    mosquitto_topic_matches_sub(filter.c_str() + offset, topic.c_str(),
                                &is_match);
    return is_match;
  });
}

std::uint32_t compute_subscription_id(const std::string& filter) {
  constexpr std::uint32_t kMaxSubscriptionId = (1 << 28) - 1;
  const uLong checksum = crc32_z(
      0, static_cast<const Bytef*>(static_cast<const void*>(filter.data())),
      filter.size());
  return 1 + checksum % kMaxSubscriptionId;
}

bool CopyDetector::is_copy(std::size_t topic_hash, std::size_t content_hash,
                           std::uint32_t subscription_id) {
  // It was queued for a subscription without an identifier.
  if (subscription_id == 0) {
    messages_by_topic_.erase(topic_hash);
    return false;
  }
  // Topics may contain IDs of messages or parts.
  constexpr std::size_t kMaxTopicCount = 1'000'000;
  if (messages_by_topic_.size() > kMaxTopicCount) messages_by_topic_.clear();
  LastMessage& last = messages_by_topic_[topic_hash];
  if (content_hash != last.content_hash ||
      std::ranges::count(last.subscription_ids, subscription_id) > 0) {
    last.content_hash = content_hash;
    last.subscription_ids.clear();
  }
  last.subscription_ids.push_back(subscription_id);
  return last.subscription_ids.size() > 1;
}

}  // namespace twinwarp
