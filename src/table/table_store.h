#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "storage/storage.h"
#include "table/table.pb.h"

namespace twinwarp {

// Bounds a task on the protocol thread.
inline constexpr int kMaxTableWindowRowCount = 512;

// By key.
using RowMap = std::map<std::string, pb::TableRow>;

// Stores `row` unless `rows` has it or a newer one. Returns whether it did.
bool merge_row(const pb::TableRow& row, RowMap& rows);

// One node's rows of the voters' table, in sorted pages. A page has the keys
// from its own to the next page's, so any page may be absent or outdated.
class TableStore {
 public:
  // Writes nothing, because the previous release may yet open the disk again.
  explicit TableStore(Storage& storage);

  // `listener` gets each row that is new or newer, before it is durable.
  void set_row_listener(std::function<void(const pb::TableRow&)> listener) {
    row_listener_ = std::move(listener);
  }

  // `on_durable` runs once all rows of this store are durable, which may be
  // within the call. The calls during one write share the next.
  void merge_rows(const google::protobuf::RepeatedPtrField<pb::TableRow>& rows,
                  std::function<void()> on_durable = {});

  // Includes rows that are not durable yet.
  pb::TableWindow read_window(const std::string& begin, const std::string& end);

 private:
  using PageIterator = std::set<std::string>::const_iterator;

  PageIterator find_page(const std::string& key) const {
    return std::prev(page_keys_.upper_bound(key));
  }
  RowMap& load_page(PageIterator page);
  void write_modified_pages();
  // Splits the page while it is too large.
  void add_page_writes(std::string page_key, WriteBatch& batch);
  void trim_cache();

  Storage& storage_;
  // The first page has the key "".
  std::set<std::string> page_keys_ = {""};
  // Has every page that is modified or being written.
  std::map<std::string, RowMap> cached_pages_;
  // These two are for the next write.
  std::set<std::string> modified_page_keys_;
  std::vector<std::function<void()>> durability_callbacks_;
  bool is_writing_ = false;
  std::function<void(const pb::TableRow&)> row_listener_;
};

}  // namespace twinwarp
