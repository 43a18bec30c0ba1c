#include "query/cursor_server.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace twinwarp {

CursorServer::CursorServer(QueryContext& context) : context_(context) {
  Messenger& messenger = context.node.messenger;
  messenger.register_service<pb::QueryRequest, pb::QueryPage>(
      std::bind_front(&CursorServer::open_cursor, this));
  messenger.register_service<pb::QueryPageRequest, pb::QueryPage>(
      std::bind_front(&CursorServer::read_page, this));
  messenger.register_receiver<pb::QueryCancellation>(
      [this](Peer peer, pb::QueryCancellation& cancellation) {
        entries_.erase({peer.index, peer.incarnation, cancellation.cursor()});
      });
}

// All incomplete pages are sent at once, so those for one parent share a
// packet.
void CursorServer::tick() {
  const Time now = context_.node.get_running_time();
  if (now < next_heartbeat_time_) return;
  const Duration interval =
      std::min(context_.node.get_call_timeout() / 4, kRequestTimeout / 10);
  next_heartbeat_time_ = now + interval;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto entry = next++;
    const Duration silence = now - entry->second.message_time;
    if (silence > kRequestTimeout) {
      entries_.erase(entry);
    } else if (silence > interval / 2) {
      send_page(entry->first);
    }
  }
}

void CursorServer::open_cursor(Peer peer, pb::QueryRequest& request,
                               Callback<pb::QueryPage> reply) {
  if (!context_.functions.contains(request.header().function())) {
    return reply(absl::UnimplementedError(
        fmt::format("node {} has no history function \"{}\"",
                    context_.node.get_index(), request.header().function())));
  }
  const Key key(peer.index, peer.incarnation, request.cursor());
  Entry& entry =
      entries_[key] = {std::make_unique<SubtreeCursor>(
                           context_, std::move(*request.mutable_header()),
                           [this, key] { send_page(key); }),
                       std::move(reply), context_.node.get_running_time()};
  entry.cursor->start_evaluation(std::move(*request.mutable_assignments()));
}

void CursorServer::read_page(Peer peer, pb::QueryPageRequest& request,
                             Callback<pb::QueryPage> reply) {
  const auto found =
      entries_.find({peer.index, peer.incarnation, request.cursor()});
  if (found == entries_.end()) {
    return reply(absl::UnavailableError(fmt::format(
        "node {} has closed the query's cursor", context_.node.get_index())));
  }
  auto& [key, entry] = *found;
  TWINWARP_CHECK(!entry.reply);
  entry.reply = std::move(reply);
  entry.message_time = context_.node.get_running_time();
  if (entry.cursor->is_page_due()) send_page(key);
}

void CursorServer::send_page(Key key) {
  Entry& entry = entries_.at(key);
  if (!entry.reply) return;
  pb::QueryPage page = entry.cursor->take_page();
  const auto reply = std::exchange(entry.reply, nullptr);
  entry.message_time = context_.node.get_running_time();
  if (page.is_last()) entries_.erase(key);
  reply(std::move(page));
}

}  // namespace twinwarp
