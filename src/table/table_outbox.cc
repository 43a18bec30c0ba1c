#include "table/table_outbox.h"

#include <utility>

#include "rpc/message_codec.h"
#include "table/table_keys.h"

namespace twinwarp {
namespace {

// Followed by the key of the row.
constexpr char kOutboxRowPrefix = 'U';
constexpr Duration kOutboxWriteTimeout = 2500 * kMillisecond;
constexpr Duration kOutboxRetryDelay = 100 * kMillisecond;

}  // namespace

RowMap read_outbox_rows(Storage& storage) {
  RowMap rows;
  for (const std::string& key : storage.list_keys(kOutboxRowPrefix)) {
    if (const auto value = storage.read(key))
      merge_row(parse_message<pb::TableRow>(*value), rows);
  }
  return rows;
}

void write_outbox_row(const pb::TableRow& row, WriteBatch& batch) {
  batch.put(kOutboxRowPrefix + row.key(), row.SerializeAsString());
}

TableOutbox::TableOutbox(TwinService& twin, VoterTable& table, Storage& storage)
    : twin_(twin),
      table_(table),
      storage_(storage),
      rows_(read_outbox_rows(storage)) {
  if (!rows_.empty())
    table.get_tasks().schedule_timer(0, [this] { send_rows(); });
}

bool TableOutbox::is_disk_writable() const {
  return twin_.get_genesis().format_version() >= kFirstFormatWithTable;
}

void TableOutbox::add_row(const pb::TableRow& row,
                          std::function<void()> on_durable) {
  if (rows_.empty())
    table_.get_tasks().schedule_timer(0, [this] { send_rows(); });
  merge_row(row, rows_);
  if (!is_disk_writable()) {
    if (on_durable) on_durable();
    return;
  }
  WriteBatch batch;
  write_outbox_row(rows_.at(row.key()), batch);
  storage_.write(std::move(batch), std::move(on_durable));
}

void TableOutbox::send_rows() {
  pb::TableRows sent;
  for (const auto& [key, row] : rows_) {
    if (sent.rows_size() == kMaxTableWindowRowCount) break;
    *sent.add_rows() = row;
  }
  table_.write_rows(sent, kOutboxWriteTimeout,
                    [this, sent](const absl::Status& status) {
                      if (status.ok()) {
                        WriteBatch batch;
                        for (const pb::TableRow& row : sent.rows()) {
                          if (rows_.at(row.key()).version() != row.version())
                            continue;
                          rows_.erase(row.key());
                          batch.erase(kOutboxRowPrefix + row.key());
                        }
                        storage_.write(std::move(batch), {});
                      }
                      if (rows_.empty()) return;
                      table_.get_tasks().schedule_timer(
                          kOutboxRetryDelay, [this] { send_rows(); });
                    });
}

}  // namespace twinwarp
