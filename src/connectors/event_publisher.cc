#include "connectors/event_publisher.h"

#include <spdlog/spdlog.h>

#include "client/blocking_retry.h"
#include "client/http_client.h"
#include "connectors/outbound_publisher.h"

namespace twinwarp {

absl::Status EventPublisher::publish_events(
    std::span<const ReceivedEvent> events) {
  constexpr RetryPolicy kPolicy{100 * kMillisecond, 2 * kSecond};
  absl::Status status;
  retry_until_done(kPolicy, std::nullopt, [&] {
    status = attempt_publication(events);
    if (!absl::IsUnavailable(status)) return true;
    spdlog::warn("reconnecting: {}", std::string(status.message()));
    session_.reset();
    return false;
  });
  return status;
}

absl::Status EventPublisher::attempt_publication(
    std::span<const ReceivedEvent> events) {
  if (!session_) {
    TWINWARP_ASSIGN_OR_RETURN(
        session_, open_second_connection(options_, /*is_persistent=*/false));
  }
  for (const ReceivedEvent& event : events) {
    std::string topic = topic_prefix_ + "/" + event.type;
    if (!event.object.empty())
      topic += "/" + encode_url_component(event.object);
    TWINWARP_RETURN_IF_ERROR(
        session_->publish_message({std::move(topic), event.line}, 1).status());
  }
  while (session_->has_unpublished_messages()) {
    TWINWARP_RETURN_IF_ERROR(session_->receive_messages(kMillisecond).status());
  }
  return session_->get_first_publish_error();
}

}  // namespace twinwarp
