#include "scenario/store/scenario_store.h"

#include <gtest/gtest.h>

#include <set>

#include "storage/memory_storage.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

using Record = pb::ScenarioRecord;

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

TEST(ScenarioStoreTest, MostSavedReplicationsWinUntilAFinalState) {
  MemoryStorage storage;
  ScenarioStore store(storage);
  Record record = create_record("a", Record::UNFINISHED);
  std::set<std::uint64_t> digests;
  for (const std::uint32_t count : {0, 7, 3}) {
    record.set_saved_replication_count(count);
    store.write_record(record, [] {});
    storage.sync_writes();
    digests.insert(store.get_digest());
  }
  EXPECT_EQ(store.get_index().at("a").saved_replication_count(), 7);
  EXPECT_EQ(digests.size(), 2);
  store.write_record(create_record("a", Record::FAILED), [] {});
  storage.sync_writes();
  EXPECT_EQ(store.get_index().at("a").state(), Record::FAILED);
}

TEST(ScenarioStoreTest, RetentionDeletesOldestFinishedRecords) {
  MemoryStorage storage;
  ScenarioStore store(storage, {.max_record_count = 2});
  store.write_record(create_record("a", Record::UNFINISHED), [] {});
  store.write_record(create_record("c", Record::DONE), [] {});
  storage.sync_writes();
  const std::size_t entry_count = storage.entries.size();
  store.write_record(create_record("b", Record::DONE), [] {});
  storage.sync_writes();
  EXPECT_TRUE(store.contains_record("a", {Record::UNFINISHED, 0}));
  EXPECT_FALSE(store.contains_record("b", {Record::UNFINISHED, 0}));
  EXPECT_TRUE(store.contains_record("c", {Record::DONE, 0}));
  EXPECT_EQ(storage.entries.size(), entry_count);
}

TEST(ScenarioStoreTest, SalvagedRecordWithALostOrOutdatedPartIsDropped) {
  MemoryStorage original;
  ScenarioStore store(original);
  store.write_record(create_record("a", Record::UNFINISHED), [] {});
  original.sync_writes();
  const auto earlier_entries = original.entries;
  for (const char* id : {"a", "b"}) {
    store.write_record(create_record(id, Record::DONE), [] {});
  }
  original.sync_writes();

  for (const std::string key : {"wea", "wha", "wra"}) {
    for (const bool is_outdated : {false, true}) {
      MemoryStorage storage;
      storage.entries = original.entries;
      storage.entries[std::string(kSalvagedKey)];
      storage.entries.erase(key);
      if (is_outdated) storage.entries[key] = earlier_entries.at(key);

      const ScenarioStore salvaged(storage);

      EXPECT_FALSE(salvaged.contains_record("a", {Record::UNFINISHED, 0}))
          << key;
      EXPECT_TRUE(salvaged.contains_record("b", {Record::DONE, 0}));
    }
  }
}

}  // namespace
}  // namespace twinwarp
