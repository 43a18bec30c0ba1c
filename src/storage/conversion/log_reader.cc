#include "storage/conversion/log_reader.h"

#include <bit>
#include <boost/crc.hpp>
#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <optional>
#include <utility>

namespace twinwarp {
namespace {

// A log is a sequence of blocks, and no fragment of a record spans two. The
// header of a fragment has a checksum (4 bytes), a size (2) and a type (1).
constexpr std::size_t kLogBlockSize = 32'768;
constexpr std::size_t kSizeOffset = 4;
constexpr std::size_t kTypeOffset = 6;
constexpr std::size_t kFragmentHeaderSize = 7;

enum FragmentType : std::uint8_t { kFull = 1, kFirst, kMiddle, kLast };

// Returns the CRC-32C of `bytes`, masked as RocksDB stores it.
std::uint32_t compute_masked_checksum(std::string_view bytes) {
  boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true> crc;
  crc.process_bytes(bytes.data(), bytes.size());
  return std::rotr(static_cast<std::uint32_t>(crc.checksum()), 15) +
         0xa282ead8U;
}

}  // namespace

void visit_log_records(std::string_view log,
                       absl::FunctionRef<void(std::string record)> visit) {
  // Has a value from a first fragment until the last or a damaged one.
  std::optional<std::string> record;
  for (std::size_t offset = 0; offset < log.size(); offset += kLogBlockSize) {
    std::string_view block = log.substr(offset, kLogBlockSize);
    while (block.size() >= kFragmentHeaderSize) {
      const auto* header = reinterpret_cast<const unsigned char*>(block.data());
      const std::string_view fragment = block.substr(
          0, kFragmentHeaderSize +
                 boost::endian::load_little_u16(header + kSizeOffset));
      block.remove_prefix(fragment.size());
      const unsigned char type = header[kTypeOffset];
      if (type < kFull || type > kLast ||
          boost::endian::load_little_u32(header) !=
              compute_masked_checksum(fragment.substr(kTypeOffset))) {
        record.reset();
        continue;
      }
      if (type == kFull || type == kFirst) record.emplace();
      if (!record) continue;
      record->append(fragment.substr(kFragmentHeaderSize));
      if (type == kFull || type == kLast) {
        visit(*std::exchange(record, std::nullopt));
      }
    }
  }
}

}  // namespace twinwarp
