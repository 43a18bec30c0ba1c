#include "consensus/voter_record.h"

#include <spdlog/spdlog.h>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "storage/storage_key.h"

namespace twinwarp {
namespace {

constexpr const char* kVoterKey = "v";
constexpr const char* kControlStateKey = "vs";

std::uint64_t compute_checksum(std::string_view bytes) {
  return XXH3_64bits(bytes.data(), bytes.size());
}

}  // namespace

void write_voter_record(pb::VoterState& voter, const std::string* control_state,
                        WriteBatch& batch) {
  if (control_state != nullptr) {
    voter.set_control_state_checksum(compute_checksum(*control_state));
    batch.put(kControlStateKey, *control_state);
  } else if (!voter.has_control_state_checksum()) {
    voter.set_control_state_checksum(compute_checksum(""));
    batch.erase(kControlStateKey);
  }
  batch.put(kVoterKey, voter.SerializeAsString());
}

bool read_voter_record(Storage& storage, pb::VoterState& voter,
                       pb::ControlState& control_state) {
  const std::optional<std::string> voter_bytes = storage.read(kVoterKey);
  if (!voter_bytes) return false;
  const std::string state_bytes = storage.read(kControlStateKey).value_or("");
  const std::uint64_t checksum = compute_checksum(state_bytes);
  pb::VoterState stored_voter;
  pb::ControlState stored_state;
  if (!stored_voter.ParseFromString(*voter_bytes) ||
      !stored_state.ParseFromString(state_bytes) ||
      // Records of the first release have no checksum.
      (stored_voter.has_control_state_checksum()
           ? stored_voter.control_state_checksum() != checksum
           : storage.read(kSalvagedKey).has_value())) {
    spdlog::error("the stored control register is incomplete and is ignored");
    WriteBatch batch;
    batch.erase(kVoterKey);
    storage.write(std::move(batch), {});
    return false;
  }
  voter = std::move(stored_voter);
  voter.set_control_state_checksum(checksum);
  control_state = std::move(stored_state);
  return true;
}

}  // namespace twinwarp
