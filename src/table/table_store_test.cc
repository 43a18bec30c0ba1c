#include "table/table_store.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <random>

#include "storage/memory_storage.h"
#include "table/table_keys.h"

namespace twinwarp {
namespace {

pb::TableRows create_random_rows(std::mt19937& random) {
  pb::TableRows rows;
  for (std::size_t count = random() % 200; count > 0; --count) {
    pb::TableRow& row = *rows.add_rows();
    row.set_key(fmt::format("{:04}", random() % 3000));
    row.set_version(random() % 3);
    row.set_value(std::to_string(random() % 3));
  }
  return rows;
}

std::vector<std::string> read_all_rows(TableStore& store) {
  std::vector<std::string> rows;
  for (std::string begin; begin != kTableEnd;) {
    const pb::TableWindow window = store.read_window(begin, kTableEnd);
    EXPECT_LE(window.rows_size(), kMaxTableWindowRowCount);
    for (const pb::TableRow& row : window.rows())
      rows.push_back(row.SerializeAsString());
    begin = window.end();
  }
  return rows;
}

TEST(TableStoreTest, MergesInAnyOrderAndAfterPagesAreLostOrOutdated) {
  std::mt19937 random(1);
  MemoryStorage storage;
  TableStore store(storage);
  RowMap merged;
  std::vector<pb::TableRows> batches;
  std::map<std::string, std::string> first_pages;
  for (int step = 0; step < 40; ++step) {
    const pb::TableRows& rows =
        batches.emplace_back(create_random_rows(random));
    for (const pb::TableRow& row : rows.rows()) merge_row(row, merged);
    store.merge_rows(rows.rows());
    storage.sync_writes();
    for (const std::string& key : storage.list_keys('u'))
      first_pages.try_emplace(key, *storage.read(key));
  }
  std::vector<std::string> expected;
  for (const auto& [key, row] : merged)
    expected.push_back(row.SerializeAsString());
  EXPECT_EQ(read_all_rows(store), expected);
  TableStore reopened(storage);
  EXPECT_EQ(read_all_rows(reopened), expected);

  WriteBatch damage;
  for (const auto& [key, page] : first_pages) {
    if (random() % 3 == 0) damage.put(key, page);
    if (random() % 3 == 0) damage.erase(key);
  }
  storage.write(std::move(damage), {});
  storage.sync_writes();
  TableStore damaged(storage);
  EXPECT_NE(read_all_rows(damaged), expected);
  std::ranges::shuffle(batches, random);
  for (const pb::TableRows& rows : batches) damaged.merge_rows(rows.rows());
  EXPECT_EQ(read_all_rows(damaged), expected);
}

TEST(TableStoreTest, MergesDuringOneWriteShareTheNext) {
  struct CountingStorage : MemoryStorage {
    void write(WriteBatch batch, std::function<void()> on_durable) override {
      ++write_count;
      MemoryStorage::write(std::move(batch), std::move(on_durable));
    }
    int write_count = 0;
  } storage;
  TableStore store(storage);
  constexpr int kRowCount = 100;
  int durable_count = 0;
  for (int index = 0; index < kRowCount; ++index) {
    pb::TableRows rows;
    rows.add_rows()->set_key(fmt::format("{:03}", index));
    store.merge_rows(rows.rows(), [&] { ++durable_count; });
  }
  EXPECT_EQ(durable_count, 0);

  storage.sync_writes();
  storage.sync_writes();

  EXPECT_EQ(durable_count, kRowCount);
  EXPECT_EQ(storage.write_count, 2);
  TableStore reopened(storage);
  EXPECT_EQ(read_all_rows(reopened).size(), kRowCount);
}

}  // namespace
}  // namespace twinwarp
