#include "table/table_store.h"

#include <tuple>
#include <utility>

#include "rpc/message_codec.h"

namespace twinwarp {
namespace {

constexpr char kTablePagePrefix = 'u';
// A change rewrites its page, and each page becomes a file.
constexpr std::size_t kMaxPageRowCount = 64;
// Most keys arrive in ascending order, so a split leaves a page nearly full.
constexpr std::size_t kSplitPageRowCount = 56;
constexpr std::size_t kMaxCachedPageCount = 32;

}  // namespace

bool merge_row(const pb::TableRow& row, RowMap& rows) {
  const auto [entry, is_new] = rows.try_emplace(row.key(), row);
  if (is_new) return true;
  pb::TableRow& stored = entry->second;
  if (std::forward_as_tuple(row.version(), row.value()) <=
      std::forward_as_tuple(stored.version(), stored.value())) {
    return false;
  }
  stored = row;
  return true;
}

TableStore::TableStore(Storage& storage) : storage_(storage) {
  for (const std::string& key : storage.list_keys(kTablePagePrefix))
    page_keys_.insert(key.substr(1));
}

void TableStore::merge_rows(
    const google::protobuf::RepeatedPtrField<pb::TableRow>& rows,
    std::function<void()> on_durable) {
  trim_cache();
  for (const pb::TableRow& row : rows) {
    const auto page = find_page(row.key());
    if (!merge_row(row, load_page(page))) continue;
    modified_page_keys_.insert(*page);
    if (row_listener_) row_listener_(row);
  }
  if (on_durable) durability_callbacks_.push_back(std::move(on_durable));
  if (!is_writing_) write_modified_pages();
}

void TableStore::write_modified_pages() {
  const auto run_callbacks = [callbacks =
                                  std::exchange(durability_callbacks_, {})] {
    for (const auto& callback : callbacks) callback();
  };
  if (modified_page_keys_.empty()) return run_callbacks();
  WriteBatch batch;
  for (const std::string& key : std::exchange(modified_page_keys_, {}))
    add_page_writes(key, batch);
  is_writing_ = true;
  storage_.write(std::move(batch), [this, run_callbacks] {
    run_callbacks();
    is_writing_ = false;
    trim_cache();
    write_modified_pages();
  });
}

pb::TableWindow TableStore::read_window(const std::string& begin,
                                        const std::string& end) {
  trim_cache();
  pb::TableWindow window;
  window.set_end(end);
  for (auto page = find_page(begin); page != page_keys_.end() && *page < end;
       ++page) {
    for (const auto& [key, row] : load_page(page)) {
      if (key < begin || key >= end) continue;
      if (window.rows_size() == kMaxTableWindowRowCount) {
        window.set_end(key);
        return window;
      }
      *window.add_rows() = row;
    }
  }
  return window;
}

RowMap& TableStore::load_page(PageIterator page) {
  if (const auto cached = cached_pages_.find(*page);
      cached != cached_pages_.end()) {
    return cached->second;
  }
  auto stored = parse_message<pb::TableRows>(
      storage_.read(kTablePagePrefix + *page).value_or(""));
  RowMap& rows = cached_pages_[*page];
  for (pb::TableRow& row : *stored.mutable_rows()) {
    // After damage, the page may be one from before its split.
    if (find_page(row.key()) == page) rows[row.key()].Swap(&row);
  }
  return rows;
}

void TableStore::add_page_writes(std::string page_key, WriteBatch& batch) {
  RowMap remaining = std::exchange(cached_pages_.at(page_key), {});
  while (true) {
    const std::size_t row_count = remaining.size() > kMaxPageRowCount
                                      ? kSplitPageRowCount
                                      : remaining.size();
    RowMap& rows = cached_pages_[page_key];
    pb::TableRows page;
    while (rows.size() < row_count) {
      *page.add_rows() = remaining.begin()->second;
      rows.insert(remaining.extract(remaining.begin()));
    }
    batch.put(kTablePagePrefix + page_key, page.SerializeAsString());
    if (remaining.empty()) return;
    page_key = remaining.begin()->first;
    page_keys_.insert(page_key);
  }
}

void TableStore::trim_cache() {
  if (is_writing_ || cached_pages_.size() <= kMaxCachedPageCount) return;
  std::erase_if(cached_pages_, [this](const auto& page) {
    return !modified_page_keys_.contains(page.first);
  });
}

}  // namespace twinwarp
