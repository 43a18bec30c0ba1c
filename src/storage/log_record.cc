#include "storage/log_record.h"

#include <boost/endian/arithmetic.hpp>
#include <cstddef>
#include <cstring>

#include "storage/file_bytes.h"

namespace twinwarp {
namespace {

// The last byte is the version of the layout.
constexpr std::string_view kLogMagic = "twarlog1";

struct LogRecordHeader {
  std::array<char, kLogMagic.size()> magic;
  // Of everything after it.
  boost::endian::little_uint64_t checksum;
  boost::endian::little_uint64_t file_number;
  boost::endian::little_uint64_t generation;
  boost::endian::little_uint64_t sequence;
  // Includes the header.
  boost::endian::little_uint64_t size;
};

struct OperationHeader {
  std::uint8_t type;
  boost::endian::little_uint16_t key_size;
  boost::endian::little_uint40_t argument_size;
};

std::uint64_t compute_record_checksum(std::uint64_t offset,
                                      std::string_view record) {
  return hash_bytes(record.substr(offsetof(LogRecordHeader, file_number)),
                    offset);
}

}  // namespace

std::string encode_log_record(RecordAddress address, RecordOrder order,
                              std::span<const OperationView> operations) {
  LogRecordHeader header = {
      .magic = load_structure<decltype(LogRecordHeader::magic)>(kLogMagic),
      .file_number = address.file_number,
      .generation = order.generation,
      .sequence = order.sequence,
      .size = sizeof(header)};
  for (const auto& [type, key, argument] : operations) {
    header.size += sizeof(OperationHeader) + key.size() + argument.size();
  }
  std::string record;
  record.reserve(header.size);
  record.append(view_bytes(header));
  for (const auto& [type, key, argument] : operations) {
    const OperationHeader operation = {static_cast<std::uint8_t>(type),
                                       static_cast<std::uint16_t>(key.size()),
                                       argument.size()};
    record.append(view_bytes(operation)).append(key).append(argument);
  }
  header.checksum = compute_record_checksum(address.offset, record);
  std::memcpy(record.data(), &header, sizeof(header));
  return record;
}

StoredRecord parse_log_record(RecordAddress address, std::string_view bytes) {
  const auto first = load_structure<LogRecordHeader>(bytes);
  StoredRecord record = {address, {first.generation, first.sequence}, bytes};
  for (bytes.remove_prefix(sizeof(LogRecordHeader)); !bytes.empty();) {
    const auto header = load_structure<OperationHeader>(bytes);
    bytes.remove_prefix(sizeof(header));
    record.operations.push_back(
        {static_cast<WriteBatch::Operation::Type>(header.type),
         bytes.substr(0, header.key_size),
         bytes.substr(header.key_size, header.argument_size)});
    bytes.remove_prefix(header.key_size + header.argument_size);
  }
  return record;
}

void visit_intact_records(std::uint64_t file_number, std::string_view file,
                          absl::FunctionRef<void(const StoredRecord&)> visit) {
  for (std::size_t offset = 0;
       (offset = file.find(kLogMagic, offset)) != std::string_view::npos &&
       file.size() - offset >= sizeof(LogRecordHeader);) {
    const auto header = load_structure<LogRecordHeader>(file.substr(offset));
    const std::string_view record = file.substr(offset, header.size);
    if (header.file_number != file_number || record.size() < sizeof(header) ||
        header.checksum != compute_record_checksum(offset, record)) {
      ++offset;
      continue;
    }
    visit(parse_log_record({file_number, offset}, record));
    offset += record.size();
  }
}

}  // namespace twinwarp
