#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>

#include "connectors/mqtt_session.h"

namespace twinwarp {

// The arrival times of the messages that the broker may deliver again, kept in
// a file so that they outlast the bridge. See journal/mqtt-bridge.md.
class ArrivalLog {
 public:
  // Loads `path`, if it exists.
  explicit ArrivalLog(std::filesystem::path path);

  // Call this first for each message: a new one ends the earlier use of its ID.
  void release_packet_id(const ReceivedMessage& message);

  std::optional<Time> find_first_time(const ReceivedMessage& message) const;
  void add_message(const ReceivedMessage& message, Time arrival_time);
  void erase_before(Time arrival_time);

  // Call this before the readings of added messages are sent.
  absl::Status save_file();

 private:
  struct Entry {
    std::size_t content_hash = 0;
    Time arrival_time = 0;
  };

  std::filesystem::path path_;
  std::map<std::uint16_t, Entry> entries_by_packet_id_;
  bool is_modified_ = false;
};

}  // namespace twinwarp
