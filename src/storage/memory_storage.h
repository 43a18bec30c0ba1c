#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "storage/storage.h"

namespace twinwarp {

// For tests: a Storage that makes writes durable only in sync_writes.
class MemoryStorage : public Storage {
 public:
  void write(WriteBatch batch, std::function<void()> on_durable) override {
    pending_writes_.emplace_back(std::move(batch), std::move(on_durable));
  }
  std::optional<std::string> read(std::string_view key) override {
    const auto entry = entries.find(key);
    if (entry == entries.end()) return std::nullopt;
    return entry->second;
  }
  void scan(std::string_view begin, std::string_view end,
            absl::FunctionRef<bool(std::string_view, std::string_view)> visit)
      override {
    for (const auto& [key, value] : entries) {
      if (key >= begin && key < end && !visit(key, value)) return;
    }
  }
  DiskSpace get_space() override { return {}; }

  std::unique_ptr<SpilledBytes> spill_bytes(std::string_view bytes) override {
    struct Copy : SpilledBytes {
      explicit Copy(std::string_view original) : bytes(original) {}
      std::string read_bytes() const override { return bytes; }
      std::string bytes;
    };
    return std::make_unique<Copy>(bytes);
  }

  using Storage::notify_damage_listeners;

  void sync_writes() {
    while (!pending_writes_.empty()) {
      for (const auto& [batch, on_durable] :
           std::exchange(pending_writes_, {})) {
        apply_batch(batch);
        if (on_durable) on_durable();
      }
    }
  }

  // The durable entries.
  std::map<std::string, std::string, std::less<>> entries;

 private:
  void apply_batch(const WriteBatch& batch) {
    for (const auto& [type, key, argument] : batch.operations) {
      if (type == WriteBatch::Operation::Type::kPut) {
        const auto prefix = batch.spilled_prefixes.find(key);
        entries[key] = prefix == batch.spilled_prefixes.end()
                           ? *argument
                           : join_segment(prefix->second, *argument);
      } else if (type == WriteBatch::Operation::Type::kErase) {
        entries.erase(key);
      } else {
        entries.erase(entries.lower_bound(key), entries.lower_bound(*argument));
      }
    }
  }

  std::vector<std::pair<WriteBatch, std::function<void()>>> pending_writes_;
};

}  // namespace twinwarp
