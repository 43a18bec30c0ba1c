#include "connectors/arrival_log.h"

#include <fmt/format.h>

#include <sstream>
#include <utility>

#include "base/files.h"

namespace twinwarp {
namespace {

std::size_t compute_content_hash(const MqttMessage& message) {
  return std::hash<std::string>()(message.topic + '\0' + message.payload);
}

}  // namespace

ArrivalLog::ArrivalLog(std::filesystem::path path) : path_(std::move(path)) {
  std::istringstream stream(read_file(path_).value_or(""));
  std::uint16_t packet_id = 0;
  for (Entry entry;
       stream >> packet_id >> entry.content_hash >> entry.arrival_time;) {
    entries_by_packet_id_[packet_id] = entry;
  }
}

void ArrivalLog::release_packet_id(const ReceivedMessage& message) {
  if (message.is_redelivery || message.packet_id == 0) return;
  is_modified_ |= entries_by_packet_id_.erase(message.packet_id) > 0;
  // The next use of an ID may first arrive as a redelivery. IDs are cyclic, and
  // one that is half a cycle old has been acknowledged.
  constexpr std::uint16_t kHalfCycle = 0x8000;
  is_modified_ |=
      entries_by_packet_id_.erase(message.packet_id ^ kHalfCycle) > 0;
}

std::optional<Time> ArrivalLog::find_first_time(
    const ReceivedMessage& message) const {
  const auto entry = entries_by_packet_id_.find(message.packet_id);
  if (entry == entries_by_packet_id_.end() ||
      entry->second.content_hash != compute_content_hash(message)) {
    return std::nullopt;
  }
  return entry->second.arrival_time;
}

void ArrivalLog::add_message(const ReceivedMessage& message,
                             Time arrival_time) {
  if (message.packet_id == 0) return;
  entries_by_packet_id_[message.packet_id] = {compute_content_hash(message),
                                              arrival_time};
  is_modified_ = true;
}

void ArrivalLog::erase_before(Time arrival_time) {
  is_modified_ |= std::erase_if(entries_by_packet_id_, [&](const auto& entry) {
                    return entry.second.arrival_time < arrival_time;
                  }) > 0;
}

absl::Status ArrivalLog::save_file() {
  if (!std::exchange(is_modified_, false)) return absl::OkStatus();
  std::string text;
  for (const auto& [packet_id, entry] : entries_by_packet_id_) {
    text += fmt::format("{} {} {}\n", packet_id, entry.content_hash,
                        entry.arrival_time);
  }
  if (path_.has_parent_path()) {
    TWINWARP_RETURN_IF_ERROR(create_directories_durably(path_.parent_path()));
  }
  return write_file_durably(path_, text);
}

}  // namespace twinwarp
