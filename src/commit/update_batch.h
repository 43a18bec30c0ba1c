#pragma once

#include <cstdint>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "base/check.h"
#include "cluster/control.pb.h"
#include "transport/network.h"

namespace twinwarp {

// One entry of a pb::UpdateBatch.
struct SerializedUpdate {
  NodeIndex node = 0;
  std::uint64_t epoch = 0;
  std::uint64_t sequence = 0;
  // A pb::NodeUpdate without the fields above.
  std::string_view content;
};

inline void append_update(const SerializedUpdate& update,
                          pb::UpdateBatch& batch) {
  batch.add_nodes(update.node);
  batch.add_epochs(update.epoch);
  batch.add_sequences(update.sequence);
  batch.add_content_sizes(update.content.size());
  batch.mutable_contents()->append(update.content);
}

inline void visit_serialized_updates(
    const pb::UpdateBatch& batch,
    absl::FunctionRef<void(const SerializedUpdate&)> visit_update) {
  std::string_view contents = batch.contents();
  for (int index = 0; index < batch.nodes_size(); ++index) {
    const std::string_view content =
        contents.substr(0, batch.content_sizes(index));
    contents.remove_prefix(content.size());
    visit_update({batch.nodes(index), batch.epochs(index),
                  batch.sequences(index), content});
  }
}

// Parses all updates into one message, whose buffers so stay in the cache.
inline void visit_updates(
    const pb::UpdateBatch& batch,
    absl::FunctionRef<void(const pb::NodeUpdate&)> visit_update) {
  pb::NodeUpdate update;
  visit_serialized_updates(batch, [&](const SerializedUpdate& serialized) {
    TWINWARP_CHECK(
        update.ParseFromArray(serialized.content.data(),
                              static_cast<int>(serialized.content.size())));
    update.set_node(serialized.node);
    update.set_epoch(serialized.epoch);
    update.set_sequence(serialized.sequence);
    visit_update(update);
  });
}

}  // namespace twinwarp
