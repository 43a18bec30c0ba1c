#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <tuple>

#include "query/subtree_cursor.h"

namespace twinwarp {

// Serves the cursors that other nodes open on this node. A cursor without a
// due page sends an incomplete one, so that its parent can tell a backlog from
// a failure. A cursor whose parent stops reading is closed.
class CursorServer {
 public:
  explicit CursorServer(QueryContext& context);

  void tick();

 private:
  // The parent's index and incarnation, and its number for the cursor.
  using Key = std::tuple<NodeIndex, std::uint64_t, std::uint64_t>;
  struct Entry {
    std::unique_ptr<SubtreeCursor> cursor;
    // Empty unless the parent waits for a page.
    Callback<pb::QueryPage> reply;
    // Of the last request or reply.
    Time message_time = 0;
  };

  void open_cursor(Peer peer, pb::QueryRequest& request,
                   Callback<pb::QueryPage> reply);
  void read_page(Peer peer, pb::QueryPageRequest& request,
                 Callback<pb::QueryPage> reply);
  void send_page(Key key);

  QueryContext& context_;
  std::map<Key, Entry> entries_;
  Time next_heartbeat_time_ = 0;
};

}  // namespace twinwarp
