#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "history/entry_log.h"
#include "history/history.pb.h"

// The delta encoding of pb::Changes. A change so takes space in proportion to
// what it changes, and not to the size of its state.
namespace twinwarp {

// Appends to one pb::Changes, which nothing else may append to.
class ChangeEncoder {
 public:
  void append_state(Time time, ObjectIndex object, std::string_view state,
                    pb::Changes& columns);

 private:
  absl::flat_hash_map<ObjectIndex, std::string> previous_states_;
};

// Keeps only one state of each object in memory. A change is valid only during
// its call.
void decode_changes(const pb::Changes& columns,
                    absl::FunctionRef<void(const StateChange&)> visit_change);

// Returns the last change of each object at or before `time`.
std::vector<StateChange> unpack_last_changes(const pb::Changes& columns,
                                             Time time);

}  // namespace twinwarp
