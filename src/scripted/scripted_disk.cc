#include "scripted/scripted_disk.h"

#include "storage/storage_key.h"

namespace twinwarp::scripted {

std::optional<std::string> ScriptedDisk::read(std::string_view key) {
  if (hides_segments && key.starts_with(kSegmentPrefix)) return std::nullopt;
  const auto entry = image.find(key);
  if (entry == image.end()) return std::nullopt;
  return entry->second;
}

void ScriptedDisk::scan(
    std::string_view begin, std::string_view end,
    absl::FunctionRef<bool(std::string_view, std::string_view)> visit) {
  for (auto entry = image.lower_bound(begin);
       entry != image.end() && entry->first < end; ++entry) {
    if (!visit(entry->first, entry->second)) return;
  }
}

void ScriptedDisk::sync_writes() {
  if (is_stalled) return;
  for (auto& [batch, on_durable] : std::exchange(unsynced_, {})) {
    if (is_log_stalled && !batch.operations.empty() &&
        batch.operations.front().key.starts_with(kLogPrefix)) {
      unsynced_.emplace_back(std::move(batch), std::move(on_durable));
      continue;
    }
    for (WriteBatch::Operation& operation : batch.operations) {
      using Type = WriteBatch::Operation::Type;
      if (operation.type == Type::kPut) {
        image[operation.key] = *operation.argument;
      } else if (operation.type == Type::kErase) {
        image.erase(operation.key);
      } else {
        image.erase(image.lower_bound(operation.key),
                    image.lower_bound(*operation.argument));
      }
    }
    if (on_durable) on_durable();
  }
}

}  // namespace twinwarp::scripted
