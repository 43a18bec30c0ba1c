#include "connectors/bridge_state_file.h"

#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <sstream>

#include "base/record_codec.h"
#include "base/time.h"

namespace twinwarp {
namespace {

constexpr std::string_view kStateFileMagic = "twinwarp mqtt-bridge state 2\n";
constexpr std::size_t kMinChangeBytes = 16 << 20;

struct StateRecordHeader {
  std::uint32_t size = 0;
  std::uint32_t checksum = 0;
};

std::uint32_t compute_record_checksum(std::string_view bytes) {
  return crc32_z(
      1, static_cast<const Bytef*>(static_cast<const void*>(bytes.data())),
      bytes.size());
}

// Format 1 has a line with the packet ID, hash and time of each arrival.
pb::MqttState parse_state_format_1(const std::string& text) {
  pb::MqttState state;
  std::istringstream stream(text);
  std::uint16_t packet_id = 0;
  std::size_t content_hash = 0;
  for (Time time = 0, last_time = 0;
       stream >> packet_id >> content_hash >> time;) {
    pb::MqttArrival& arrival = *state.add_arrivals();
    arrival.set_packet_id(packet_id);
    arrival.set_content_hash(content_hash);
    arrival.set_arrival_time(time);
    if (time > last_time) state.set_last_packet_id(packet_id);
    last_time = std::max(last_time, time);
  }
  return state;
}

}  // namespace

pb::MqttState BridgeStateFile::load_state() const {
  const std::string contents = read_file(path_).value_or("");
  if (!contents.starts_with(kStateFileMagic)) {
    return parse_state_format_1(contents);
  }
  pb::MqttState state;
  std::string_view bytes = contents;
  bytes.remove_prefix(kStateFileMagic.size());
  while (bytes.size() >= sizeof(StateRecordHeader)) {
    const auto header = consume_record<StateRecordHeader>(bytes);
    const std::string record(bytes.substr(0, header.size));
    if (compute_record_checksum(record) != header.checksum ||
        !state.MergeFromString(record)) {
      break;
    }
    bytes.remove_prefix(record.size());
  }
  return state;
}

absl::Status BridgeStateFile::write_record(const pb::MqttState& state,
                                           bool is_durable) {
  const std::string body = state.SerializeAsString();
  const std::string record =
      encode_record(StateRecordHeader{static_cast<std::uint32_t>(body.size()),
                                      compute_record_checksum(body)}) +
      body;
  // After an error the file may lack changes, so a snapshot follows.
  const std::size_t remaining_bytes = std::exchange(remaining_bytes_, 0);
  if (remaining_bytes == 0) {
    TWINWARP_RETURN_IF_ERROR(create_directories_durably(path_.parent_path()));
    TWINWARP_RETURN_IF_ERROR(
        write_file_durably(path_, std::string(kStateFileMagic) + record));
    TWINWARP_ASSIGN_OR_RETURN(file_, open_file(path_, O_WRONLY | O_APPEND));
    remaining_bytes_ = kMinChangeBytes + 2 * record.size();
    return absl::OkStatus();
  }
  if (write(file_.get(), record.data(), record.size()) != std::ssize(record) ||
      (is_durable && fdatasync(file_.get()) != 0)) {
    return get_file_error("append to", path_);
  }
  remaining_bytes_ = remaining_bytes - std::min(remaining_bytes, record.size());
  return absl::OkStatus();
}

}  // namespace twinwarp
