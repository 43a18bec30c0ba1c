#include "storage/key_mirror.h"

#include <string>
#include <string_view>

#include "base/compression.h"
#include "storage/file_io.h"
#include "storage/storage_key.h"

namespace twinwarp {
namespace {

// An entry is the key from encode_key(kMirroredPrefix, {key size, value size}),
// the key and the value.
constexpr std::size_t kHeaderSize = 17;

// Returns no entries for an absent or damaged file.
absl::StatusOr<std::string> read_entries(const std::filesystem::path& path) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string file,
                            read_blocks(path, BlockReader::Source::kDevice));
  return decompress_bytes(file).value_or("");
}

}  // namespace

std::string encode_mirror_entry(std::string_view key, std::string_view value) {
  return encode_key(kMirroredPrefix, {key.size(), value.size()})
      .append(key)
      .append(value);
}

absl::Status restore_mirrored_keys(const std::filesystem::path& path,
                                   Database& database) {
  TWINWARP_ASSIGN_OR_RETURN(const std::string entries, read_entries(path));
  WriteBatch batch;
  for (std::string_view rest = entries; !rest.empty();) {
    const std::string_view key = rest.substr(kHeaderSize, decode_key(rest, 0));
    const std::string_view value =
        rest.substr(kHeaderSize + key.size(), decode_key(rest, 1));
    rest.remove_prefix(kHeaderSize + key.size() + value.size());
    TWINWARP_ASSIGN_OR_RETURN(const auto stored, database.read(key));
    if (stored != value) batch.put(std::string(key), std::string(value));
  }
  return database.write(batch);
}

absl::Status update_mirror(const std::filesystem::path& path,
                           Database& database) {
  std::string entries;
  TWINWARP_RETURN_IF_ERROR(database.scan(
      encode_key(kMirroredPrefix, {}), get_prefix_end(kMirroredPrefix),
      [&entries](std::string_view key, std::string_view value) {
        entries += encode_mirror_entry(key, value);
        return true;
      }));
  TWINWARP_ASSIGN_OR_RETURN(const std::string mirrored, read_entries(path));
  if (mirrored == entries) return absl::OkStatus();
  return write_file_durably(path, compress_bytes(entries));
}

}  // namespace twinwarp
