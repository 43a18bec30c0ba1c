#pragma once

#include <filesystem>
#include <utility>

#include "base/files.h"
#include "formats/mqtt_state.pb.h"

namespace twinwarp {

// The --state-file of an MQTT bridge: a snapshot, followed by changes.
class BridgeStateFile {
 public:
  explicit BridgeStateFile(std::filesystem::path path)
      : path_(std::move(path)) {}

  // Returns the concatenation of the records before the first damaged one.
  pb::MqttState load_state() const;

  // Whether the next record must have the whole state.
  bool needs_snapshot() const { return remaining_bytes_ == 0; }

  // The record survives the end of the process, and if `is_durable` also a
  // power loss.
  absl::Status write_record(const pb::MqttState& state, bool is_durable);

 private:
  std::filesystem::path path_;
  FileDescriptor file_;
  // Of changes before the next snapshot.
  std::size_t remaining_bytes_ = 0;
};

}  // namespace twinwarp
