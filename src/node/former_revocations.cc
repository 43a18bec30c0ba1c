#include "node/former_revocations.h"

#include <fmt/format.h>

#include "node/stopped_disk.h"
#include "storage/file_io.h"
#include "table/token_lease.h"

namespace twinwarp {

pb::TableRows read_former_revocations(
    const std::filesystem::path& data_directory) {
  const std::filesystem::path copy = data_directory / "disk-copy";
  remove_tree(copy).IgnoreError();
  pb::TableRows revocations;
  const auto paths = list_directory(data_directory);
  if (!paths.ok()) return revocations;
  for (const std::filesystem::path& path : *paths) {
    if (!std::filesystem::is_directory(path) || !is_database(path)) continue;
    if (const auto disk = StoppedDisk::open(path, copy); disk.ok()) {
      TableStore store(**disk);
      const pb::TableRows rows = read_token_rows(store);
      for (const pb::TableRow& row : rows.rows()) {
        if (row.version() == kRevokedTokenVersion)
          *revocations.add_rows() = row;
      }
    } else {
      fmt::print(stderr,
                 "warning: the revocations in \"{}\" are not read: {}\n",
                 path.string(), std::string(disk.status().message()));
    }
    remove_tree(copy).IgnoreError();
  }
  return revocations;
}

}  // namespace twinwarp
