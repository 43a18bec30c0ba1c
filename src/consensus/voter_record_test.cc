#include "consensus/voter_record.h"

#include <gtest/gtest.h>

#include "storage/memory_storage.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

class VoterRecordTest : public testing::Test {
 protected:
  // The ballot and the epoch of a record are equal.
  void write_record(std::uint64_t ballot) {
    voter.set_promised_ballot(ballot);
    state.mutable_configuration()->set_epoch(ballot);
    WriteBatch batch;
    const std::string bytes = state.SerializeAsString();
    write_voter_record(voter, &bytes, batch);
    storage.write(std::move(batch), {});
    storage.sync_writes();
  }

  bool read_record() {
    voter.Clear();
    state.Clear();
    const bool is_present = read_voter_record(storage, voter, state);
    storage.sync_writes();
    return is_present;
  }

  MemoryStorage storage;
  pb::VoterState voter;
  pb::ControlState state;
};

TEST_F(VoterRecordTest, KeysOfDifferentAgesReadAsAnEmptyDisk) {
  std::vector<decltype(storage.entries)> versions = {{}};
  for (const std::uint64_t ballot : {1, 2}) {
    write_record(ballot);
    versions.push_back(storage.entries);
  }
  for (std::size_t voter_age = 0; voter_age < 3; ++voter_age) {
    for (std::size_t state_age = 0; state_age < 3; ++state_age) {
      storage.entries.clear();
      if (voter_age > 0) storage.entries["v"] = versions[voter_age]["v"];
      if (state_age > 0) storage.entries["vs"] = versions[state_age]["vs"];
      const std::uint64_t expected = voter_age == state_age ? voter_age : 0;

      EXPECT_EQ(read_record(), expected > 0);

      EXPECT_EQ(voter.promised_ballot(), expected);
      EXPECT_EQ(state.configuration().epoch(), expected);
    }
  }
}

TEST_F(VoterRecordTest, ARecordWithoutAChecksumCountsUnlessItWasSalvaged) {
  write_record(1);
  voter.clear_control_state_checksum();
  storage.entries["v"] = voter.SerializeAsString();
  EXPECT_TRUE(read_record());

  storage.entries[std::string(kSalvagedKey)];
  EXPECT_FALSE(read_record());

  storage.entries.erase(std::string(kSalvagedKey));
  EXPECT_FALSE(read_record());
}

}  // namespace
}  // namespace twinwarp
