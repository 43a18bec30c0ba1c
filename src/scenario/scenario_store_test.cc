#include "scenario/scenario_store.h"

#include <gtest/gtest.h>

namespace twinwarp {
namespace {

using Record = pb::ScenarioRecord;

// Makes writes durable only in sync_writes.
class MemoryStorage : public Storage {
 public:
  void write(WriteBatch batch, std::function<void()> on_durable) override {
    pending_writes_.emplace_back(std::move(batch), std::move(on_durable));
  }
  std::optional<std::string> read(std::string_view key) override {
    const auto entry = entries_.find(key);
    if (entry == entries_.end()) return std::nullopt;
    return entry->second;
  }
  void scan(std::string_view begin, std::string_view end,
            absl::FunctionRef<bool(std::string_view, std::string_view)> visit)
      override {
    for (const auto& [key, value] : entries_) {
      if (key >= begin && key < end && !visit(key, value)) return;
    }
  }
  DiskSpace get_space() override { return {}; }

  void sync_writes() {
    while (!pending_writes_.empty()) {
      for (const auto& [batch, on_durable] :
           std::exchange(pending_writes_, {})) {
        apply_batch(batch);
        if (on_durable) on_durable();
      }
    }
  }
  std::size_t count_entries() const { return entries_.size(); }

 private:
  void apply_batch(const WriteBatch& batch) {
    for (const WriteBatch::Operation& operation : batch.operations) {
      entries_.erase(operation.key);
      if (operation.type == WriteBatch::Operation::Type::kPut) {
        entries_[operation.key] = operation.argument;
      }
    }
  }

  std::map<std::string, std::string, std::less<>> entries_;
  std::vector<std::pair<WriteBatch, std::function<void()>>> pending_writes_;
};

Record create_record(const std::string& id, Record::State state) {
  Record record;
  record.mutable_request()->set_id(id);
  record.set_state(state);
  record.set_result(Record::State_Name(state));
  return record;
}

TEST(ScenarioStoreTest, OlderStateNeverReplacesNewerOne) {
  MemoryStorage storage;
  ScenarioStore store(storage);
  int durable_count = 0;
  for (const auto state :
       {Record::UNFINISHED, Record::DONE, Record::CANCELLED, Record::DONE}) {
    store.write_record(create_record("a", state), [&] { ++durable_count; });
  }
  EXPECT_EQ(durable_count, 0);
  storage.sync_writes();
  store.write_record(create_record("a", Record::UNFINISHED),
                     [&] { ++durable_count; });
  storage.sync_writes();
  EXPECT_EQ(durable_count, 5);

  ScenarioStore restarted(storage);
  pb::ScenarioRead read;
  read.set_id("a");
  read.set_detail(pb::ScenarioRead::RESULT);
  EXPECT_EQ(restarted.read_record(read).value_or(Record()).result(), "DONE");
  EXPECT_EQ(restarted.get_digest(), store.get_digest());
}

TEST(ScenarioStoreTest, RetentionDeletesOldestFinishedRecords) {
  MemoryStorage storage;
  ScenarioStore store(storage, {.max_record_count = 2});
  store.write_record(create_record("a", Record::UNFINISHED), [] {});
  store.write_record(create_record("c", Record::DONE), [] {});
  storage.sync_writes();
  const std::size_t entry_count = storage.count_entries();
  store.write_record(create_record("b", Record::DONE), [] {});
  storage.sync_writes();
  EXPECT_TRUE(store.contains_record("a", Record::UNFINISHED));
  EXPECT_FALSE(store.contains_record("b", Record::UNFINISHED));
  EXPECT_TRUE(store.contains_record("c", Record::DONE));
  EXPECT_EQ(storage.count_entries(), entry_count);
}

}  // namespace
}  // namespace twinwarp
